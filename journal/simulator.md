# The simulator

Real processes show a bug once and not again. The simulator runs the production validator, router, audit,
coordinator, shard, replica and storage code on one seeded clock, network and disk (`internal/lab/world`), and gives
the history to the same checker as chaos does. The gateway, the transport and the client are not in it.

## Decisions

**Background work is a coroutine that stops at each sync.** Running it whole at one instant would be simpler, but then
no crash and no other work could come between writing a blob and naming it in the manifest. Only the coroutine was
built.

**The faults stop where the promise does** (`model.go`). Crashes, pauses and cuts are unlimited. At most two replicas
of a group have a disk that has forgotten, and while one has forgotten without a trace, at most two are faulty in any
way. Writing that down showed a case that the design had not named: a flipped bit in the log's last record looks like
a torn write, so it counts as traceless.

**The ending is as mean as it may be.** In about half of the runs only three sites are healed, and the other two stay
dead or go on being abused. Every payment must be settled within 10 s, the mark, and not the promise's 30. Two of the
[bugs](bugs.md) were found by that alone.

**Each seed leaves out some kinds of fault and traffic,** so that a rare kind is common in some runs.

## Can it fail?

We put bugs into the code by overlay and counted the seeds that failed, of 600.

| bug | seeds | after the mix was changed for it |
|---|---|---|
| the log is not synced | 198 | |
| a restarted replica votes at once | 130, in a run that was cut short | |
| an Admit does not check expiry | 104 | |
| confirmed before the Admit is committed | 25 | |
| a closed batch reopens | 23 | |
| a Resolve is no marker | 9 | |
| the supply does not wait for mints | 1 | 4 |
| a look-up is answered without a round | 1 | |
| two clocks can move log time | 0 | 37 |
| a restored copy polls | 0 | 3 |
| a poll backs a stale log | 0 | |
| a fenced leader takes "closed" for "busy" | 0 | |
| nobody polls during a swap | 0 | 0 |

Our wrong guess was that independent random faults would be enough. They seldom made two clocks wrong together or
left a lagging pair with one witness, and only 1 of the first 100 seeds orphaned a batch. So those became faults of
their own, and faults now come while payments are under way.

The last three rows are still missed. By our reasoning the first matters only beyond the fault model, with three
faulty sites and a traceless disk, and the second is harmless, since only a horizon fences and it closes a logged
batch only once that is resolved. The third was a real bug, which the first mix found in 7 of 3,000 seeds; we did not
measure how often the present one does. A story in `internal/replica` now holds it.

A change to the mix, or to the code's timing, changes what every seed does. So the seeds that once failed are kept as
a test, but it is the story written for each bug that guards against it.

## Runs

All from seed 1, on a 32-core machine at a load average of 50 to 250 from other work. The mix grew up to 65fd4aa.
Runs that end in odd numbers were stopped, to go on with newer code or for lack of time.

| commit | seeds | failed | confirmed | faults | longest doubt | CPU a seed |
|---|---|---|---|---|---|---|
| 973ecc0 | 3,000 | 7 | 136,036 | 33,594 | 8.4 s | 104 ms |
| c287b43 | 12,000 | 1 | 544,590 | 133,942 | 9.6 s | |
| c287b43, with a wider mix | 4,000 | 0 | 209,938 | 44,492 | 9.2 s | 115 ms |
| 1e3971b | 6,173 | 0 | 323,214 | 68,656 | 9.3 s | |
| 58c4774 | 23,835 | 3 | 1,322,931 | 270,044 | 11.5 s | 126 ms |
| 65fd4aa | 23,582 | 2 | 1,268,489 | 294,634 | 9.5 s | 152 ms |
| 6fd410e | 2,404 | 0 | 131,061 | 30,075 | 7.3 s | 146 ms |
| 028b131 | 11,148 | 0 | 607,433 | 139,132 | 7.9 s | 173 ms |

Then three runs of fresh seeds, 2,000 on each of 55 machines, about 80 s each:

| commit | seeds | failed | confirmed | faults | audits | longest doubt |
|---|---|---|---|---|---|---|
| fd85f35 | 110,000 from 1,000,000 | 4 | 5,968,814 | 1,381,135 | 654,286 | never resolved |
| 6d9aeba | 110,000 from 2,000,000 | 2 | 5,983,615 | 1,387,699 | 658,127 | never resolved |
| 55a0774 | 110,000 from 4,000,000 | **0** | 5,998,632 | 1,390,355 | 661,048 | 9.3 s |
| 40cc2e3, later and on one machine | 60,000 from 26,318,117,333,764 | **0** | 3,249,554 | 760,324 | 346,072 | 9.4 s |

Every failure was a group that stopped or was slow; none was a wrong answer. Each is in [the list of bugs](bugs.md).
Over its 55 machines the third run reached 74 rare paths, the rarest 152 times. A rate of failure that went from four to
two to none suggests that there are more to find, at about one in 100,000 seeds.

## Not covered

- Pruning: the checker has no answer for "too old to say".
- Size. A run has at most 200 coins in genesis and some hundreds of payments, and computing takes no time in it, so
  it says nothing of overload that feeds on itself.
- More than two disks of a group forgetting at once, where the cluster should stop rather than guess.
- A process that loops within one call hangs the run instead of failing it.
