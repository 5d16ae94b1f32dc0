# Tests that were changed

2027-01-05, since b6a3db1. Current.

A fault test that fails is answered by fixing the system. A test that is itself wrong may only be replaced by one as strict, and someone
who did not write the change must check that it is. This page lists every test or checker whose limits, faults, workload or assertions
have changed since b6a3db1. Earlier changes are in [bugs.md](bugs.md).

| test | old form | new form | reason | second reader's verdict |
|---|---|---|---|---|
| `TestAFailedFsyncIsAsACrash`, `TestAHungFollowerDoesNotPropUpALeader`, `TestALeaderWhoseEntriesAreLostIsReplaced`, `TestARestartBesideAHalfCutSiteDoesNotStopTheGroup`, `TestOnePassingReadErrorAtThreeSitesStopsNothing`, `TestThreeSitesThatEachLackAnOldFileGoOn` | progress within 1 to 10 minutes | within 10 s | The guarantee is 10 s. Written by the outside trials. | Stricter: the same faults and seeds, and a shorter limit. |
| `TestEveryTrapIsPlantedForItsOwnStory` | 14 traps | 24 | Ten traps were not checked. Written by the outside trials. | Stricter. |
| the faults of `bench --local` and `kestrel-lab faults`, as root | made by a relay above TCP | made on real packets; a full link loses packets after 80 ms of queue | The relay hid a third of a failover's wait. `--relay` gives the old form. | Stricter: the same faults and figures, and TCP now meets real loss and cold windows; the old form remains as `--relay`. |
| `bench --change X --fault Y` | both began at once, and a refused change passed | the fault begins once the change is accepted, and a refusal fails the run | The change was often refused, so the run tested only the fault. | Stricter: the fault now meets a change that is under way, and a refused change no longer passes. |
| the chaos test's round of episodes | 30 episodes | the same, and those for recovery, so a seed gives another order | Issue 23. The episode for `one-port` failed in its first run, and joined the round once finding 39 was fixed. | As strict for a whole round: every old episode and limit is kept and four are added, though a run of fixed length now meets about an eighth fewer of the old ones. |
| `timedPlan` | fetches at 60 MiB/s | 256 MiB/s | That is the rate in production. Written by the outside trials. | As strict: a faster fetch competes harder with payments. |
| `TestAMissingSegmentIsDamage` | the loss of any segment but the first is damage | the same but for the empty last one, with `TestOnlyTheEmptySegmentMayBeMissingAtTheEnd` beside it | Finding 31: deleting the empty file at three sites stopped a group for good. | As strict: the one case it drops, the empty last segment, is what finding 31 requires to be harmless, and the new test demands damage at every length when a segment with records goes with it, also after a power cut. |
