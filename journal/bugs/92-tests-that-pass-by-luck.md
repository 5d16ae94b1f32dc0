# 92. Four tests pass only by their seed, the quick tests take too much memory, and CI never runs the tests of open bugs

Mended. 2027-01-05.

## The four tests

We ran each with other seeds, and first asked whether the system was wrong.

| test | with other seeds | verdict |
|---|---|---|
| `TestAnOutvotedReplicaPassesOnItsLogAndNeverLeads` | 31 of 40 failed at f4573d5, and none of 20 now | The test was wrong, since a replica that has been repaired may lead. It now allows for that, and has twenty seeds. Its planted bug had also escaped it, and is caught again. |
| `TestAFillingReplicaLeadsWhenNoOtherCanAndThenMakesWay` | 9 of 30 failed, and none of 30 now | It had [been mended](../changed-tests.md) already. |
| `TestAStartingGroupWaitsALittleForItsBestRanked` | 6 of 30 failed | The system was wrong: the second site stood at the very moment that the first had loaded. Its turn now counts from then, and the test has thirty seeds. |
| `TestSlowClusterIsSlowNotStopped` | 1 of 60 fails | The system is wrong. That is [bug 98](98-slow-cluster-loses-its-leader.md), and the test is unchanged. |

## A fifth test

`TestASlowSuccessorIsPassedOver` failed with 10 of the seeds 1 to 200, and passed with its own. The leader becomes slow, and 300 ms later so does the site that is next in rank. The leader is evicted about 250 ms after that.
The system was wrong, in two ways.

- A follower judged its own fitness by how long its entries waited, and left out how late its loop ran, though its peers count both. It now uses their measure. That left 1 seed in 1,000.
- An election has no entries to apply, so a slow follower seemed to recover during it. One that is slow when its leader's term ends now stays so until the next leader is known.

All of 1,000 seeds now pass. `TestASlowSuccessorIsPassedOverWithEverySeed` has lost its tag, and is otherwise unchanged. No message changes.
A site that becomes slow under about 200 ms before the election can still win it, since nothing shows its fault yet. That costs one more change of leader, like any site that fails once it leads.

## The quick tests

The two tests of 3.7 GiB had already moved behind the tag `long`. With an empty build cache, on two cores of a busy machine, `go test ./...` took 220 s, and all its processes together had at most 1.6 GB.

Later tests of `replica` undid that: the same command then took 5.1 GB, and 331 s on cores that were shared with sweeps. Four of them took 1.0 to 4.4 GB each, and now have the tag `long || tooling`. The largest that is left takes 0.5 GB, and the simulator's fresh seeds up to 2 GB.
At 1764901d the command took 286 s and 1.1 GB, on two cores of a machine whose other cores were all busy. By then the tests of `replica` and `story` ran their collector less often.
A few tests of six to nine seconds have had the tag `long || tooling` since, so CI still runs them with the race detector and without.
Two tests of the simulator skipped themselves if their seed put the leaders at the wrong sites. They now name those sites, and fail if others lead.

## Open bugs

The step `findings` of `.ci/run` runs each test that only the tag `findings` builds. We tried it on a small module. It passes with no such test, and with one that fails on an assertion.
It fails if the test passes, panics, skips a subtest, fails without a word, exits, or does not build. It cannot tell the test's own assertion from one in its set-up, so it prints the line of the last.
The step `lint` checks those files too.

## Attack

A second reader started a group 597 times, new or after a power cut. Each replica loaded at once, for up to three seconds, or for ever, and up to two sites were away. Every start had one leader, within 2.9 s of the earliest moment at which it could.
The change for the slow successor was only read, and run beside the attacks on [bug 125](125-equally-slow-disks.md#attack). The step `findings` was not attacked.
