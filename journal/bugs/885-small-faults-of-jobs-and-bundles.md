# 885. Small faults of jobs and bundles

Mended. 2027-01-09. Outside tests of the core and of the operator's tools gave the first two as leads. The last two are K114 in the list of bugs at 1bac1a95.

| how it showed | cause and fix | test |
|---|---|---|
| After `authority replace`, the new host of a move could not start. | It got no credential. It now does, and waits ten seconds for a copy of the map, since the cluster file lacks it. | `TestAMoveOutlivesTheReplacementOfTheAuthority` |
| A node whose job had been called off took the next job's port. | It listened before it asked for the map. A node that a job awaits now asks first, for up to a second. | `TestANodeWhoseJobWasCalledOffLeavesItsPortsAlone` |
| `credential add` failed when it was repeated. | The command now sees that the map lists it, and succeeds. | in `internal/cli/credential_test.go` |
| A bundle that was unpacked twice asked for a restart. | `unpack` now compares the credentials. | `TestUnpackTakesOnlyABundleThatFitsTheHost` |

## Attack

A second tester found that the first fix made a host refuse its whole bundle if the move's new node had not been installed there. A waiting `add-shard` had always done so.
The bundle now lists such nodes in `awaited.txt`, and `unpack` passes over those that the host lacks (`TestAHostTakesItsBundleThoughItLacksTheNodesThatJobsAwait`). The other fixes were only read.
