# 75. With scarce processors, a burst or a stall costs leaders, and a backlog lasts

Partly mended. 2027-01-05.

## How it showed

In the third outside trials, two clusters on three saturated cores each were draining a backlog when an audit began. The coordinator's lead went round about 20 times, and under 1,500 payments a second settled.
In the simulator, a late return with scarce processors left doubt for 55 to 109 s.

## Cause

A leader with little to spare that is stopped for 250 ms is late for a second or more. Its followers are stopped as often, but at other moments, so just then they look quick, and evict it.
Its successor starts with a backlog, on a processor that is no faster. The windows also took each stop for a queue of their own making, and shrank. So the leaders stood idle for a fifth of the time while payments waited.
A follower that has little to spare catches up, is then pushed more than it can apply, and falls behind again.

## Fix

A replica now keeps its *noise*, which is the longest of its recent stops, up to 300 ms. It takes two stops of 100 ms or more within ten seconds, and ends ten seconds after the last.
A follower allows its leader three times its own noise on top. It also reports its noise as a delay that all share, so the windows grow, and a shortfall has to be larger before anyone is blamed.
A fault at two sites gains nothing by this, since three sound followers have no noise.

These are 24 seeds of `--fault noisy --load 0.8`, with scarce processors and one coordinator, which is the hardest case.

| | runs with an election | runs with a wait over 2 s | longest wait |
|---|---|---|---|
| before | 14 | 14 | 21.4 s |
| with a noise that fades in 10 s | 4 | 8 | 7.3 s |
| **with a noise that is held** | 0 | 5 | 2.9 s |

With the allowance alone, two of six seeds still lost a leader, and waited 3 to 4 s. In the run that we traced after the fix, the busiest processor was in use for 88% of the time, and the stops leave it 90%.
So what is left is a want of capacity. `TestNoisyHostsWithScarceProcessorsSeldomCostALeader` and `TestAFollowerThatKeepsBeingStoppedAllowsItsLeaderMore` fail without the fix.
The planted bugs are `noise-excuses-no-leader` and `one-stall-is-noise`.

Before that, work on other bugs had helped. The four tests that showed it at f4573d5 now pass, and have lost their tag. These are single runs of `kestrel-lab sim --watch 5s`, all with scarce processors.

| arguments | result |
|---|---|
| `--fault burst --size 1 --load 0.7 --seed 4` | no election |
| `--fault burst --size 2 --load 0.8 --seed 2` | no election, and a backlog of 54 s |
| `--fault late-return --size 1 --load 0.7 --seed 2` | no eviction, doubt for 16.8 s where it had been 109 s, and a backlog of 94 s |
| `--fault noisy --load 0.8 --seed 2` | an election, and a wait of 14.7 s |

The case of the audit on real processes has not been run again.

## The follower's half

This half is mended. A follower that was nearly level got about half a second of entries twice, which put it back beyond what the leader pushes, every seven seconds. There were two causes.

- The leader began to push from the follower's last acknowledgement, which lags when the follower is busy. It now leaves out what the follower's heartbeat says that it has.
- The follower left its source because an old heartbeat showed no further entries there, and asked another peer for the answer that was already on its way. It now keeps a source that it is waiting for.

A second reader later found a third cause, which shows only if a chunk holds several entries. A paced pull was sized by the latest round trip, which its own answer lengthens, so pulls grew until the source seemed silent and
the same entries were asked of another. In 42 of 200 random forms the follower fell behind for ever. The size now goes by the shortest round trip (`TestAFollowerWithLittleToSpareCatchesUpByLargePulls`).

A follower also forgot, when the term changed, for how long its entries had been waiting. So a slow one could look fit in that very election (`TestASlowSuccessorIsPassedOver`).

