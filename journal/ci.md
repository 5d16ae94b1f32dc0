# Quick tests for everyone, and the rest in CI

2027-01-05, at 8e34e9f. The sections "Twenty minutes" and "Packing the cores" describe today's design.

**Problem.** `go test ./...` is the README's second command. On two cores of a busy machine it took 13 minutes and 16 GB, and two of
the chaos tests failed. CI ran its steps one after another, and drew its seeds at random,
so a run that failed could not be repeated from its commit.

| package | processor time before, s | what became of it |
|---|---|---|
| `lab/attack` | 349 | All of it is long. |
| `lab/chaos` | 281 | All of it is long, and the rolling restart is timed. |
| `lab/scale` | 162, and 16 GB | The two hostile loads are long. |
| `cli` | 154 | The changes to a running cluster, and the second test of the demo, are long. |
| `replica` | 105 | Most of it stays, since it is made of many small tests. |
| `lab/story`, `lab/bench`, `shard` | 86, 49, 25 | Their slowest tests are long. |
| `replica/transfer` | 11, and 3 GB | One test is long. |

- **A build tag, and not `-short`,** because the plain command must be the quick one.
- **CI finds the long tests by listing the tests with the tag and without.** A list kept by hand would lose one sooner or later.
- **A test that ran with the race detector still does,** by the tag `long || race`. New long tests run without it unless they ask,
  since it makes a node several times slower.
- **Each long test has a process of its own.** Most of them wait on a cluster, and one package's tests would otherwise run in turn.
- **Steps that only compute run at the lowest priority** beside the real clusters. Giving each kind half of the cores would leave
  the clusters' half mostly idle.
- **The seed is the start of the tree's hash,** and not the commit's, so that rewording a commit cannot buy another seed.

The scripts in `internal/lab/stalls` each reproduce a stall that the outside trials found. Those whose defect is still open are
listed in a file, and skipped. All of them have passed since, and the list is gone.

**Result.** With an empty build cache, on two cores that other programs were also using, `go test ./...` took 304 s. After four more
tests had moved it took 319 s, on a much busier machine. No test process had over 1 GB. It has not been timed on two idle cores.

## A process for each simulated test

At f4573d5 `.ci/run` took 38 minutes on 32 cores. The tests of package `replica` ran one after another under the race detector for 23 of them, and
the planted bugs waited behind those. The simulated long tests took 1,650 s of the 4,100 s that the step `long` shared among its six processes.

| option | verdict |
|---|---|
| `t.Parallel` in each test | Tests of `replica` and `story` share global variables, and a new test could forget it. |
| More long tests at once | Those that start real clusters would compete for cores, and judge waits by the clock. |
| **A step of its own for the four packages with a simulated clock, with a process for each test, at the lowest priority** | Taken. No test changes, and a busy machine cannot fail these. |

Each package's test program is now built once, and not linked again for each test. `TestFullDiskLosesNoCoin` had always been skipped, and
now runs in the step `privileged`.

At 1f4d9f1, with an empty build cache and two busy cores, `go test ./...` took 363 s, and 616 s of processor time. So 23 tests of 2 to 18 s moved to files
named `*_slow_test.go`. Their tag is `long || tooling`, so CI runs each with the race detector and without, as it did before.

At 0be54b2 the step `simulated` ran beside `long`, on a machine where other work took a quarter of the cores too, and the load reached 500. `TestProvidersAreChangedWhileTwoSitesAreOut`
and `TestTheClusterRecoversByItself` failed, with waits of up to 79 s. Their clusters were settling under a hundred payments a second, so we infer that they were starved. Neither test was changed.
`simulated` now starts when `long` and `chaos` have ended, and `long` runs four tests at once in place of six, which makes the whole run longer.

## Idle cores for the simulated tests

At 44ce921 `.ci/run` took 36 minutes on a machine that others were using, since `simulated` waited for `long`. It had been put there because it starved the real clusters
even at the lowest niceness. Each thread at that niceness still has a weight of 15, against 1,024 for a node's, and there were hundreds of them.

- The steps that read no real clock now run in Linux's idle class, where a thread has a weight of 3 and gives up its core at once. `simulated` starts at the beginning.
- `planted` and `fuzz` keep their niceness, since some of their tests have real deadlines.
- The longest of the long tests, and the planted bugs that need the simulator, begin first. Five long tests run at once in place of four.

| when these ended, in seconds | 44ce921, at a load of 60 to 190 | 0677c2a, at a load of 100 to 280 |
|---|---|---|
| `long` and `chaos` | 937 | 788 |
| `planted` | 1,464 | 1,049 |
| `simulated` | 1,583 | 1,310 |

