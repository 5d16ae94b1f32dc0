# 1203. The independent check blames the cluster for its own slowness

Mended as far as reading showed. 2027-01-09. All three of CI's plans failed on a host that took 40% of the processors' time (seed 1895669143). The output was lost, so their cause is not known.

| the check's fault | fix |
|---|---|
| An outage began once the last replica had died, and ended before the first was started. The check's time to do either counted as payments' waits. | The outage covers the time for which three replicas of the group were down. |
| It asked for its one status in calm after 5.5 s. If its first sample was half a second late, rule 15 could go unexercised. | It counts from the first sample. |
| After half a second's stall of the check every stream seemed silent, and each payment slept for up to 750 ms more. | The pauses begin at 10 ms. |
| It copied a paused replica's files 100 ms after the signal. A rename that ended later could fail the copy, and the run. | It waits until every thread has stopped. |
| A stall between two readings of the clock passed for a jump of the clock. | It reads once. |

The tests of the first three are `TestTheTestersTimeToKillAndStartReplicasIsPartOfTheOutage`, `TestTheStatusInCalmWaitsForALateFirstSample` and `TestAStreamIsUsedSoonAfterItIsHeardAgain`. The last two have none.

A second reader found two more changes laxer than the old check, and they were undone. One asked for statuses in calm until one was healthy, which let a cluster be degraded for two minutes.
The other gave a status that said "settling" the check's own lateness, with no cap. So a slow machine can still fail rule 15, if its one status in calm is degraded, or if the check reads a confirmation late.

No bound has changed, so **a starved cluster still fails the run on its waits.** At a load of 300, `overwritten` with that seed kept every rule but 12: payments took up to 3.1 s, and those sent to every site at once took as long.
That is the likeliest cause of the failures in CI.