`TestAFollowerWithLittleToSpareStaysLevel` now passes, as do `TestAFollowerWithATenthToSpareStaysLevel` and `TestAFollowerThatIsNearlyLevelAsksForNothingTwice`. Each change has a planted bug. In 16 runs with a tenth to a half to spare, the follower stayed within 9 entries of the leader. With only the first change, 4 of them did not.

## A late return

Two sites that return after two minutes must apply what they missed before they can make a majority with a third. With scarce processors that takes over 20 s.
In `--fault late-return --load 0.68 --seed 51100014`, at e4df687, payments stayed in doubt for 30.9 s after the return, which misses the 30 s. Two like it took 23.4 and 23.6 s.
At 0.8 we saw 31.5 s, and at 0.4 at most 24.0 s. No fix was tried. The ten seeds of `TestDoubtEndsInTimeAfterALateReturnWithScarceProcessors` gave 25.2 to 34.2 s, and two passed 30. Since anchors replaced the poll they give 16 to 19 s, and the test must pass.

The outside check also saw three sound sites take 12 s, when replicas restarted in a move and two sites were lost ([r86](../promises.md#every-run)). Its machine was very busy. We count that here, but have not shown that scarce processors were the cause.

## Overload on real processes

Two feedback loops made a cluster that was short of cores settle a third of what it could. Clients moved payments between starved validators, and verification let in more than the leaders could carry.
[Both are mended](../short-of-cores.md) for loads of up to about one and a half times the capacity. Twice the capacity has not been shown to keep 90%, and the simulated case under `noisy` is as it was.

## What a user would see, and what to do

On hosts whose processors are about four fifths full, frequent short stalls cause waits of up to three seconds, and a backlog clears slowly. After a late return, doubt can last just over 30 s. A leader is seldom changed. No answer is wrong.
Give the nodes more cores or add shards, and do not start an audit during a backlog.

## Tests

`TestNoisyHostsWithScarceProcessorsCostNoLeader` is expected to fail.

## Cost

While its followers are noisy, a leader that really is slow is allowed up to 0.9 s more, and so is replaced later or not at all. No message or format changes.

We tried twice to win that back, and kept neither. The first case below is 24 seeds of the hardest one above. In the second, every replica pauses once in six seconds, and the leading site then becomes 150 to 850 ms slower.

| noise excuses | hardest: runs with an election | longest wait | slower site: runs over 2 s, of 32 | longest wait |
|---|---|---|---|---|
| any lateness, as it does | 0 | 3.1 s | 1 | 4.4 s |
| only the leader's log, and not the round trip to it | 4 | 7.3 s | 0 | 1.8 s |
| only a leader that was itself stopped in the last two seconds | 6 | 6.0 s | 3 | 2.2 s |

Each brings back the evictions, which are the greater harm. Asking for three stops in ten seconds was not tried. It would only move the same cost to hosts that pause a little more often.

## Attack

A second reader had every replica pause for 110 to 280 ms once in six seconds, with cores to spare, and then made the leading site 150 to 850 ms slower. A payment waited over two seconds in 6 of 60 runs, and 2.4 s at most.
Before the noise was allowed for, none did, and the longest wait was 1.6 s. In a tenth of the runs waits of 1.4 to 1.6 s went on afterwards. With only two sites pausing, the waits were as before.

The reader also ran 200 forms of the follower's half, with a seventh to two thirds to spare, jitter, stalls of TCP and changes of leader. In 42 the follower never became level, mostly where a chunk held 40 ms of load, which the tests had not tried.
Its pulls were sized by a round trip that they lengthened themselves. They now go by the shortest round trip, and 3 of the 200 stay behind, by up to two seconds. All three have stalls of TCP.

## 2027-01-09: a second reading

The open test first fails at seed 75, by 75 ms. A stop of 250 ms at a load of 0.8 leaves 200 ms of work, which takes a second to clear, and the next stop may come after 350 ms.
So a payment can meet a queue at each of the leaders and followers that it passes in turn. That is no floor of every system, since one with fewer steps would meet fewer. No new cure was built.