`timed` and `stalls` then take about 600 s. In the second run no test on real clusters failed, and other work took most of the idle cores. Neither run is a time for a quiet machine,
and both failed: the first on three planted bugs that had escaped their tests, and the second on a fresh seed, a fuzz input and [a run of `noisy`](bugs/75-scarce-processors.md).

The second run took 32 minutes in all. The load rose above 400 during its last two steps, and both failed. One timed test [was wrong](changed-tests.md).
Eight of the nine tests of `stalls` failed, and all nine passed at 46dc7c3, three at a time, at a load of 30 to 57. We infer that they were starved.

## The quick tests, again

These are runs of `go test ./...` with an empty build cache, held to two cores that other programs were also using. All passed. In those that were watched, all the processes together had under 1.3 GB.

| commit | the machine's load | seconds | processor time, s |
|---|---|---|---|
| 15e70da | 35 to 140 | 297 | 430 |
| 2767393, with 26 more tests moved to CI | up to 650 | 330 | 394 |
| 7d78b9a | 30 to over 100 | 373 | 463 |
| 1764637, with eight more moved | 40 to 100 | 211 | 338 |

## Why `faults` is not yet a part of CI

At 8bf9465 we ran it at CI's 8,000 payments a second, on a machine with a load of 60 to 120. Eight of the nine faults passed in each of their one to four runs, with longest waits of 0.7 to 1.6 s.
`thin` took 1,740, 1,846, 1,990, 2,051, 2,167, 2,181 and 2,188 ms. The probe saw the machine stall in only one of those, for 48 ms, though the load rose above 300 around the time of three of the misses.
The simulator misses it too: with `--whole`, 7 of 32 seeds took over two seconds, and the worst 2.7 s. At 7d78b9a four more runs on real processes took 1,677, 2,024, 2,112 and 2,387 ms. So the miss is the system's, and the step would fail about every other run.

In the simulator the time goes as follows. The followers evict the thin leaders after 0.8 to 1.0 s, and successors lead 0.2 s later. Until then a thin coordinator goes on committing its Admits, which are small,
while its Prepares wait. Its successor inherits 200 to 300 payments, of which the shards have seen few. Those are tried again with their hashes in the log, at twice the bytes, over a link that has half as much again to spare.

We guessed that the doubled bytes were the whole cause, and were wrong. None of these trials was kept.

| change | seeds over two seconds | worst, ms |
|---|---|---|
| none | 6 of 16, and 7 of 32 | 2,506, and 2,656 |
| A new leader's allowance beyond its window grows twice as fast. | 6 of 16 | 2,409 |
| Its paths' rates do not decay for half a second. | 6 of 16 | 2,404 |
| It earns half as much credit again for a second. | 6 of 16 | 2,509 |
| It makes no dip for a second. | 6 of 16 | 2,506 |
| A leader's debt may grow twice as fast. | 6 of 16 | 2,448 |
| A retry counts as one payment in the windows, and not as two. | 4 of 16 | 2,442 |
| Inherited payments are withdrawn, and admitted again without hashes. | 5 of 32 | 2,480 |
| A path may have half a second of the usual load in flight, and not a second. | 3 of 16 | 2,237 |

## Priorities, and the tests of open bugs

2027-01-05, at 8ce8bdf. The steps `recorded` and `findings` are new. [Bug 87](bugs/87-recovery-test-in-ci.md) and [bug 92](bugs/92-tests-that-pass-by-luck.md) give the reasons.

In a run on 32 cores, `tests` ended after 198 s, `recorded` and `chaos` after 335 s, `race` after 553 s, `long` after 1,125 s and `simulated` after 1,674 s. Then `timed` and `stalls` began.
`simulated` gets only the cores that nothing else wants, and the machine had none idle when we looked. So another order of the steps would gain little, and we have not made the run shorter.

`planted` first checks that every bug's tests pass without the bug, and stops if one does not. So one broken test hides what has become of all the planted bugs, as it did in that run.

## Runs on a crowded machine

2027-01-06. Three runs of `.ci/run` shared their machine with five or six other clusters under test, at a load of 200 to 400, and none was finished.

- At 3865d58 the step `timed` missed two seconds in two tests, and one command of theirs timed out.
- At 117d91e the run found four real faults, all since mended: a complaint of the linter, a flaky start of the client ([156](bugs/156-no-client-on-a-slow-network.md)), needless hand-overs ([158](bugs/158-no-hand-over-on-a-slow-network.md)), and a wrong stand-in in the simulator ([88](bugs/88-failing-seeds.md)).
  Three tests of the step `recorded` also had doubt of over 30 s, two of `transport` lost a frame, two packages ran out of time, and two fuzzers were taken for hung. At d4deecf, with a load of about 130, that whole step passed.
