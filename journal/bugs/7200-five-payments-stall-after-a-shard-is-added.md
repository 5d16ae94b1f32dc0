# 7200. Five payments stalled once, just after a shard was added

Open, and not reproduced. 2027-01-10. No answer was wrong.

## How it showed

At ba8cb13d `TestAReplicaWithAnOldMapDoesNotStopItsGroup` failed in one run of CI, under the race detector. With the map's five replicas dead, five payments had no final answer after 10 s.
That is also what a client says when it has heard nothing. Later payments of the same test were confirmed. The nodes' logs went with the test's directory.

The host kept back 14% of the time, where 3% was usual. By the closing status, four of the new shard's five replicas and the restarted coordinator were held up for 23 to 46% of the time, and no older process was.
Another test that moves ranges took 120 s beside it, in place of 28.

## What we tried

We guessed that some nodes had not learnt the new map before its replicas were killed. **That is not enough to stall a payment.** The job waits until every node that answers has the version, and the first two rows force the case.

| trial | runs | the five payments took |
|---|---|---|
| All validators and checkers are paused from before the change until the map is dead. | 1 | 0.25 s |
| So are two of a shard's replicas and one of the coordinator's. Then two more of the shard's, and the coordinator's leader, are killed. | 1 | 0.87 s |
| Three clusters with the race detector share eight cores. | 3 | 0.3 to 0.4 s |
| The same, beside an attack at the highest priority. The attack had ended or nearly ended by the payments. | 3 | 0.3 to 0.5 s |
| Three clusters without the detector share two cores. | 3 | 1.9 and 3.3 s; the third had not added its shard after four minutes |

## What stands

We infer that the new shard's processes were starved, but have not shown it, and a stall of the product is not excluded. So the test keeps its limit, and its priority in CI.
When payments miss their time, the tests of that file now print the nodes' last hundred log lines and the status of that moment.
