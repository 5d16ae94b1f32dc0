# 63. At the peak, one fault costs up to 31 s

Partly mended. 2027-01-05. The worst of the wrong rules are mended, and two seconds are still missed in many runs.

## How it showed

    kestrel-lab bench --local --workload payday --rate 170000 --duration 30s --site-mbit 1224 --fault F --json

At f4573d5, 18 of 21 such runs passed two seconds. Often the step to the peak had closed the gate before the fault began.

## Cause and fix

| where | wrong rule | fix | test |
|---|---|---|---|
| window | A few lost packets held up every flight of 200 ms, so a path was found full, and then grew slowly. | That must be so twice in a row. | `TestLostPacketsAreNotTakenForAFullPath`: a wait over a second in 7 of 200 runs, against 42 |
| window | The usual load could not rise during a backlog, so a successor began with the smallest windows. | It rises to half of what is carried. All of it would hold every leader to the group's full speed, and evict sound ones. | `TestTheUsualLoadIsLearntDuringABacklog` |
| gate | The rising waits of a late leader, or of windows that were still opening, passed for an overload. | A wait is no overload below 0.8 s, or below 1.6 s for two seconds after a gap in the answers. | `TestGateRefusesNothingWhileALateLeaderIsReplaced`, `TestGateRefusesNothingWhileAGroupReachesItsSpeed`, and for the converse `TestGateFindsAnOverloadThatHasAGapEverySecond` |
| outbox | A validator held the oldest payments until all others had none. | The work that followed f4573d5 mended most of it; see below. | `TestMovedPaymentsDoNotWaitBehindALeadersYoungerOnes` |
| client | A small backlog was spread over five seconds. | The same. | `TestASmallBacklogIsNotSpreadOverFiveSeconds` |
| client | New payments went ahead of refused ones. | A refused payment takes the place of a new one, which waits until the budget has earned that place. | `TestRefusedPaymentsGoAheadOfNewOnes`: 1.6 s, against 3.4 |
| client | New payments went ahead again once one had waited a second, though all could still have been on time. | They go on waiting while the backlog settles and is under two seconds' work. | `TestALongBacklogOfRefusedPaymentsGoesAheadOfNewOnes`: 1.9 to 2.6 s in 200 runs, against 8.0 |
| client | A backlog that took new payments' places still sent a quarter more than was answered. So a fifth of all copies were refused by chance, some of them many times. | It sends a sixteenth more. | `TestRefusedPaymentsGoAheadOfNewOnes` took over its two seconds in 3 or more of 200 runs, and now takes at most 1.6 s |
| outbox | A validator that held the oldest payments was kept to its past rate. It compared them with the leader's oldest, which were the ones that it had just sent. | The leader tells the age from which it has enough waiting. | `TestAValidatorThatHoldsTheOldestPaymentsIsNotKeptToItsPastRate`: 1.65 s, against 2.2; `TestAFullQueueSaysFromWhatAgeItHasEnough` |
| leader | Its answers went by way of whichever follower had last relayed a request. A leader that was replaced for stuttering went on relaying stale requests for six seconds, and each drew the answers into its queue. | For a second they go by the former way too. | `TestStaleRequestsFromASlowFollowerDrawNoAnswersAway`: 0.2 s, against 1.7 |
| transport | A payment or an answer that was lost with a broken connection waited a second for the validator to repeat it, and over two if it was lost twice. | Those of the last 250 ms are sent again on the next connection. | `TestPaymentsThatAreLostWithALinkAreSentAgainAtOnce` |

Beyond that the client holds a new payment for a second at most, and then lets new ones pass for the rest of that episode. Otherwise a long backlog, or payments that are refused whatever the load, would make every payment late
(`TestOverloadIsNotFedByRetriesAndSparesLaterPayments`, `TestNewPaymentsWaitOnlyOnceForThoseThatAreAlwaysRefused`).

These attempts failed. Clearing a path's verdict after one quick flight left 31 of 200 runs late, and allowing for its jitter 29 and 36. Forgetting the gate's rises at a gap passed its first test,
but real steps still closed the gate in 7 of 12 runs, and an overload with a gap every second was never found. A harmless wait of a second made a slight overload wait longer than an older test allows.
Letting a validator with old payments send a quarter faster than it was answered gained nothing on real processes. Holding new payments for two seconds whatever the backlog sent them all at once into a lasting overload.