- At 21b76bc one test of `recorded` had doubt of 45 s. One of `transport` found its link closed as idle, the same two fuzzers were taken for hung, and two long tests failed: one was late to start, and one counted copies of a payment as dust.

The fuzzers' inputs and the test of dust passed when they were run alone. No run had a wrong answer. We take these for [bug 75](bugs/75-scarce-processors.md), but have not shown that for each.

A run at 7c2045f then had the machine to itself. It failed in `long`, through a race in the test's own rig, and in `planted`, which ran out of time. [Both are changed](changed-tests.md).
We stopped it after 23 minutes, when every other step had passed but for `findings` and `simulated`, which were still running, and `timed` and `stalls`, which had not begun.

The steps were then run apart. `timed` failed beside the planted bugs, which filled every core at the lowest priority. Alone, the three of its cases that we had time for passed, with waits of up to 1.1 s, and two of those had just failed.
Five of the 613 planted bugs were not caught, and [are dealt with](changed-tests.md).

## A charge between two resets

2027-01-06. A whole run at 09ccde6 took 52 minutes on an idle machine, and failed in one test. `TestAProviderPaysForWhatItCosts` found 0.38 more charged to a provider's limit than to its share.
The test empties the limit and then the share, while its first connection is still open. If the client's last frames are read between those two steps, only the share forgets them.
A charge that we put there by hand failed the test in the same way. The test now measures from a reading that it takes after both steps. It passes with that charge, and passed 120 times in a row without it.

## Tests that a busy machine could fail

2027-01-06. We ran the tests that use real sockets again and again, seven to fifteen processes at once on four cores. In some runs we also stopped each process at random moments, for up to half a second.

- `TestStrangersCannotCrowdOutPeers` failed 3 times in 30 with the race detector, with no such stops. Its new link waits behind a thousand strangers, each of which takes a tick of the port's clock,
  and a process that waits for a core misses ticks. The link took 1.5 to 2.6 s, against a limit of 2.5 s. In one other run, with stops, its only frame was lost. The limit is now judged in the step `timed`.
- The tests of `admin` that call `testThrough` failed in 2 of 9 runs with stops of up to 300 ms. Their survey had half a second, and spent half of that on replicas of the map that never answered. Those now answer.

Each of the four tests then passed 112 times with stops of up to 400 ms, half of them with the race detector.

`TestKilledWalletLosesNoCoinAndCountsNoneTwice` demands that its wallets confirm 100 payments and one merge in lives of up to 200 ms, which depends on the machine's speed. With the race detector they confirmed
156 to 175 on four cores, and 82 when two other clusters shared those cores, which failed the test. We tried following such a round with another, with longer lives.
A second reader found that laxer, since a much slower wallet would pass, so the test is as it was. It has not failed in a run of CI.

With three clusters under the race detector on four cores, two tests also failed while their clusters were starting. We take that for [bug 75](bugs/75-scarce-processors.md), and have changed nothing for it.
`TestAnOperatorSeesAVersionWhoseOnlyHolderHasGone` failed once, with the race detector and stops of up to 400 ms, and is unchanged too. A replica gives itself half a second to collect signatures, and we infer that this ran out.

## The quick tests, a third time

2027-01-06. At 29f30df, `go test ./...` passed with an empty build cache on two cores, with 2.1 GB at most. But it took 625 s, while five clusters filled the machine's other cores.
We moved fourteen of the slowest simulated tests, unchanged, under the tag `long || tooling`. CI still runs each of them with the race detector and without.

## Twenty minutes

2027-01-08. **Problem.** `.ci/run` took 58 minutes on 32 cores. A review put 16,000 core-seconds on the race detector in simulated tests, and 6,600 on building each planted bug.
Its six lanes were fixed lists of steps, so `long` ran four tests at once for 19 minutes, and `timed` and `stalls` then took ten more. Rates and seed counts followed the number of cores.

We first fixed those at their values for 32 cores. The figures below come from four cores of a busy machine, and from the idle time of its others.

