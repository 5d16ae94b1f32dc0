# Windows in front of the logs

2027-01-05, at eee7e34 and after. Current. It adds to [overload](overload.md), whose rule still decides when payments are refused.

**Problem.** A burst made every leader late, late leaders were evicted, and each eviction made a backlog for the next. After one outage
888,000 payments took over two seconds. In the simulator 11 of 12 bursts failed, with 3 to 10 evictions each.

## The design, and where we left it

The design had a window for the log and for each shard, and a second rule, *shortfall*, because a window hides a thin leader: its log is on time
while payments wait in front of it. Shortfall sums the time lost against the rate that the group should carry, and is passed to the shards' leaders too.

We built the windows, and in place of shortfall we let **the usual load pass them**. A leader that cannot carry the usual load then really falls behind,
and the old rule for lateness replaces it. Shortfall is a queue on paper that is fed at the expected rate, and this is the same queue made real. It needs no
new field, and no rule for whom to blame. It also answers a case that the design had not met. With every node stopped for a tenth of the time, one of
seven leaders is stopped half of the time, and windows alone would make all payments wait for each. We chose this by reasoning, and did not build shortfall to compare.

## What else had to be paced

Each of these showed only once the one before was mended. All figures are from the simulator, at 0.4 of the capacity unless said.

| what went wrong | figure | cure |
|---|---|---|
| Validators sent a new leader their whole backlog at once, and its heartbeats waited behind that. | a burst: 6 evictions, 14 s | The outbox: 0 evictions, 2.7 s |
| Validators repeated, and then gave up, payments that were only queued. | | The leader tells the age of its oldest. |
| The least round trip crept up, since dips to a third of the rate did not drain the queue. | at 0.8: 42 to 108 ms in 5 s, then evictions | Dips to an eighth, for most of a round trip |
| A window left in one lump, and a flight behind it seemed to show room for two. | a queue of 536 ms | A window is spread over its round trip. |
| Batches were cut to 10 ms in a backlog, which cost processor time when it was shortest. | | The usual interval |
| The window had no room for the time between batches. | 70% of the capacity used | It has half an interval more. |
| A successor's retries carry hashes into the log, and all started at once. | a second eviction | They go through the queue, and count twice. |
| A new leader went a whole second ahead at once, failed, and left as much to the next. | scarce processors, `outage`: 36 evictions, 101 s | It goes ahead gradually: 4 evictions, 38 s |
| A shard's new leader got every unanswered order at once. | | Repeats are paced, oldest first. |

Two more came from outside the simulator.

- **A cold start.** On separate machines, a step from nothing to 170,000 a second took 6.7 s at first, because the validators' pace and the coordinator's
  window each waited for the other to grow, and the gate then refused payments. Doubling the least window and loosening the pace gave 2.8 s. Growing by 2.5 times a round
  trip until a path is found full gave 0.9 s. Before the windows it was under 0.7 s.
- **A flood of doomed payments** delayed honest ones, since the oldest start first. `TestDoomedPaymentsKeepNoValidOneInDoubt` caught that. Payments that want the same first coin as an
  earlier one in a backlog now queue later. A flood that shares some other coin, or spends coins that are gone, is held only by its provider's fair share.

## Wrong guesses

- That the least round trip could be remembered for long, with no dips. Two coordinators on one link then take each other's queue for the path, in turn. We saw this on paper.
- That half of the usual load should be expected beside any backlog. A starved shard that could carry 55% then kept its leader. It is halved only while a burst is arriving.
- That a rating should lapse as soon as there is a backlog. A wrong rating cost as many evictions as before, and a thin leader cost 6 s in place of 3.

## Runs

Fifteen 8-core machines held 800 million coins, on the `reference` network with 1,500-byte packets. Each figure is one run. No run had a wrong answer. Figures in bold miss the requirement.

| fault | payments a second | we require | earlier builds | 6cd69ac |
|---|---|---|---|---|
| `burst` | 100,000 | no eviction; p99 under 500 ms within 15 s | none, and longest wait 1.9 s (1cf17a7) | none; 2 s; longest wait 0.85 s |
| `noisy` | 170,000 | no election, and no wait over 2 s | none, and 0.98 s (1cf17a7) | none, and 1.2 s |
| `one-port` | 170,000 | no doubt of 10 s | 4.0 s (1cf17a7) | 2.5 s |
| `outage` | 100,000 | doubt ends in 30 s, and the backlog in 90 s | 3.7 s and 23 s, with no eviction (38d22ab) | 3.1 s and 22 s, with no eviction, and no relapse in the 326 s that we watched |
| `late-return` | 100,000 | the same | | **38.6 s** and 46 s, with no eviction, and no relapse in the 59 s that we watched |
| `two-sites` | 170,000 | no wait over 2 s | 1.7 (1cf17a7), 1.4 (8f3920b), 1.8 (281aced) and 1.4 s (b6c75dc) | |
| `cut-off` | 170,000 | the same | 1.6 (8f3920b) and 1.5 s (b6c75dc) | |
| `late` | 170,000 | the same | 1.8 s (b6c75dc) | |
| `thin` | 170,000 | the same | 1.6 s (281aced) | |

The run at 281aced has the records of only four of its five load generators. Three more runs are left out, because generators failed to start and the load was too light:
`late-return` at 20,000 a second (doubt 25.6 s), and `late`, `two-sites` and `cut-off` at 34,000 (1.0 to 1.2 s) and at 136,000 (1.4 to 1.7 s, with no audit).

In `late-return` almost nothing was confirmed for 24 s after the two sites came back, and most payments were told that a shard was stalled. The returning replicas have
to load their coins and fetch a minute of log. We did not find out why the oldest payments then took another 14 s.

## What is still missed

- **`late-return` misses 30 s,** and we made one run at full load where three were asked for. No fault of a site meets the aim of 1.2 s.
- **A step from idle to the peak is slower than without windows.** It [doubles the p99](../docs/performance.md#on-one-machine) of a one-minute benchmark.
- **Long overload is no quicker.** Elections went from 8 to 12 to none, and a third fewer payments waited over 2 s. But the longest wait is the same, and the median is nearly three times as long.
- **With little to spare, the simulator still has relapses.** With scarce links, the named faults cost no eviction. A burst twice as large, at 0.8 of the capacity, cost two. With scarce processors
  it is worse: at 0.8 a burst cost 14 evictions and 56 s, and at 0.68 `one-port` has cost up to 45 s. Of 40 runs with drawn sizes and loads that ended before their sweep was killed, six failed.
  The usual load passes the windows, so they cannot protect a leader whose processor barely carries it. Shortfall would not have that weakness, and should be built and compared.
- Three scenes fail; see item 7 of [the open defects](open-defects.md).
