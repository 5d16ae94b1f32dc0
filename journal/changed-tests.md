# Tests that were changed

2027-01-05, since b6a3db1. Current.

A fault test that fails is answered by fixing the system. A test that is itself wrong may only be replaced by one as strict, and someone
who did not write the change must check that it is. This page lists every test or checker whose limits, faults, workload or assertions
have changed since b6a3db1. Earlier changes are in [bugs.md](bugs.md).

| test | old form | new form | reason | second reader's verdict |
|---|---|---|---|---|
| `TestAFailedFsyncIsAsACrash`, `TestAHungFollowerDoesNotPropUpALeader`, `TestALeaderWhoseEntriesAreLostIsReplaced`, `TestARestartBesideAHalfCutSiteDoesNotStopTheGroup`, `TestOnePassingReadErrorAtThreeSitesStopsNothing`, `TestThreeSitesThatEachLackAnOldFileGoOn` | progress within 1 to 10 minutes | within 10 s | The guarantee is 10 s. Written by the outside trials. | Stricter: the same faults and seeds, and a shorter limit. |
| `TestEveryTrapIsPlantedForItsOwnStory` | 14 traps | 24 | Ten traps were not checked. Written by the outside trials. | Stricter. |
| the faults of `bench --local` and `kestrel-lab faults`, as root | made by a relay above TCP | made on real packets; a full link loses packets after 80 ms of queue | The relay hid a third of a failover's wait. `--relay` gives the old form. | PENDING |
| `bench --change X --fault Y` | both began at once, and a refused change passed | the fault begins once the change is accepted, and a refusal fails the run | The change was often refused, so the run tested only the fault. | PENDING |
| the chaos test's round of episodes | 30 episodes | the same, and five for recovery, so a seed gives another order | Issue 23. | PENDING |
| `timedPlan` | fetches at 60 MiB/s | 256 MiB/s | That is the rate in production. Written by the outside trials. | As strict: a faster fetch competes harder with payments. |