| change | what it gains by itself |
|---|---|
| No race detector where a world runs one goroutine. `TestWorldsShareNothing` keeps it. | 28 sampled tests took 9 s in place of 143. |
| One build for most planted bugs | 1,140 core-seconds in place of about 6,600 |
| The seeds that last caught a planted bug are tried first. | The search took 6,050 core-seconds, of which we put a third on one bug that it missed. Fresh seeds need about 140 runs. The gain is not measured, and shrinks with each change to the simulator. |
| Programs with the race detector do not sleep for a second as they exit. | `TestProvidersChangeOnceForAllSites` took 12 s and 43 core-seconds, in place of 23 and 67. Its cluster burns three cores while it waits. |
| The other fuzzers' builds wait for the first. | Four that began together each spent about 40 core-seconds, and a later one 3. |
| The twelve cases of a fault in a move are four jobs. | One case takes 36 s and under two cores. Writing its coins held up another program's fsync for at most 73 ms. |
| The ten seeds of a late return run side by side. | They take 870 core-seconds, which had been on one thread. |

| way to schedule | verdict |
|---|---|
| Fixed lanes, each pinned to its cores | Not built. A lane that ends early leaves its cores idle, and each new test shifts the balance. Pinning would also take away the spare cores that a cluster needs in a burst, as in [bug 87](bugs/87-recovery-test-in-ci.md). |
| **A job for each test, longest first, by recorded costs** | Taken: `internal/lab/ci`. Simulations run in the idle class. Real clusters share all cores, up to a mean load. Jobs that judge short waits come last, each pinned to its own cores. |

Apart from the restart rule's new model, which counts as simulated, the new program finds the same tests as the script did, with the same use of the race detector.
A model of the schedule gave 29 minutes if real clusters may load half of the cores, 24 for two thirds, and 22 for three quarters, which we took.
It assumed 10,000 core-seconds of computing, 20,000 with real deadlines, and 3,500 on quiet cores. Most of the second figure was estimated from a sample.
The last phase cannot be shorter than the plan `spare,unseen`, which takes 273 s.

We had guessed that the simulated tests were the bulk of the work. But 151 of them took 2,000 core-seconds together, and only the flips of the working state, at about 2,900, and the late return took much more.

**Tests that failed by chance.** We read the causes from the code, and reproduced none of these failures.

| tests | cause | mend |
|---|---|---|
| Three of `client`, and one of `admin` | A stall of the machine passes a deadline of 0.5 to 2 s, or causes one more resend. | A fake clock, and a network in memory (`internal/lab/memnet`). Five tests that only slept, for 19 s in all, have them too. |
| `TestASiteVanishesAndReturns` | It took the first leader from a list that is empty if no node answers within a second. | It waits for the list. |
| Three of `attack` | They judge processor time, or a wait of 2 s, beside other clusters. A copy also counts as dust if its look-up takes over half a second. | They are `timed`. |
| `TestTheClusterRecoversByItself`, `TestKilledWalletLosesNoCoinAndCountsNoneTwice` | Too few cores | Unchanged. The schedule counts the cores that they use. |
| `TestADirectoryCarriesOnButRunsOnlyOnce` | Not found | Unchanged |

Three clusters with the race detector on four cores failed three tests of `cli`. We ran two of those alone, and they passed. So a cost that is recorded too low can still fail a run.

The test of the working state had been skipping at least 25 flips, in fields that only a move uses: its random wait outlasted the move. The wait now ends at the field's last use.

**`sim --whole`.** Seeds 1 to 12 passed with it, for 114 core-seconds in place of 80. It is on since [the verdict on slow leaders](one-verdict.md) changed. Until then it stayed off, as does the step `faults`, since nothing has been done about the misses under `thin` above.

## The first full runs of the new schedule

**The first took 1,613 s, beside other work, and 13 jobs failed.** Four of those came from a planted bug that no longer fitted, and a new message that a test did not yet forge.
The other nine were deadlines of real processes, while timers were up to half a second late. It showed three mistakes in the schedule.

- Work at idle priority is not free. Jobs that judge two seconds failed beside it, on cores of their own. They now wait until all else has ended, and have eight cores, or five for the independent checker.
- One simulation that counted for 25 cores kept all the others waiting for 18 minutes, since the next needed ten. That lane may now overfill.
- Fuzzers outranked the validators' workers. They now give way, and the long tests that keep up a rate have the highest priority.

With those changes, on the idle machine and with a new seed, every job passed. The quiet jobs took 388 s, and the others 1,011 s in a run of their own.
**That is 23 minutes, and the aim is 20.** The others take 26,000 core-seconds, which no schedule fits into less than 13.6 minutes. The test of flipped bits in the working state is the largest of them.

