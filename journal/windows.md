# Keeping queues out of the logs

2027-01-05, from eee7e34 on. Replaced by [one queue](one-queue.md), apart from the usual load and shortfall. Its later part amends the earlier one. Each part's heading says what it replaces.

## Windows in front of the logs

2027-01-05, at eee7e34 and after. Partly replaced by [even windows](#windows-that-fill-a-path-evenly), on a window's size and on what was still missed. It adds to [overload](overload.md), whose rule still decides when payments are refused.

**Problem.** A burst made every leader late, late leaders were evicted, and each eviction made a backlog for the next. After one outage
888,000 payments took over two seconds. In the simulator 11 of 12 bursts failed, with 3 to 10 evictions each.

### The design, and where we left it

The design had a window for the log and for each shard, and a second rule, *shortfall*, because a window hides a thin leader: its log is on time
while payments wait in front of it. Shortfall sums the time lost against the rate that the group should carry, and is passed to the shards' leaders too.

We built the windows, and in place of shortfall we let **the usual load pass them**. A leader that cannot carry the usual load then really falls behind,
and the old rule for lateness replaces it. Shortfall is a queue on paper that is fed at the expected rate, and this is the same queue made real. It needs no
new field, and no rule for whom to blame. It also answers a case that the design had not met. With every node stopped for a tenth of the time, one of
seven leaders is stopped half of the time, and windows alone would make all payments wait for each. We chose this by reasoning, and did not build shortfall to compare.

### What else had to be paced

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

### Wrong guesses

- That the least round trip could be remembered for long, with no dips. Two coordinators on one link then take each other's queue for the path, in turn. We saw this on paper.
- That half of the usual load should be expected beside any backlog. A starved shard that could carry 55% then kept its leader. It is halved only while a burst is arriving.
- That a rating should lapse as soon as there is a backlog. A wrong rating cost as many evictions as before, and a thin leader cost 6 s in place of 3.

### Runs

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

### What was still missed

- **`late-return` misses 30 s,** and we made one run at full load where three were asked for. No fault of a site meets the aim of 1.2 s.
- **A step from idle to the peak is slower than without windows.** At e84aafc the p99 of a one-minute benchmark was 349, 334 and 349 ms, against 248, 164 and 166 at b6a3db1. It [still sets that p99](runs/up-to-bccdaaf2.md#on-one-machine).
- **Long overload is no quicker.** Elections went from 8 to 12 to none, and a third fewer payments waited over 2 s. But the longest wait is the same, and the median is nearly three times as long.
- **With little to spare, the simulator still has relapses.** With scarce links, the named faults cost no eviction. A burst twice as large, at 0.8 of the capacity, cost two. With scarce processors
  it is worse: at 0.8 a burst cost 14 evictions and 56 s, and at 0.68 `one-port` has cost up to 45 s. Of 40 runs with drawn sizes and loads that ended before their sweep was killed, six failed.
  The usual load passes the windows, so they cannot protect a leader whose processor barely carries it. Shortfall would not have that weakness, and should be built and compared.
- Three scenes failed, until [a leader could be asked to make way](who-leads.md#when-a-leader-makes-way).

## Windows that fill a path evenly

2027-01-05, from f4573d5 to 3b7487e. Current. It replaces how [the first windows](#windows-in-front-of-the-logs) were sized, and how a client ordered its backlog.

**Problem.** At f4573d5, 31 of 200 simulated bursts and outages failed, most of them with scarce processors. At 0.8 of the capacity a burst cost up to
14 evictions, and its backlog never went. We printed each window ten times a second, and found five separate causes. Each hid the next.

All figures are from `kestrel-lab sim --fault burst --size 1 --load 0.8`, where the load is 1,000 payments a second and the capacity 1,250.
The burst ends at about 9 s, so a backlog that is gone at 33 s was drained at the full capacity.

| cause | how it showed | cure |
|---|---|---|
| A window was sized by the best fifth of a second. Answers come in lumps, so that overstated the rate. | rates of 2,000 on a path that carried 1,150; queues of 500 ms | the mean rate, and batches of even size |
| A burst made a leader late merely by arriving. Its heartbeats waited in one line with the new payments. | evicted in the burst's first second, with its log on time | New payments have a line of their own, and a third of a busy node's time. |
| Each provider sent ten probes a second to every validator, however long payments took. | 250 copies a second beside 1,000 payments | Probes are at least half of the mean wait apart. |
| Lost packets and gaps between batches passed for a queue. | 900 a second, with the processor at 76% | The window allows for jitter, and aims at the queue that even the quickest flights meet. |
| A batch of 40 ms takes most of 40 ms at each of three steps, and that passed for a queue too. | 1,050 a second; the backlog gone at 62 s or never | Batches of 20 ms while payments are held: gone at 34 to 36 s. |

A sixth showed after outages. The usual load had decayed while nothing settled, and the successor inherited 60 payments a second for 1,000. It now inherits the recent peak.

Afterwards 8 of the same 200 runs failed, at 18d072b. *Jitter* is how much longer the mean flight takes than the quickest of the same moment. A *dip* is the 300 ms in which a
full path is sent less, to measure its round trip without a queue.

### What should the usual load be allowed?

The usual load passes the windows, so that a thin leader falls behind and is seen. But then a window cannot take back a queue that it has caused.

| beside a backlog | result |
|---|---|
| All of it passes. | A queue of 300 ms drained in 5 s, and leaders were evicted meanwhile. |
| Three quarters or two thirds pass, and none in a dip. | No evictions. But under `noisy` a backlog fed itself, at 800 a second. |
| **All passes, but what a window has allowed beyond it is taken off what passes later, up to 300 ms of it.** | No evictions, and no special case for bursts or dips. |

### The client's backlog

On separate machines, the payments that had been in doubt before an outage were answered last, 10 s after the shards had returned. A backlog was in the order in
which back-offs ended, and every refusal had shuffled that. It is now in order of age, which deleted the queue for retries that were refused twice.
There is still one backlog for each reason. So while one shard is away for minutes, payments that met a brief stall of another wait behind those of the first.

### A validator that stayed behind

On separate machines, losing two sites in the middle of a move cost 6.3 s once, though every leader was back in 0.7 s. One validator took its queue for an overload,
and refused payments for three seconds. While a leader has enough waiting, each validator sends only as fast as it is answered, so one that had fallen behind the others stayed behind.
That brake no longer holds back payments that are older than the leader's oldest. The figures taken at c7a9cb3 are from before this change.

### What gained nothing

The first three are mean longest waits over 20 simulated failovers with real clients, against 1,228 ms.

- **Starting nothing until the inherited batches have their votes:** 1,260 ms. The prototype gained 100 ms by that, before there were windows to start the oldest first.
- **Keeping a new leader's rate until its first flight has landed:** 1,211 ms.
- **Counting a retry as one and a half payments,** and not two: 1,185 ms, which is within the scatter.
- A queue of 65 or 75 ms in place of 50 filled no more of a processor, and cost evictions on scarce links.
- Learning the usual load during a backlog changed no result, so no test could pin it.

### Overload on real processes

Eight seconds at four times the usual load, with patient clients, three runs of each commit in turn on a quiet machine. With scarce links that is 1.5 times the capacity
(`--site-mbit 50 --rate 4000`). With scarce cores, the whole cluster and its generator share four (`--rate 16000`).

| | b6a3db1 | 9121fa7 |
|---|---|---|
| scarce links: longest wait | 16.2, 13.7, 10.1 s | 8.6, 8.2, 8.6 s |
| median; elections | 1.2, 1.8, 1.4 s; 18, 20, 8 | 0.8, 0.9, 0.8 s; none |
| scarce cores: longest wait | 10.0, 5.2, 5.0 s | **14.6, 14.4, 12.1 s** |
| confirmed a second, of the overload's payments | 42,000 to 51,000 | **29,000 to 38,000** |
| two cores at 3,000 a second: elections; longest wait | none; 0.3 s | none; 0.3 s |

On a busy machine with scarce links, b6a3db1 took 5.9, 3.3 and 10.7 s, and we took 8.3 to 8.8. Its evictions happen to spread the leaders over more links, which sometimes helps.
With scarce cores we are slower for two reasons. A payment costs more than it did. And the wait for a core looks like a queue, so the windows yield to the other processes:
in one run with the windows switched off, about 29,000 payments a second were confirmed in place of 20,000.

### A delay that is not ours

Deeper overload showed that the loss was far larger than that. With four cores that carried about 35,000 payments a second and were offered 64,000, we confirmed 12,000 to 16,000, with cores idle.
A flight then takes 200 ms longer however little is sent. The windows took that for their own queue, and shrank for as long as it lasted. Each row below is
six runs, of which eight ran side by side on a quiet machine. Rows of one table ran together. The first run of the second table is left out, since the host took a fifth of its time.

| | confirmed a second, thousands | longest wait, s |
|---|---|---|
| b6a3db1 | 28 to 37 | 9 to 19 |
| 44ce921 | 12 to 16 | 24 to 33 |
| with a queue of 120 ms, or more allowance for jitter, or batches of 40 ms | 13 to 23 | 20 to 28 |
| with no windows | 28 to 36 | 9 to 15 |

| | confirmed a second, thousands | longest wait, s |
|---|---|---|
| b6a3db1, twice | 34 to 45 | 6 to 19, mean 13.1 |
| no windows | 32 to 41 | 7 to 18, mean 10.8 |
| paths may take longer by four times the growth of the followers' round trips | 30 to 38 | 10 to 16, mean 13.1 |
| by eight times (16794fb) | 32 to 41 | 8 to 17, mean 11.9 |
| much the same, but clients still move payments between full validators | 19 to 31 | 13 to 20 |

A path's own round trips cannot tell the two kinds of delay apart. In a model we tried to learn a longer path whenever a cut had cost throughput. Every form of that built queues of a second on a full link.
So we use a measurement that our queue is not in: the round trips between the followers. Allowing a path twice that time, as followers allow a leader, recovered only half of the loss, because a flight waits for a core
many more times than a heartbeat does. The weight of eight is fitted to these runs. The first few milliseconds are noise, which cost 2 of 24 simulated bursts an eviction, so we leave them out.

A review then showed that two sites with longer links opened the windows too, and a burst then replaced sound leaders. So a delay now counts only if every link between followers has it, against that
link's own least of the last two to four seconds, and the log's path is allowed it only once. That gave back part of the gain: 20,000 to 37,000 a second and waits of 10 to 19 s (mean 14.6), against 37,000 to 41,000 and
5 to 17 s (mean 12.8) at b6a3db1, in ten runs each. A burst on a scarce link, within four seconds of all links becoming longer, can still cost a shard its leader.

With the clients mended, 3 of 48 simulated bursts at 0.8 of the capacity never drained. Payments that waited for a coordinator's processor were not reported as a backlog, so validators sent them again, into the same line.
They are reported now, and the three drain in 22 to 41 s, where they took 24 to 67 s at 44ce921.

The client had two faults of its own. It moved a quarter of its payments from one full validator to another, and each was verified twice. It now moves none from a validator that still answers while most validators lag.
And its backlog went at half the intended speed, because what a lump of answers earned was cut to one tick's worth. A small backlog also took five seconds, like a large one. It may now go at twice the rate of new payments.

Smoothing each link's growth, or holding its peak, confirmed 28,000 a second in place of 26,000, which is within the scatter.

### Where that leaves overload

These are six runs of each at c8a7002 and b6a3db1, eight side by side on one machine, each on four cores. The command was
`kestrel-lab bench --local --relay --rate R --duration 4s --then retail:OVER:8s --then retail:R:12s --patience 120s`, so the clients were patient.
With scarce links R was 4,000, with `--site-mbit 50`. With scarce cores it was 16,000. No payment went unanswered.

| what is scarce, and the overload | longest wait at b6a3db1, s | now | confirmed a second at b6a3db1, thousands | now | elections at b6a3db1 | now |
|---|---|---|---|---|---|---|
| links, 17,000 (1.7 times the capacity) | 5 to 21, mean 13.3 | 11 to 14, mean 12.2 | 3.5 to 15.2 | 8.9 to 9.9 | 4 to 24 | none |
| links, 42,000 (4 times) | 26 to 49, mean 38.8 | 29 to 34, mean 32.5 | 1.1 to 2.6 | 6.5 to 9.8 | 22 to 58 | 0 to 2 |
| cores, 60,000 (1.6 times) | 9 to 24, mean 14.6 | **15 to 26, mean 18.7** | 26 to 39 | **13 to 30** | 0 to 2 | 0 to 1 |
| cores, 150,000 (4 times) | 35 to 41, mean 38.7 | **35 to 56, mean 46.9** | 26 to 34 | **12 to 30** | 0 to 4 | 0 to 6 |

**With scarce cores we are still worse than b6a3db1.** Without windows we were not, so the rest of the loss is theirs. The generator and the relay share the same four cores, so a real cluster would probably have less of the delay.

### Dips that empty the queue

With two coordinators on one link, a dip ended before the queue had gone. The least round trip crept from 42 ms to 73 or 83, and a burst at 0.8 of the capacity sometimes cost an eviction.
A dip now steers twice as fast. The least round trip stayed at 48 to 69 ms in eight such bursts, and 48 fresh bursts at 0.8 had no election. Sending nothing until the queue had gone kept it at 45 ms.
But that seemed to pass for a shortfall, and caused three elections in one of two runs. Leaving dips out of the shortfall made a thin leader's replacement too slow.

### Noisy hosts with little to spare

With scarce processors at 0.8 of the capacity, `noisy` failed in 9 of 11 simulated runs, and in 6 of the same 11 at 44ce921. The stops take a tenth of each processor, so the true load is 0.89.
Holding the usual load steady, more allowance for jitter, and leaving out the shared delay each mended nothing. Without the report of a crowded processor 6 failed, so that may have made it worse.

### Wrong guesses

- That the windows were too loose. They were too loose and too tight by turns, and tightening them alone made the backlog grow for ever.
- That validators' repeats were wasting the leader's processor. We counted them, and there were none.
- That a path whose queue is deep can be told from a long one. Its least round trip creeps up with the queue, and only a dip shows the difference.

### Still weak

- A load that creeps past the capacity is all usual, and so enters the logs. The queue takes about 40 s to go, and leaders may be evicted meanwhile.
- A step from idle to 170,000 a second still costs its first second: waits of 0.4 to 0.5 s, against 0.2 to 0.3 s without windows. With real TCP they reach 0.6 to 1.9 s, and 13 s once on a starved host.
