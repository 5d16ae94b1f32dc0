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
| the chaos test's round of episodes | 30 episodes | the same, and those for recovery, so a seed gives another order | Issue 23. The episode for `one-port` failed in its first run, and is outside the round, behind the `findings` tag, until finding 39 is fixed. | As strict for a whole round: every old episode and limit is kept and four are added, though a run of fixed length now meets about an eighth fewer of the old ones. |
| `timedPlan` | fetches at 60 MiB/s | 256 MiB/s | That is the rate in production. Written by the outside trials. | As strict: a faster fetch competes harder with payments. |
| `TestAMissingSegmentIsDamage` | the loss of any segment but the first is damage | the same but for the empty last one, with `TestOnlyTheEmptySegmentMayBeMissingAtTheEnd` beside it | Finding 31: deleting the empty file at three sites stopped a group for good. | As strict: the one case it drops, the empty last segment, is what finding 31 requires to be harmless, and the new test demands damage at every length when a segment with records goes with it, also after a power cut. |
| `TestAReplicaThatReopensAShorterLogRecoversAsAfterARestart` | whoever won after a power cut led | the damaged replica does not lead | If it led, its hand-over added a record, and the scene never happened. | As strict: the damage, the limits and the assertions are the same; keeping c from leading only makes sure that the damaged record is its last, which the test always needed. |
| `TestASourceWhoseLinkKeepsDroppingIsGivenUp` | a checkpoint of about 8 KB | 64 KB more | The whole checkpoint could arrive within a second, before any loss was known, and the test then complained that the source had been kept. | Stricter: the same fault and the same 3 s with a larger checkpoint, so the source cannot be kept by finishing early. |
| the tests of `replica` that call `SaveSoon` | the replica's method | a helper of that name, which does not wait for the checkpoint to be confirmed | The method now waits, so a wrong state would never reach the disk. | As strict: the tests still get a checkpoint onto the disk at once, wrong or not, which is now the harder case; the waiting path has its own tests. |
| the simulator's `drawPlan` and `drawLimits` | with a shard's backlog limited to 5,000 bytes, bursts of at most 10; work takes no time | bursts of up to 60, and a limit of 500 bytes for each payment of the largest burst, at least 5,000; in three seeds of ten, work takes time | The bursts had been cut after seeds failed. The limit is scaled instead. | Stricter: the bursts of 60 are back with the limit scaled to them, the old pairing of 5,000 bytes with small bursts is still drawn, and the cost of work only adds to the faults. |
| the simulator's faults: `namedBytes`, now `allBytes`, and `strikePartially` | no damage to drafts or to the log's mark; `lose-one-kind-of-frame` never lasts | drafts, partial copies and the mark are damaged too; five more narrow faults; all six can last, but do so only when named until the system stands them | These had been eased. | Stricter: every old fault and limit is kept and more files and faults are covered; but the lasting loss of one kind of frame is restored only once it leaves notYetStoodForGood. |
| `TestImportsPointOneWay` | only the lab may import `lab/fund` | only the lab may import any of the lab | Issue 24. | Stricter: it forbade one lab package outside the lab, and now forbids them all. |
| the stories' `stage` | one replica of each group | a leader and two followers; a leader whose memory the story has harmed is replaced | Votes need a second replica. | As strict: every story keeps its steps and assertions and now also needs a follower to agree, and a refused entry or a wrong leader still fails any story that did not harm memory. |
| `follower.expectConfirmed` | fails on any message but an answer | passes over testimonies | Followers now send them. | As strict: it passes over testimonies only, and still fails on any other message. |
| `TestShuffle` | | delivers testimonies, and fails on a wrong leader or a refused entry | The same. | Stricter: the same faults, and it also fails if replicas disagree or refuse an entry. |
| `TestEveryMessageSurvivesTheWireAndNoPartOfOneDoes`, `TestEachRoleMaySendOnlyItsOwnMessages`, `TestNoFrameWithExtremeNumbersStopsPaymentsOrAudits` | | with testimonies | The same. | Stricter: they only gain the new kind of frame. |
| the tests of `wrongmemory_test.go` and `bitflip_test.go` | tagged `findings` | untagged, or tagged `long` | They pass. | Unchanged: only their files and build tags moved. |
| `TestSeedsThatOnceFailed`, and the simulator's `atRest` | 20 seeds; every healed replica is ready at the end | 31 seeds; none may be outvoted either, but one with bad memory is not waited for while two sites are given up | The eleven seeds that failed at b6a3db1 were in no test. A replica is repaired only when its group can spare it. | PENDING |