The next full run failed `TestARevokedNodeIsShutOutUntilItIsMoved`: the map's leader refused a move that a dry run had just allowed. We do not know which replica it found unsound, or why.
The second reader found the first mend of that test laxer, since it took such refusals for two minutes in silence. As that reader advised, it now takes them for three seconds, and logs the status.
The test has since got its first form back, and the product was mended: see [bug 380](bugs/380-one-survey-refuses-a-sound-move.md).

At 2c7206a8 every kind of job took about 30% more processor time than an hour before, and `TestShardsAreAddedThroughTheLossOfTwoSitesAndDrained` passed its two minutes in its last step. It had taken 67 s in that earlier run, and 26 s alone afterwards.
We infer that it was starved, and have not changed it. Validators' workers had become five steps nicer, which put them below the fuzzers, so the fuzzers have followed. That is not shown to be the cause.

## The first run after the fixes to 1bac1a95

2027-01-09. At cb985096, in a clean clone, the run took 1,906 s and five of 743 jobs failed, none by chance.
A rule for lists was too wide, a planted bug had escaped, a test of the stored data repeated a lost list under its old key, and a drain waited for a hidden group. [A fix that was undone](bugs/908-backlog-passes-for-the-usual-load.md) caused the fifth.

That drain's test hung for four minutes, and most cores were idle meanwhile. A large job waits for nearly all the cores that real clusters may use, and no other may overtake it.

At 5b6864ff the run took 2,180 s, and one of 754 jobs failed: the service's health check skipped its look at the files while other work held them. fce72bde mends that.

## A run on a crowded host

2027-01-09. At fce72bde the run took 3,559 s, and nine jobs failed, so the work was refused. All nine had passed one commit before, with another seed.
Only the two ends of its log were kept, so **starvation is inferred.** The jobs took 64,289 core-seconds in place of 44,693. They used only 56% of the cores, though simulations were waiting for any that were idle.
A build in the idle class took 404 s for 75 core-seconds, so real clusters had left nothing over. Six of the nine judge waits by the clock, and ran side by side.

The schedule went by recorded costs alone, and some jobs cost twice as much there. It now also measures the machine.

| way | verdict |
|---|---|
| Run a job again if the host stole time from it | Not built. That is rerunning a test until it passes. |
| Longer deadlines, or data in memory | Not built. Both ease the tests. |
| Always run fewer jobs at once | Not built. The quiet jobs alone take 23 minutes in turn, on every machine. |
| **Start a job only if the measured load leaves room** | Taken. A live job waits while four fifths of the cores are taken. A quiet job joins no other while 8% of their time is stolen. Both go by the costs again once the run would not end in 75 minutes. |

The two shares are guesses. No schedule helps a job from which the host takes whole seconds while it runs alone.
The summary now gives each failure's last words and the time stolen from it, so that the end of a log is enough.

## The runs with level 2

2027-01-09. Three runs were begun beside other work, and none was let finish.

| commit | stopped after | failures |
|---|---|---|
| fce72bde, with the old schedule and a cold cache | 7 minutes, at 450 runnable threads | Two tests that build and run releases. We infer starvation. |
| 75992db5 | 13 minutes | Three. A data race in the new check of a connection's expiry is mended, and all three were of programs with the detector. |
| de6369a8, shortest jobs first | 11 minutes, with over 750 of 799 jobs done | One: a test founded its cluster at level 2, and then ran 1bac1a95 in it. |

## The runs from b908cb09 on

2027-01-09. Each ran only some steps, and all but the first ran beside other work.

| commit | steps | failures |
|---|---|---|
| b908cb09 | those that judge waits | None. |
| b908cb09 | simulations and planted bugs | Two. A seed found [bug 1540](bugs/1540-copies-of-look-ups-swamp-a-shard.md). The wallet's marks hid three planted bugs. |
| deb7af83 | most of the others | Nine of 546 jobs. Six followed from the changes, and are mended. We put three down to starvation, at a load of 200 to 480. |
| 301154c3 | those that judge waits | Two. A round of `restarts` took 11 s, and `jumbo-black-hole` had two payments over 2 s. Other tests shared their cores. |
| just after that | planted bugs, and quick tests | Other mends hid `inherited-end-is-pushed`. Its test now also bounds the bytes sent. |

To tell load from a regression, the two scenes then ran beside b908cb09, at a high priority. The worst rounds of `restarts` took 3.05 and 3.15 s, against 3.14 and 3.04.
The longest waits of `jumbo-black-hole` were 0.13 to 0.19 s in three runs, against 0.12 s in two.

