# 87. `TestTheClusterRecoversByItself` fails in CI

Mended. 2027-01-05. A cluster that is starved of processor time can still miss the 30 s, which is [bug 75](75-scarce-processors.md).

## How it showed

CI ran it with the race detector and `KESTREL_SEED=733004269`, at 480 payments a second on 32 cores. After its outage the cluster confirmed 5 to 255 payments a second,
9,522 payments expired, and 28 waited over 30 s. No other rule was broken. The seed alone does not repeat that. Busy loops that begin with the outage do.

## Cause

With the race detector this load takes about four and a half cores. A cluster that gets less cannot work off the outage's backlog. Its payments expire after six seconds, each expiry brings
look-ups, and those compete with the payments that are left. Three things made the shortage worse than the machine's load suggests. We cannot tell how much each did in CI's run.

1. **A validator verifies at 10 more niceness than it was started with,** so that it gives way to the replicas on its host. It also gives way to every other program.
   Beside five busy loops, each validator's one worker ran for 4% of the time, and waited for a core for 91%. Other threads waited for 4 to 7%.
   CI ran the test beside four other clusters, some under floods, and beside the compiler, all at the usual priority.
2. **The client's callbacks waited for the recorder's lock,** behind hundreds of look-ups. In one run the callers waited there for 609 s in all.
3. **The client's questions had no bound,** and took the provider's link. [That half has its own page](87-client-after-an-outage.md).

The relay between the nodes shares the clients' process, and we had suspected it. But a timer in that process was only 2 to 15 ms late on average in the runs that failed worst, and few leaders changed. So it stays.

## Fix

The recorder takes no lock (`TestNoCallerWaitsForAnotherToBeRecorded`). The five tests of `chaos` that use the race detector have a step of their own, `recorded`. They run one at a time, at niceness -20, beside
the same other steps as before. The other steps with real clusters run at -5, so that their validators are further ahead of the steps that only compute. No test's code has changed.

**This does not make a starved cluster keep the 30 s.** That is bug 75, and the rows with ten busy loops show that it does not. Without root the priorities cannot be raised, and only the rest applies.

## Runs

All had the race detector and 480 payments a second, on five cores of a machine whose other cores were busy. The first table has every run that was made to find the cause, with CI's seed.
In those marked *, the clients' process had 32 threads. "Outage" means that only that episode was played.

| code | niceness | played | beside it | longest wait, s |
|---|---|---|---|---|
| before | 0 | all | nothing | 7.6 |
| before * | 0 | all | builds, and at the end the next run | **31.8** |
| before * | 0 | outage | ten busy loops, and at first the last run | **50.7** |
| the recorder * | 0 | outage | ten busy loops | **69.7** |
| the recorder, and a draft of the client's mend * | 0 | outage | ten busy loops | **46.0** |
| the recorder * | -10 | all | ten busy loops, and a sweep of the simulator on all cores | **over 31**; we ended it |
| the recorder | 0 | outage | five busy loops | 19.0 |
| the recorder | -20 | outage | ten busy loops | 12.7 |

The second table has every run of the whole test with all the mends, at 498bb89, one after another, at niceness -20. **Two of eleven failed.**

| seed, 7330042… | 69 | 70 | 71 | 72 | 73 | 74 | 75 | 76 | 77 | 78 | 79 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| longest wait, s | 6.9 | 13.4 | 6.8 | 9.3 | 7.2 | 12.6 | 10.3 | 21.8 | **38.4** | **30.04** | 25.7 |

Five cores leave this load almost nothing to spare, and two of them were shared with other work, over which niceness had no say: this kernel shares cores equally between process groups that have different terminals.
In the two runs that failed, the clients' process got 0.5 to 0.8 cores for most of the time, against about 1.1 in the quick ones. So we infer that they were short of processor time. Neither broke another rule.
CI has 32 cores for the same rate, and niceness holds among all its steps. In the whole run of CI at 8ce8bdf the test passed in 64 s, and so did the four others of its step.

**At 3d3a0c7 it passed twenty times in a row,** with the race detector, at niceness -20, on 32 cores. A whole run of CI was under way beside it, which was begun again during the fourth. These are all the runs of that series,
with the seeds 733005001 to 733005020. The longest waits from a majority's return were 3.9, 4.5, 5.1, 4.8, 4.7, 4.2, 5.6, 4.5, 4.1, 4.3, 7.3, 5.1, 4.1, 4.9, 5.2, 5.1, 4.2, 5.1, 4.9 and 4.1 s.

## Cost

The step `long` runs four tests at once in place of five, beside the new step. Recording an event allocates.

## Attack

Nobody but its author has tried to break this fix. The twenty runs were made by someone else.
