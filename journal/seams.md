# Each part of a replica owns its state

2027-01-08.

## The problem

A review found that restarts, leadership and flow control met in one mutable record, `peers.View`. Package `consensus` wrote eight of its fields and `leadership` two, and any part could read them all.
The coordinator's calls to its windows were spread over seven files. The next work redesigns leadership and flow control side by side, and both would have edited the same lines.

## What we did

- **`peers.Table` replaces the view.** It holds what the peers said, the time and the members. Only the replica writes to it, which `TestThePartsOfAReplicaOnlyReadTheTableOfPeers` checks.
- **Each part declares its input,** and returns what it has to say. `replica/inputs.go` makes the inputs. The vote and the nonces are now `consensus.Status`, and the slack is leadership's own.
- **Each section of the heartbeat has a file.** So has the replica's wiring of restarts (`proof.go`), leadership (`leader.go`), callers' reports (`blame.go`) and measured times (`delays.go`).
- **The coordinator** makes every call to package `window` in `flow.go`, and names leaders that should make way in `blame.go`. Those two meet in one call, `shortfall`.
- **Four small types took state** from the large ones: `applier` and `offers` from `consensus.Node`, and `saver` and `download` from `Directory`.

## Options

| option | verdict |
|---|---|
| getters on one shared view | Not built. It stops writes, but hides who reads what, and rewrites code that is about to go. |
| a copy, made at each call | Used for `leadership` and `rejoin`, which are pure. |
| a small interface | Used for `consensus`, which runs in callbacks and would hold a stale copy. |

## How we know that behaviour is unchanged

`kestrel-lab sim --seed 1 --seeds 320 --json` gave the trace hash 9135101976481318186 before, after the view went, and at the end. That covers 6,536 faults and 479,605 confirmed payments.
We wrote or refitted 42 planted bugs. All build, and the 36 that need no seeds are caught. A run of the other six was stopped after five minutes, with no result.

## What it costs

**The simulator takes about 14% more processor time.** Twelve seeds took 21.2 to 24.5 s before, and 24.0 to 28.0 s after, in four alternating pairs on a shared machine. We did not measure a real node.
We guessed that the copy of our own heartbeat in leadership's input was the cause. With a pointer in its place they took 24.1 and 25.0 s, beside 24.0 s for the copy, so that does not explain it.
But in a short profile of three tests of one group, the pointer took the making of that input from 11% of the time to 3.5%. So we kept the pointer, and checked that last step with twelve seeds only. The rest of the cost has not been found.

## What is left

- The heartbeat is still encoded in one function, since the order of its bytes is in the trace hash.
- Leadership sees all of our own heartbeat, and takes callers' reports by three calls and not one.
- `Directory` still has 50 methods, and `consensus.Node` 41. Both still reach into their new parts. `leadership.State` has 54, and was not split.
- The coordinator's queue is still a field of its intake, and `link` still has the times that blame reads.