The simulator had been running at level 1 only. It now also runs 160 seeds at the newest level. Of 1,700 fresh ones at level 2, [one failed](bugs/1304-two-clones-and-a-reboot-hold-up-the-map.md), by a fault of the simulator.

**The full run at df7faa8b** took 2,105 s on an idle machine, and one of 832 jobs failed. In the independent plan `spare,unseen`, no status began and ended within the six seconds for which replicas were dead,
so rule 15 was not exercised. Two earlier runs had had three and two. That step now asks for one itself. We did not check whether the status has also become slower.

**The full run with the fixes up to 1767** had 22 cores, beside other work. With one planted bug the wallet's test gave no verdict. And the race detector itself aborted once in `internal/ops/admin`, with `CHECK failed: tsan_rtl.cpp:282`. It reported no race, and a second run passed. The cause is [below](#the-race-detector-aborts).
The first panicked, and now reports the same error as a failure. The step `stalls` failed too, by [bug 2060](bugs/2060-thin-uplink-recovers-late.md).

**The full run at 18159168** took 2,384 s, and two jobs failed: `stalls` again, and a start that ignored SIGTERM ([2040](bugs/2040-opening-a-directory-ignores-sigterm.md)).

**The full run with the fixes up to 2220** took 2,537 s, with seed 82445412, and shared the machine for its first half. Three jobs failed:

- The wallet's tests under the race detector, by [bug 2061](bugs/2061-spare-look-queues-behind-a-mark.md), which is mended.
- One of the simulator's 480 seeds, by [bug 2062](bugs/2062-leads-return-to-a-lossy-site.md), which is open. Later trees draw other seeds, so their passing does not show that it has gone.
- The independent plan `spare,unseen`. As two sites returned from being cut off, 28 payments waited up to 2.2 s. Syncs took up to 344 ms then, and others took 40% of its cores. That was [bug 2400](bugs/2400-pings-pile-up-for-a-returning-site.md).

At da506578, one of the 480 seeds of that tree failed, by [a fault of the simulator](bugs/2063-simulated-operator-overlooks-a-lost-log.md). Its full run was stopped for the mend. With the mend's first form, 1,200 fresh seeds from 2063000000 passed.

**Two full runs at 4736fa4f,** both with seed 4119716004, took 2,476 and 2,386 s. Each failed three jobs, so the work was refused.

| job | runs | failure |
|---|---|---|
| `independent spare,unseen` | both | Payments missed two seconds, by bug 2400. The independent plans also had five cores, where their README asks for six. They now have eight, like the timed tests. |
| `race wallet` | first | `TestALookGoesBesideAMarkThatIsFailing` depended on the schedule (bug 2461). |
| `stalls` | first | `TestABurstEvictsNobody` took 3,006 ms, against 3,000. Mending bug 2420 saves 0.2 s. The link allows no less than about 2.35 s, so a pause of 0.4 s still fails it. It now shares its cores with no other cluster. |
| `TestAClusterIsRestoredFromS3AfterARotationOfItsAuthority` | second | The rotation waited in vain for the auditor, by bug 2440. |
| `planted` | second | The test of `dropped-probe` missed it. It had needed a probe to fall in one tick by chance. It now also makes that happen, and caught the bug with each of 500 seeds. |

**The full run at 8e14bf04** passed, in 2,659 s, with seed 328501172. It shared the machine for its first quarter of an hour, and came before the fixes of 2520 and 2540.
At b9f61d86 the simulator ran 3,300 fresh seeds from 2540000000, and 1,700 at level 2 from 2540100000. One failed, by [bug 2560](bugs/2560-noisy-hosts-build-a-backlog.md), which is open.
Three passing runs in a row have not been made, and the step `faults` is still off. The thin uplink's test has little slack: it takes 40 s of its 45.

## The race detector aborts

2027-01-09. **Cause.** It is a fault of Go 1.26's runtime, probably [issue 78156](https://github.com/golang/go/issues/78156). All timers of a `synctest` bubble share one state of the race detector, which only one thread may use.
The bubble's own goroutine runs most timers. But one that is already due is run by whichever goroutine sets it or looks at it, so two threads can use that state at once. No release is affected.

**Finding the triggers.** A scratch build of the runtime printed a stack whenever a goroutine ran such a timer. The tests of `internal/ops/admin` did so 266 times:

| where | times | change |
|---|---|---|
| `sleep.For` with no time to wait | 155 | It sets no timer. |
| A port's ticker for handshakes, overdue while the port was idle | 106 | An idle port gives the turn at once, and the ticker starts afresh with each queue. The first in a queue may wait up to one interval longer: 5 ms at an admin port. |
| A run of test payments that may begin at once | 5 | A goroutine sleeps for its turn. |

