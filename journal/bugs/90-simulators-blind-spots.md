# 90. The simulator passes clusters that are broken

Mended. 2027-01-05.

## How it showed

In the third outside trials, a planted coordinator that refused every payment failed only 4 of 60 seeds. Altered simulators found stalls and repairs that never end, which ours passed over.

## Cause and fix

| blind spot | fix | test |
|---|---|---|
| A refused payment expires, which is a good answer, and the probe needed only one success. | A whole round of 16 new payments must be confirmed. | `TestAGroupThatLetsEveryPaymentExpireFailsTheRun` |
| The two faulty sites never came back. | They do, and every job must end and every replica be a witness within a minute. The final reads are then made again. | `TestASiteThatCannotComeBackFailsTheRun` |
| Random faults went on at those sites, and a power cut could end a stall. | In half of the runs that have lasting faults, no other follows. | the sweeps |
| The bound on doubt after a late return grew with the absence. | It is always 30 s. After the mend of bug 62, three runs with twice the named absence kept to that. | `TestTheClusterRecoversFromEachNamedFault` |
| No group had damage at more than two replicas. | One seed in seven damages the files of a checkpoint at three or four, and often restarts them. None may give up its identity. | `TestAGroupMendsCheckpointsThatAreDamagedAtMostOfItsReplicas` |
| The ordinary seeds had no scarce processors. | A third of their recovery runs now do. | the sweeps below |
| They had no late return, and no load above 0.4 of the capacity. | One of their recovery runs in five is a late return. A quarter of the others that have scarce links have the peak's load, which is 0.68. | the sweeps below |
| A disk never went back without a trace while two other replicas were faulty. | In one seed in eleven it does: one site is lost, and the only other holder of the last entries restarts behind a link that is thin, late, flapping or without a lane (`holder.go`). | `TestALoneHolderBehindAPoorLinkLosesNoEntry` |

The six narrow faults already lasted in the usual mix. The trials' patch also excused a replica that its leader cannot reach. No seed has needed that, so we left it out.

The lone holder always answers in time, and no other fault strikes its group meanwhile, so the run never meets [the case that no system survives](../five-sites.md#a-disk-that-goes-back-without-a-trace-while-two-other-sites-are-away).
With the old three seconds of [bug 102](102-poll-gives-up-on-a-sound-holder.md) put back, and pieces on the log's lane, one seed in 110 failed that passes without them. So it is a weak check of that bug, and the tests of `replica` are the strong one.

## The sweeps with each setting switched on

We added a setting to the usual mix only after these sweeps. One run in three has half of the load that is named.

| setting | first seeds | runs | failed |
|---|---|---|---|
| `--with damage-most-checkpoints` | 42000000 and 42001000 | 900 | none |
| scarce processors, at 0.4 | 43000000, 44000000 and 45000000 | 192 | none |
| scarce links, at 0.68 | the same | 191 | one burst of twice the named size, which cost an eviction and five elections; that is [bug 116](116-tall-burst-costs-leaders.md) |
| a late return, at 0.4 | 43000000 and 44000000 | 34 | none; the longest doubt was 16.7 s |
| `--fault recovery --watch 10s`, which draws loads up to 0.8 | 41000000, at 7f55f37 | 37 | 41000011, with noisy hosts and processors at 0.8, which is [bug 75](75-scarce-processors.md) |
| a late return at 0.4, of any size | 51000000, at e4df687 | 39 | none; the longest doubt was 24.0 s, with scarce processors |
| `--fault recovery --load 0.68 --watch 10s` | 51100000, at e4df687 | 32 | 51100014, a late return with scarce processors, and doubt for 30.9 s, which is [bug 75](75-scarce-processors.md#a-late-return) |
| only the new recovery runs of the usual mix, a fifth of them late returns | 53000049, 53020049, 53040049, 53060049 and 53080049, and every fiftieth after each | 441 | none |
| `--with roll-back-beside-a-lone-holder`, which comes about in nearly half of its seeds | 52000028 and 52000059 alone, and 52100000 | 642 | 52000059 and 52100620 lost an entry, which was [bug 123](123-flap-in-step-with-heartbeats.md) |
| the same, with that bug mended | 52200000 | 345 | none |

## What is left

Nothing here is a known way to pass a broken cluster. These are the settings that the ordinary seeds do not have.

- Scarce processors meet neither a late return nor more than 0.4 of their capacity, and no run has more than 0.68. The system misses its bounds there, which is [bug 75](75-scarce-processors.md), with two expected failures.
- A late return, and an outage at 0.68, are at most of the named size, since longer ones cost a minute each. `--fault recovery` has all of these.
- A recovery run shrinks its frames with its capacity, since it stands for a real cluster on a real link. So it cannot show a frame that is too large for its link.
  The tests of [bug 62](62-returning-majority-is-flooded.md) use real sizes on slow links.
- A lone holder's link carries at least 96 KiB a second, its entries are small, and its fault ends within ten seconds. So that fault checks that nothing is lost, and not [how long the group waits](118-poll-waits-for-a-faulty-holder.md).
- Damage at three or four replicas is only to the files of a checkpoint, and that group meanwhile has no other fault of a disk or of memory. The tests of `replica` cover the log and the manifest.
- The bound on doubt is for payments that were sent before the majority was lost. Those that came due during the outage were never in doubt, and wait in the client's backlog for as long as [the spare capacity needs](69-doubt-answered-last.md#the-rest-of-the-backlog).

## Cost

A seed simulates a few seconds more, and one with a lone holder five more again. [Bug 88](88-failing-seeds.md) has the sweeps.

## Attack

A second reader compared the old ending with the new, and found that every old duty and limit is kept. Runs in which no fault follows the lasting ones meet fewer faults in all. This was by reading only. The lone holder and the wider recovery runs came later, and have not been attacked.