## Runs

These are all the runs that we made. All ran on a quiet 32-core machine, with real packets. Nothing else ran on it, but its host was shared. No payment was unanswered or wrongly answered.
The figures are the longest wait in seconds. A star marks a run in which payments were refused as overloaded. Brackets mark one in which the host held back about half a core or more, and up to five.

| fault | f4573d5 | bd76ea4, with all the fixes above | 0126945, before the gate's last fix | that, without parity | d9ea81e, with traces | bd76ea4, with a faster outbox that we did not keep |
|---|---|---|---|---|---|---|
| none | 24.8\*, 10.8\*, (26.5\*), 13.9\*, 10.5\* | 3.4\*, (1.2), (1.1) | (16.7\*), 2.2\* | | | 0.9 |
| `two-sites` | | 2.1\* | (3.0\*), 1.7\* | 2.2\* | (7.7\*) | 1.8\* |
| `wipe` | | (1.9) | 1.5\* | | | |
| `cut-off` | | (3.2\*) | 1.3 | | (2.03) | |
| `late` | | 2.4, 1.9 | (5.5\*), 2.05\*, 2.6 | 4.7\*, 2.5\* | (24.9\*), (24.2\*) | 2.9\*, 3.1\* |
| `thin` | | 4.9, 5.8\*, 2.5 | (4.7\*), 2.2\*, 5.5 | 3.6, 4.4\* | (27.3\*), (25.7\*), (6.5\*), (5.4\*) | 3.8\*, 4.3\*, 3.7 |
| `mute` | | (1.7) | 1.9 | | (2.6) | |
| `black-hole` | | 1.2 | 1.9\* | | (21.8\*) | 1.5 |
| `stutter` | | 1.99 | 4.5\*, 2.01 | 2.04\* | (23.0\*) | 2.2 |
| `slow-validator` | | 2.7\* | 2.3\* | | (3.8\*) | |

**So at bd76ea4, 7 of 12 runs with a fault still passed two seconds,** and the worst took 5.8 s. While the host took four or five cores, the machine could not carry the peak at all, and waits passed 20 s.

With no fault, f4573d5 closed its gate at the step in all five runs. Its three runs with the fewest refusals had medians of 182 to 251 ms, and took 71 to 74 µs of processor time and 756 to 770 bytes between sites for a payment.
The three of bd76ea4 had medians of 180 to 226 ms, and took 84 to 89 µs and 838 to 855 bytes. That includes all the other work between the two commits.

The last three rules of the client and the outbox were then run in the same way, with the two commits in turn. The host held back at most two thirds of a core.

| fault | bb55f52, before | 0439cb7, after |
|---|---|---|
| `thin` | 8.6\*, 6.4\*, 2.2 | 3.4\*, 3.8\*, 2.4\* |
| `late` | 4.4\*, 2.03, 1.6 | 2.8, 1.9, 2.6 |

A later series had more faults. In its third round, in brackets, the host held back 3.5 cores on average before, and 5.4 after. Two of those runs left payments unanswered.

| fault | bb55f52, before | 42a5e4e, after |
|---|---|---|
| `thin` | 16.1\*, 6.5\*, (5.0\*) | 2.4, 3.1, (**86,749 unanswered**\*) |
| `late` | 2.7\*, 2.9\*, (3.1\*) | 2.5, 2.2, (**20,455 unanswered**\*) |
| `two-sites` | 2.4\*, 2.7, (35.8\*) | 2.2, 2.4, (3.1\*) |
| `stutter` | 2.5, 2.7\*, (21.9\*) | 2.2, 2.4, (5.4\*) |
| `slow-validator` | 1.1, 1.3, (21.8\*) | 1.3, 1.5, (3.5\*) |
| `late`, on only 20 cores, which cannot carry the peak | (**197,318 unanswered**\*), 24.1\*, 23.6\* | (**44,224 unanswered**\*), 24.8\*, 23.5\* |