Now they do so no more. The same change was made to one wait in `dial`. The bubbles of 16 other packages then showed no such timer either. Those of `wallet`, `cli`, `independent` and `lab/ci` were not surveyed to the end, nor any tagged test outside `admin`. No test was changed for this.
Under the race detector `TestAWaitForNoTimeEndsAtOnce` crashed in 10 of 10 runs before the change, and `TestIdlePortsBeginHandshakesAtOnce` in 4 of 10. Both showed CI's very message. Each now passed 10 of 10.

**Options not taken.** Go 1.26.12 has the same `runtime/time.go`. In 1.27.5 each processor uses its own state, which is the real cure, but a new release of Go needs a full round of tests.
One thread for each bubble would hide the fault, and weaken the tests. Until Go is raised, code that is tested in a bubble should neither set nor look at a timer that is already due.

## Packing the cores

2027-01-10, from 1952eb96. **Problem.** A run took 35 to 44 minutes, and the aim is 25. The machine was shared, at a load of 60 to 270, so no whole run was made.
`.ci/run --list` now replays the recorded costs through the real scheduler, and we judged by that. **It is hopeful:** it gives the old schedule 1,974 s, where the best real run took 2,105 s.

| change, each on top of the last | live jobs end, s | all end, s |
|---|---|---|
| none | 1,530 | 1,974 |
| Sleepers count for what they use once they have started. A job may overtake a large one that it does not delay. Simulations wait for the builds. The independent plans have five cores. | 1,344 | 1,726 |
| A job that has just started no longer counts twice in the measured load. | 1,294 | 1,696 |
| Small jobs come right after the very long ones, so that most failures show early. | 1,278 | 1,703 |
| 360 quick tests are jobs of their own, as below. | 1,336 | 1,715 |

**That is 29 minutes, and misses the aim.** The jobs that share cores take about 41,000 core-seconds, which is 21 minutes of all 32. The quiet ones then need over six.
Twenty-five minutes needs about 7,000 core-seconds less, some of them from real clusters.

| tried for that | result |
|---|---|
| Live jobs may use 22 cores, and not 20. | 30 to 70 s in the replay. Not taken, since starved clusters have failed more runs than anything else. |
| Fewer threads for each node of a test | One attack took 9.2, 9.7 and 11.5 core-seconds with 32, 8 and 2, on three cores. Not taken. |
| Hot spots of the simulator | There are none. In 31 seeds no function took 4% by itself. `Replica.refresh` with its callees took 9%, allocation 13%, and the checks after each event 5%. |
| Fewer collections in simulated tests | `GOGC=400` saved 12% of some stories. Not taken, since four of those tests already need 6 to 24 GB. |
| The flips of the working state on 2 threads, and not 32 | 99 core-seconds in place of 122, for 36 flips. Not built: the test would have to be cut up by its subtests' names. |
| **A better search for the seeds that catch a planted bug** | Taken; see below. The recorded cost is not yet lowered for it. |

**Planted bugs.** Only seven of 780 need a build of their own, so the cost is the search. Any change to what nodes send makes `seeds.txt` stale, and a fresh search needs about 2,500 seeds of 3 s each.
A seed keeps its topology and its mix of faults, so the file now holds up to 20 seeds that have ever caught each bug. Seeds run one to a process, and stop as soon as enough have failed.
With stale seeds the 25 bugs took 4,030 core-seconds on the crowded machine, against an estimate of 7,000. The old search was not run beside it.

**Levels.** 400 of the 480 seeds now run at the newest level, and `waits` runs at both. At 1952eb96 and level 2, 800 seeds from 3700100000 passed.
So did 120 of `waits` from 3700000000, whose longest waits were 1,662 ms under `stutter`, 1,625 under `thin` and 1,618 under `starved`.

**For merges,** `.ci/run quick` chooses jobs by the imports of what has changed. A change to `protocol` touches nearly everything, so it also has a limit of time, and says what it left out.
`--failed` keeps the seed of the run that failed, since a repair changes the tree, and would otherwise draw another.

**The quick tests, a fourth time.** With an empty cache on the crowded machine, building, vetting and linking them took 630 core-seconds, and running them 970. We moved 360 tests of a second or so behind `long || tooling`.
The whole command then took 850 core-seconds, and 610 s on two cores that another run was using too. A crowded core does perhaps half as much, but **five minutes on two idle cores is not shown.**

**Three eased tests,** judged by a second reader:

