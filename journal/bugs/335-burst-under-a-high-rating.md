# 335. Under a rating that is far too high, a burst costs leaders

Mended, as far as 20 runs can show. 2027-01-08. No answer was wrong.

## How it showed

    kestrel-lab bench --local --shards 2 --coordinators 1 --validators 1 --site-mbit 36 --rate 3000 --duration 15s --then retail:20000:1s --then retail:3000:5s --rating 20000

The links carry about 7,500 payments a second. In three runs of three, two to five leaders were evicted, and payments waited 2.9 to 4.4 s.

We first blamed the windows that began open, [closed them](../after-the-election.md#windows-without-the-rating), and called the bug mended. It was not: `TestABurstEvictsNobody` then failed one CI run in four.

## Causes

We logged each window every 50 ms, with the followers' debts.

1. **Every burst caused a hand-over.** The leader delivered a third of its rating, and so fell short after 0.9 s. That added about 0.6 s to each wait, just as the burst ended.
2. **The windows kept the router full.** They aim at 50 ms of queue for the quickest flights, and measure it about 20 ms too low. The router holds 80 ms. Each overflow stalled TCP for 300 to 450 ms, which is about what evicts a leader.
   Even the least window is enough to fill that router.
3. **Padding had no bound once traffic paid for it,** so it could leave in the burst, 200 ms of the link at a time. We found that by reading, and did not time its fix by itself.

## Fix

- A leader that delivers more than usual may lose half a second more, while its backlog is under ten seconds of the usual load. Only a larger backlog, or any load from idle, lets a window grow by the rating or leave in a lump.
- Heartbeats show a queue on the leader's own link, which lost packets do not imitate. While they lately have, the windows aim at half the queue, and are not probed. While they do now, only the usual load starts.
- One write of padding is at most what traffic has just paid for, or what the link has been seen to take.

| form | bursts | evictions | longest waits, s |
|---|---|---|---|
| before, on a quiet machine | 48 | 14 | 2.3 to 4.0 |
| no hand-over alone, on a shared machine | 13 | 8 | 2.3 to 3.6 |
| and cautious windows, on the quiet one | 48 | 2 | 1.8 to 2.9 |
| and idle nodes that pad their links for the rating, which came meanwhile | 12 | 7 | 2.1 to 3.3 |
| and only the usual load into a queue | 12 | 10 | 1.8 to 3.0 |
| and no lump, and a longer memory of a queue | 12 | 5 | 1.8 to 2.7 |
| **and bounded padding, and fewer links padded** | 16 | **0** | **1.8 to 2.2** |

Eight or nine clusters ran side by side, and a row of 48 had three bursts in each. **The last row is not quite comparable:** it had the test's 15 s of calm and the others 4 to 6, so more padding was done before its burst.
The rule was then narrowed to loads above the usual one, since it hid thin leaders in the simulator. Four runs of that last form, on a very busy machine, took 2.3 to 2.5 s with no election.

Worse runs: when the host took several cores, the first form waited up to 28 s, and the third 3.5 s with seven evictions in 24 bursts. Five clusters of the third form whose processes stood still for up to 400 ms, for a cause that we did not find, waited 7 to 18 s.

## What failed

- Gentler windows for all paths failed the model with random loss. Without the heartbeats, a full link and a lossy one look alike.
- The first rule on heartbeats took a want of cores for a full link, and a step to 90,000 a second then crawled for four seconds. The leader now discounts twice the lateness of its own batches.
- Counting a flight's rate from the landing before it was a little safer, but left a tenth of a large link unused in the model.

## Cost

A leader whose link thinned under a small load is replaced about 0.75 s later when the peak comes, by calculation. One that was nearly idle is replaced as soon as before.
A load that lasts, and that the rating allows but the links do not, still costs one hand-over.

## Tests

`TestABurstEvictsNobody` is unchanged. `TestABurstWithinTheRatingCostsNoLeader`, `TestAFullLinkIsKeptBusyWithinWhatItsRouterHolds` and `TestOnlyAQueueOfTheLeadersOwnMakesItsLinkFull` are new. The bound on padding has no test of its own.

`TestALastingLoadThatOnlyTheRatingAllowsCostsNoLeader` shows the one hand-over, and is expected to fail. It needs a step from idle: from a steady load, five seconds of twice what the links carry cost none.
A leader that was idle cannot tell that all links are too small from its own having thinned, which `TestALeaderThatBecameThinWhileItWasQuietIsReplaced` makes it act on. Only a change of leader shows which it is.

## A second reading

That holds for a leader that only watches. One that kept testing its followers' links could tell, but would have to fill them while idle. In the test's run the hand-over costs no eviction. No promise forbids it, and no system keeps two seconds for long at twice what its links carry.
