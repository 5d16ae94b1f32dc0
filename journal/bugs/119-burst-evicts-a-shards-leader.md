# 119. A burst on thin links evicts a shard's leader about once in ten

Mended. 2027-01-05.

## How it showed

`TestABurstEvictsNobody` failed in a whole run of CI, at 07984fe. It offers nearly seven times the load for a second, on links that carry two and a half times that load, and allows no eviction.
We first put it down to [bug 116](116-tall-burst-costs-leaders.md). But its script also fails without that bug, both before it was made and after it was mended.

| commit | bursts at once, and cores | runs | with an eviction | longest wait |
|---|---|---|---|---|
| bb55f52 | six on 32 | 18 | 2 | 2.7 s |
| 4c247ae | six on 32, in turn with the row above | 18 | 0 | 2.4 s |
| the same code | three on 16, beside other work | 15 | 3 | 2.9 s |

## Cause

We logged the windows and the followers' debts on real processes. The link carries about 1 MB of payments a second, and its router holds 80 ms of that, so about 150 kB in flight fill both.
While the windows looked for that limit they offered 300 to 730 kB. The router dropped the rest, and a log then waited 400 to 600 ms for its packets to be sent again. That is enough for an eviction. Two rules let them go so far.

- A flight still offered a larger window when it had queued for up to 100 ms. That is twice the queue at which the windows aim, and more than the router holds.
- An offer was a multiple of all that was in flight when the flight set out. After a loss, most of that had long crossed the link, and only waited for one packet. The next flight was quick, and so the second overflow was the larger.

## Fix

An offer is now a multiple of what the path has carried in one round trip, and only a flight that queued for under 50 ms makes one. A flight that is over 150 ms late withdraws all offers, and those that were behind it make none.
That alone starved paths that merely lose packets: `TestLostPacketsAreNotTakenForAFullPath` had 190 late runs of 200. So an offer now stands for 200 to 400 ms, and allows for the path's jitter.
A path that was found full is also probed again once it has gained half on its *least* rate since then. It used to creep all the way back after another path's stall had left it idle.

A leader is evicted at a debt of 800 ms. These are the largest debts that three followers of any group reached, in twelve bursts on real processes for each row, eight at a time on 32 cores.

| rule | least, median and largest debt, ms | late runs of 200 on lossy paths |
|---|---|---|
| the old one, in two series | 110, 300 and 560; 147, 310 and 1,089 | 7 |
| only the rate that was carried | 60, 105 and 599 | 54 |
| that, and a queue under 50 ms | 0, 58 and 220 | 190 |
| a queue under 50 ms, offers that stand, and their withdrawal | 33, 200 and 315 | 4 |
| **all of those, with the allowance for jitter** | 32, 68 and 143 | 14 |

Pacing the smallest window gained nothing there. Growing the window by each flight's own bytes, as TCP does, was no better in the two models.

## Tests

`TestABurstOverflowsAThinLinkTooLittleToCostALeader` models that link. Before the fix 85 of its 200 runs cost a leader, and now none does. `TestAFullPathThatHasSlowedIsProbedOnceItGainsRoom` holds the last rule.
The planted bug is `window-grows-beyond-a-routers-queue`.

The script of `TestABurstEvictsNobody` is unchanged. It was run 32 times at each commit, in turn, eight at a time on 32 cores.

| commit | runs with an eviction | longest wait |
|---|---|---|
| e4df687 | 1 | 2.0 to 2.5 s |
| 9c24c82 | 0 | 1.9 to 2.6 s |

That is too few evictions to prove much, and the debts above are the better evidence. On seven cores of a busy machine, a shorter form of the script had an eviction in 3 of 7 runs before the fix, and in none of 6 after it.

## Cost

Windows open more slowly on paths that jitter, lose packets or stall. In 600 random steps and bursts in the windows' model, the mean of the longest waits rose from 240 to 248 ms on clean paths, from 425 to 509 with jitter,
from 539 to 665 with stalls, and from 1,549 to 1,758 with losses. The link's longest queue fell by a quarter. A step from idle to 170,000 payments a second on real processes waited 1.0, 0.9 and 1.1 s, against 2.7, 1.0 and 1.0 before.

The scene of [bug 93](93-chain-of-evictions.md), in which every link is too small, has changed both ways. `TestLeadersThatFillTwoLinksInTurnScatter` has one seed, and we ran 35 others before the last rule above was added.
With one coordinator a payment waited over 4.5 s in 17, against 8 before, and with two in 1, against 4. The test itself then failed, and it has passed since that rule. So it passed partly by luck, as it had before. A later mend of bug 93 dealt with that.
In the bad runs with one coordinator, its leader hands over because a shard's votes are a second late while a follower's empty trials pass. It lands at a site to which a shard has just scattered, and is evicted there.
Having a late shard leave those trials unanswered did not help.

No message or format changes.

## Attack

A second reader made the 600 random runs above, before the last rule was added. With far harsher paths, of round trips up to 600 ms and 30% of flights held up, the mean of the longest waits rose from 1.8 to 2.6 s, and one run that had no wait took 9.4 s.

The reader ran the milder 600 again on the fix as it landed, which gave the figures under Cost. The worst single change was from 0.2 to 4.7 s, on a path with a fifth to spare that held up a tenth of its flights.
Both new tests fail with the old windows. The reader had too few cores to repeat the burst on real processes.

`TestNoStepAmidLossWaitsForItsWindows` shows that cost (K98), and is expected to fail.

Three cures were tried in that model, where 18 of 200 steps wait over a second, and the worst 1.7 s. None was kept: what ignores a lost packet's delay ignores a full router's too.

| rule | late steps of 200 | bursts of 200 that cost a leader |
|---|---|---|
| one very late flight no longer marks a path as full | 18 | 0 |
| that, and a lasting queue must be three times as long | 5 | 6 |
| each flight counts as having met the least recent queue | 0 | 200 |
