# 90. The simulator passes clusters that are broken

Partly mended. 2027-01-05.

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

The six narrow faults already lasted in the usual mix. The trials' patch also excused a replica that its leader cannot reach. No seed has needed that, so we left it out.

## The sweeps with each setting switched on

We added a setting to the usual mix only after these sweeps. One run in three has half of the load that is named.

| setting | first seeds | runs | failed |
|---|---|---|---|
| `--with damage-most-checkpoints` | 42000000 and 42001000 | 900 | none |
| scarce processors, at 0.4 | 43000000, 44000000 and 45000000 | 192 | none |
| scarce links, at 0.68 | the same | 191 | one burst of twice the named size, which cost an eviction and five elections; that is [bug 116](116-tall-burst-costs-leaders.md) |
| a late return, at 0.4 | 43000000 and 44000000 | 34 | none; the longest doubt was 16.7 s |
| `--fault recovery --watch 10s`, which draws loads up to 0.8 | 41000000, at 7f55f37 | 37 | 41000011, with noisy hosts and processors at 0.8, which is [bug 75](75-scarce-processors.md) |

## What is left

- A recovery run still shrinks its frames with its capacity, since it stands for a real cluster on a real link. So it cannot show a frame that is too large for its link.
  The tests of [bug 62](62-returning-majority-is-flooded.md) use real sizes on slow links.
- The ordinary seeds leave out a late return. None of ours failed, but each takes about half a minute, and 34 are too few for a mix in which one failure fails CI. `TestTheClusterRecoversFromEachNamedFault` runs two.
- They also leave out loads above 0.4 of the capacity, since two such runs failed. Bug 116 has been mended since, and we have not swept them again.
- Damage at three or four replicas is only to the files of a checkpoint, and that group meanwhile has no other fault of a disk or of memory. The tests of `replica` cover the log and the manifest.
- The bound on doubt is for payments that were sent before the majority was lost. Those that came due during the outage were never in doubt, and wait in the client's backlog for as long as [the spare capacity needs](69-doubt-answered-last.md#the-rest-of-the-backlog).

## Cost

A seed simulates a few seconds more. [Bug 88](88-failing-seeds.md) has the sweeps.

## Attack

A second reader compared the old ending with the new, and found that every old duty and limit is kept. Runs in which no fault follows the lasting ones meet fewer faults in all. This was by reading only.