| test | verdict |
|---|---|
| The independent plans | They have five cores again. [Bug 2400](bugs/2400-pings-pile-up-for-a-returning-site.md), for which they failed there, is mended. |
| `TestKilledWalletLosesNoCoinAndCountsNoneTwice` | Without the race detector, its lives go by the clock again. Three runs confirmed 226 to 302 payments, of the 100 needed. With the detector they still wait for answers: two runs of the old form on three crowded cores made only the one merge that it needs. |
| `TestABurstEvictsNobody` | It keeps its eight cores, which is laxer. On three crowded cores it took 2.6 and 3.9 s, against 3. It can return once the flow control gives it slack. |

**The first whole run with the new scheduler,** at dc7c0f44, took 2,031 s and 49,157 core-seconds, with other work beside it for most of that time. So 25 minutes is not reached. The jobs on quiet cores took the last 416 s.
Two jobs failed. A seed found [bug 3100](bugs/3100-a-cut-off-replica-excuses-a-faulty-leader.md), and an independent plan met [a fault of its own client](bugs/4100-the-checks-client-returns-to-a-cut-site.md).

## Sharing the machine with CI

2027-01-10. Work that was started from another shell did not yield to CI, even in the idle class, because the kernel shares its time by session ([5600](bugs/README.md)). At a load of 200 to 400, seven tests of real processes ran out of time.
Trimming Go's build cache by age also broke a build, since Go renews a file's time only once an hour. And the seeds that are remembered for planted bugs go stale with any change to the simulator's draws: their search had not ended after 28 minutes on that machine, and took 9,260 core-seconds later.
`TestShardsAreAddedThroughTheLossOfTwoSitesAndDrained` passed its two minutes in two runs of CI, each time beside other work. Run by itself, it took 42 s with the race detector and 25 without. We infer that it was starved, but once it was waiting for a range to move, and a hang is not excluded.

## A planted bug that slipped through

`client-takes-an-older-list` was missed twice running after the client's changes for many providers. Its test waited for two more calls of `Info`, and looked for the thief once. We infer that one round now makes both calls, so that it looked too soon.
It now keeps looking for two further rounds, and catches the bug. Nothing else in it changed.

## Costs that had gone stale

2027-01-10, at ba8cb13d. The logs of four partial runs add up to about 53,000 core-seconds, and to 61,000 if the planted bugs' seeds are stale. That alone is 28 minutes of 32 cores, so **no schedule reaches 25.**

In one of them the step `planted` counted for all 32 cores and used five, so no other simulation began for eleven minutes. Many jobs had also grown or were new since their costs were recorded, and so began late.
We replayed both schedules against the logged costs. No whole run was made, and the replay is hopeful.

| all jobs end after, s | seeds are fresh | seeds are stale |
|---|---|---|
| before | 2,189 | 2,417 |
| A simulation counts for at most half of the cores, by itself. | 2,087 | 2,445 |
| The costs are taken from the logs, by itself. They give no memory, so those figures are the old ones. | 1,984 | 2,294 |
| **Both** | 1,983 | 2,294 |
| Both, with a quarter in place of half. Not taken, since still more threads would share the few idle cores. | 1,956 | 2,292 |

So the cap gains only when the costs are wrong, which the search's always are. What stands in the way is the live jobs, which need 1,550 s of their 20 cores, and the 410 s of quiet ones after them.
The flips of the working state are 2,100 runs of about 2.3 s, which is 4,800 of their 5,500 core-seconds, so more processes would save little. The simulator still has no function that takes 3% by itself.

The three eased tests stand as [above](#packing-the-cores). `TestABurstEvictsNobody` still has its eight cores, and was not tried on fewer again.

## Five thousand seeds again

2027-01-10. The seeds from 7200000100 ran in CI's mix: 3,575 at level 3, 725 finalised amid their faults, and 700 at older levels. A seed costs about 4.5 core-seconds.
The first 2,025 ran at ba8cb13d, and the rest followed the day's commits. They confirmed 7,326,219 payments through 102,072 faults. None lost a payment or gave a wrong answer.

| seeds | failed | by |
|---|---|---|
| 3,925 before the mends | 2 | [7201](bugs/7201-a-slow-source-buys-itself-time.md) and [7203](bugs/7203-a-small-bound-holds-four-look-ups.md) |
| 1,075 with them | 0 | |
| 180 of the step `waits`, from 7200100000, before the mends | 1 | [7202](bugs/7202-a-new-leader-is-blamed-as-it-answers.md) |

At the rates before the mends, CI's 560 and 24 fresh seeds would fail about one tree in three. Each cause was met only once, so others of the kind surely remain.