So on a quiet host the worst wait fell from 16.1 s to 3.8, but 13 of the 16 runs after the change still passed two seconds. The last row shows no difference between the commits when cores are short, which is [bug 75](75-scarce-processors.md). No answer was wrong in any run.

Three runs of each of these at e4df687, on a quiet host, took 2.3, 1.8 and 2.2 s for `wipe`, 1.9, 1.6 and 1.8 for `cut-off`, and 1.3, 1.5 and 1.6 for `mute`.

The rule on stale relays was found in the simulator. There `stutter --whole` had passed two seconds in all of 8 seeds, with 3.2 s at worst, and now takes 1.3 s at worst in 8.
**On real processes `stutter` still passes two seconds.** With that rule and the windows of [bug 119](119-burst-evicts-a-shards-leader.md), 317cd65 took 2.3, 2.5 and 2.4 s, in turn with e4df687, which took 2.4, 2.9 and 2.7.

Broken connections first showed in [bug 114](114-hung-connections-at-the-leading-site.md), where payments waited up to 3.4 s. That plan was not run again. With the relay of `internal/lab/stalls`, the leading site broke a connection at one write in fifty,
and then at one in twenty, for 20 s each at 300 payments a second. The longest waits were 1.16 and 1.93 s before the transport's rule, and 0.17 and 0.25 s after it, in one run of each.

With all of these rules, the peak was run again with the two commits in turn. The host held back about one core in the first run of each series at e4df687, and little otherwise. No payment was unanswered or wrongly answered.
The runs show no clear difference, and **16 of the 18 at 1648baa passed two seconds.** We did not trace the runs of 7.3 and 12.6 s.

| fault | e4df687 | 1648baa |
|---|---|---|
| `thin` | 4.5, 3.5, 3.7 | 3.1, 2.5, **7.3** |
| `thin`, a second series | **12.6**, 2.9, 3.1, 2.7, 2.6, 2.3, 3.0, 3.3, 2.9 | 2.5, 2.6, 4.1, 2.5, 2.7, 3.1, 3.0, 2.6, 3.3 |
| `late` | 2.9, 2.05, 2.9 | 2.06, 2.3, 1.998 |
| `two-sites` | 1.9995, 1.8, 2.2 | 2.4, 1.9, 2.1 |

The last series was at 9cbbce9, with three runs of each fault. The host held back a third of a core in the first round, and less in the others. No payment was unanswered or wrongly answered, and every audit balanced.
**Nine of the 24 runs passed two seconds.**

| fault | longest wait, s | fault | longest wait, s |
|---|---|---|---|
| `thin` | **3.3, 3.2, 4.2** | `black-hole` | 1.4, 1.99, 1.998 |
| `stutter` | **2.3, 2.9, 2.5** | `cut-off` | 1.7, 1.7, 1.6 |
| `late` | 1.6, **2.4, 3.3** | `mute` | 1.5, 1.4, 1.4 |
| `wipe` | **2.3**, 1.7, 1.5 | `slow-validator` | 1.1, 1.4, 1.1 |

**We found no collapse when processors are scarce.** "Unanswered" above means that the benchmark gave a payment up after 45 s, as it must if the load exceeds the capacity for long enough. In the simulator we offered 1.4 to 3 times the replicas' capacity
for 25 s, in four runs, and 1.9 and 3.7 times the validators' in two. In every five seconds of backlog at least 82% of the capacity settled, and no leader changed. Payments there do not expire, and no host stalls,
so that does not cover [the starved outage of bug 87](87-recovery-test-in-ci.md), in which expired payments brought look-ups.

## With one queue

2027-01-08. [One queue](../one-queue.md) replaced the outbox, the gate's rule and how the windows are sized, and has the later runs. A client now keeps 7.5 s of work in order,
so `TestABacklogOfOverTwoSecondsGoesAheadOfNewPayments` passes. On a quiet host the silent faults and `late` took 1.6 to 1.9 s, and `thin` 2.3 to 2.4. The list below is from before that.

## What is still open

At the peak on one machine, a fault often costs more than two seconds, and `thin` always did. No answer is wrong. Give a cluster more room than that: this one clears a backlog only a quarter faster than the load comes.

