# 63. At the peak, one fault costs up to 31 s

Partly mended. 2027-01-05. The wrong rules that were found are mended, and two seconds are still missed in many runs.

## How it showed

    kestrel-lab bench --local --workload payday --rate 170000 --duration 30s --site-mbit 1224 --fault F --json

At f4573d5, 18 of 21 such runs passed two seconds. Often the step to the peak had closed the gate before the fault began.

## Cause and fix

| where | wrong rule | fix | test |
|---|---|---|---|
| window | A few lost packets held up every flight of 200 ms, so a path was found full, and then grew slowly. | That must be so twice in a row. | `TestLostPacketsAreNotTakenForAFullPath`: a wait over a second in 7 of 200 runs, against 42 |
| window | The usual load could not rise during a backlog, so a successor began with the smallest windows. | It rises to half of what is carried. All of it would hold every leader to the group's full speed, and evict sound ones. | `TestTheUsualLoadIsLearntDuringABacklog` |
| gate | The rising waits of a late leader, or of windows that were still opening, passed for an overload. | A wait is no overload below 0.8 s, or below 1.6 s for two seconds after a gap in the answers. | `TestGateRefusesNothingWhileALateLeaderIsReplaced`, `TestGateRefusesNothingWhileAGroupReachesItsSpeed`, and for the converse `TestGateFindsAnOverloadThatHasAGapEverySecond` |
| outbox | A validator held the oldest payments until all others had none. | Mended by the work that followed f4573d5. | `TestMovedPaymentsDoNotWaitBehindALeadersYoungerOnes` |
| client | A small backlog was spread over five seconds. | The same. | `TestASmallBacklogIsNotSpreadOverFiveSeconds` |
| client | New payments went ahead of refused ones. | A refused payment takes the place of a new one, which waits until the budget has earned that place. | `TestRefusedPaymentsGoAheadOfNewOnes`: 1.6 s, against 3.4 |

The client holds a new payment for a second at most, and then lets new ones pass for the rest of that episode. Otherwise a long backlog, or payments that are refused whatever the load, would make every payment late
(`TestOverloadIsNotFedByRetriesAndSparesLaterPayments`, `TestNewPaymentsWaitOnlyOnceForThoseThatAreAlwaysRefused`).

These attempts failed. Clearing a path's verdict after one quick flight left 31 of 200 runs late, and allowing for its jitter 29 and 36. Forgetting the gate's rises at a gap passed its first test,
but real steps still closed the gate in 7 of 12 runs, and an overload with a gap every second was never found. A harmless wait of a second made a slight overload wait longer than an older test allows.

## Runs

All ran on a quiet 32-core machine, with real packets. Nothing else ran on it, but its host was shared. No payment was unanswered or wrongly answered. The figures are the longest wait in seconds, and a star marks a run in which payments were refused as overloaded.

| fault | f4573d5 | 0126945, before the gate's last fix | 0126945 without parity |
|---|---|---|---|
| none | 24.8\*, 10.8\* | 16.7\*, 2.2\* | |
| `two-sites` | | 3.0\*, 1.7\* | 2.2\* |
| `wipe` | | 1.5\* | |
| `cut-off` | | 1.3 | |
| `late` | | 5.5\*, 2.05\*, 2.6 | 4.7\*, 2.5\* |
| `thin` | | 4.7\*, 2.2\*, 5.5 | 3.6, 4.4\* |
| `mute` | | 1.9 | |
| `black-hole` | | 1.9\* | |
| `stutter` | | 4.5\*, 2.01 | 2.04\* |
| `slow-validator` | | 2.3\* | |

In the first run of each calm pair, and the first of `two-sites`, `late` and `thin`, the host was short of cores: in the worst of them the machine's cores waited for it for 133 s in 161.

## What is still open

At the peak on one machine, a fault often costs more than two seconds. Leave a cluster more room than that: this one clears a backlog only a quarter faster than the load comes.
Once refused payments are over a second's work, new ones go ahead of them again, and they can wait several seconds. `TestALongBacklogOfRefusedPaymentsGoesAheadOfNewOnes` shows that, and is expected to fail.

## Cost

A true overload is found later, when its waits reach 0.8 s. A path that is really full is found so 200 ms later. Under overload a new payment may wait a second in its client. No format or message changes.

## Attack

A second reader went through the new rules of the window, the gate and the client, for a payment that could be held without end, or an overload that could never be found.
None was found. This was reading only: the peak was not run again.
