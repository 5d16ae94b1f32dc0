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

The six narrow faults already lasted in the usual mix. The trials' patch also excused a replica that its leader cannot reach. No seed has needed that, so we left it out.

## What is left

- A recovery run still shrinks its frames with its capacity, since it stands for a real cluster on a real link. So it cannot show a frame that is too large for its link.
  The tests of [bug 62](62-returning-majority-is-flooded.md) use real sizes on slow links.
- The ordinary seeds leave out a late return, scarce processors and loads above 0.4 of the capacity, and never damage more than two replicas of a group.
- The bound on doubt is for payments that were sent before the majority was lost. Those that came due during the outage were never in doubt, and wait in the client's backlog for as long as [the spare capacity needs](69-doubt-answered-last.md#the-rest-of-the-backlog).

## Cost

A seed simulates a few seconds more. [Bug 88](88-failing-seeds.md) has the sweeps.

## Attack

A second reader compared the old ending with the new, and found that every old duty and limit is kept. Runs in which no fault follows the lasting ones meet fewer faults in all. This was by reading only.