- Once refused payments are over two seconds' work, new ones go ahead of them, and they get about a fifth of the cluster. With a twentieth to spare, a burst of three seconds then makes them wait for about 15 s.
  `TestABacklogOfOverTwoSecondsGoesAheadOfNewPayments` shows that, and is expected to fail. Keeping to the oldest first would make nearly every payment late for as long as the backlog lasts. It would also hold up payments
  for sound coordinators behind those for a full one, which a client cannot tell apart.
  We tried it. That test then passes, but `TestOverloadIsNotFedByRetriesAndSparesLaterPayments` fails: after ten seconds of overload 89% of the later payments are late, where it allows 1%. Allowing six seconds' work failed it too, and only moves the limit.
- In the simulator with `--whole`, `thin` took 1.58 s on average in 28 seeds, both before and after the last three rules of the client and the outbox, and passed two seconds in 1 before and 2 after.
- A payment that is lost with a connection which hangs, or with two that break in turn, may still wait a second to be repeated. So may a question.

## Cost

A true overload is found later, when its waits reach 0.8 s. A path that is really full is found so 200 ms later. Under overload a new payment may wait up to two seconds in its client.
If only some payments are refused, whatever the load, more of those are late than before: 10,156 against 3,764 in one model. For a second after a request is first relayed, its sender is answered twice. A broken link repeats a quarter of a second of payments or answers, which its sender keeps in memory. **The protocol changes:** `Answers.Supplied` is an age, where it was a flag.

## Attack

A second reader went through the new rules of the window, the gate and the client, for a payment that could be held without end, or an overload that could never be found.
None was found. This was reading only: the peak was not run again.

Another reader took out each fix of the window and the gate in turn, and saw its test fail.

| what was taken out | what failed |
|---|---|
| a path must be found queued twice | `TestLostPacketsAreNotTakenForAFullPath`, with 42 of 200 runs late |
| the usual load rises in a backlog | `TestTheUsualLoadIsLearntDuringABacklog`: a successor expected 49 payments a second |
| the longer harmless wait after a gap | `TestGateRefusesNothingWhileALateLeaderIsReplaced`, with over 41,000 refusals at five of its timings |
| any harmless wait | that test, and `TestGateRefusesNothingWhileAGroupReachesItsSpeed`, with over 23,000 refusals at four of its timings |
| the rises are remembered across a gap, or the harmless wait after one is bounded | `TestGateFindsAnOverloadThatHasAGapEverySecond`: nothing was refused, and 900,000 payments waited |

That reader then ran 51 cases in the sender's model, before and after the client's last rule. Of 36 bursts, nine that had made hundreds or thousands of payments late now make four at most, and none is much worse.
In 15 cases only some payments were refused, by chance. The others then waited up to 1.74 s, where they had waited 1.1, and none of them was late. In three of those cases far more of the refused ones were late, which is stated under Cost.
The leader's new word to the validators was at first only read, and the peak was not run.

A third reader ran that word through a validator, in 400 random mixtures of bursts, ages and false words, among them negative ones and the largest number. Every payment was confirmed once, within 3.7 s. `TestNoWordOfALeaderStrandsAPayment` keeps 100 of them.
A leader that keeps claiming an age of an hour holds the validator to its past rate, and the same payments then took up to 26 s. Only a lying leader can say that, and it could as well answer nothing.

The rule on stale relays was run in 60 random forms, with one or two slow replicas of a coordinator or a shard, whose requests came up to 4.5 s late. From the third second on, a payment waited over a second in 38 of them without the rule. With it the longest wait was 225 ms.
For the transport's repeats, half of all payments and answers were delivered again, up to three times and a second late, in twelve simulated runs, six of them with a leader's crash. Every payment that was answered was confirmed, and the longest wait was 0.76 s.
A storm of real broken connections was not tried, and the transport's own code was only read. A repeated answer cannot end a later question, since "undecided" names its question. Payments that go by way of a follower are not repeated by the transport.

A tester then broke real connections at one write in twenty, for 20 s at the leading site and then at all five. No promise was broken, and no timed payment took over two seconds.

The last [outside check](../promises.md) had waits of up to 10.7 s at light loads, after power cuts with scrambled files and under overlapping faults (r113, r133 and r147). We list them here, but have not traced them.
