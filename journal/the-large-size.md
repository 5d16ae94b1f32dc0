# Making the large size fit

2027-01-10. Current. It amends [how many groups a site needs](sizing.md) and [audits of billions](audits-of-billions.md).

The large size is a million payments a second among 8 billion coins, on 20 hosts a site with eight cores and 32 GiB each.

## The layout

`init` stopped at shards of 16 GiB, which made 27 of them for 20 hosts. It then fell back to 56 of 8 GiB. It gathered all leaders at one site unless it was told the link's speed, and it placed shards away from validators.

| option | shards | why not |
|---|---|---|
| a shard, a validator and half a coordinator on every host | 20 | Checkers would share hosts with validators, and leaders of shards with those of coordinators. |
| **shards that fill their hosts, beside a validator** | **16 of 500 million coins** | |
| six large validators a site | 16 | A coordinator would have 30 callers and not 80, but an audit would cross the links between hosts, at a quarter of the speed. |

The other four hosts run ten coordinators and four checkers. Placement counts, for each of the 16 ways to lose at most two sites, the replicas on a host that would lead together. No two do, in this layout.
The numbers are calculated, from the costs of single nodes.

## Funding

`kestrel-lab fund` took up to 130 s for 267 million coins a host. One goroutine put each coin in a table at a random place, built the index, and then wrote the images with a sync for each MiB.
It now makes the ballast a range at a time on all cores, and writes each run of ranges straight to a blob, with one sync. 125 million coins, nearly all ballast, took 3.0 s on four cores, or 1.3 GB/s.
Owned coins still cost every host a hash each.
On 40 machines, shards of 400 million coins had taken 79 to 195 s, and those of 500 million then took 6 to 21 s.

## Loading and catching up

A load read one blob at a time, and all builders waited for the slowest at each. It now reads four at once, lets the builders drift apart, and drops each blob from the page cache.
On four crowded cores, 120 million coins took 4.6, 4.7 and 5.4 s before, and 4.8 and 2.6 s after, **so that gain is not shown.** Over half of the processor time is the first touch of fresh memory.
On 40 machines, shards of 500 million coins then started within 35 s, and returning ones had recovered after 21 to 36 s, under an overload. Shards of 400 million had taken 20 to over 45 s.

A shard's log of 512 MiB lasted about a minute at the peak. It now grows as large as the checkpoint, or to 8 GiB, since a coordinator's checkpoint is smaller than ten minutes of its log.
Our first rule for room was a quarter of the disk. The machines' disks call themselves 252 GB and have 11 free, so that was never true. No more than 4 GiB need now be free, and [as much again for each coordinator of the host](bugs/6831-long-logs-leave-no-room-for-a-volume.md).
That leaves those machines about five minutes of log beside 500 million coins. A replica that restarts reads the header of every record, which a long log makes slower; we have not timed that.

We left the pace alone. A replica already pulls from a follower, at 1.5 times the log's rate or whatever more forms no queue. At 400,000 a second, two sites' return after 20 s cost 1.05 s at most.
**No site has been away for ten minutes at the peak.** A simulated group shows only that it then needs no checkpoint.

## The status

A test payment has 300 inputs, and is drawn again until its id gives the right coordinator and shard. For 40 shards and 20 coordinators that is about 115,000 hashes of the whole payment, which we reckon at over 3 s.
The validator had two seconds in all, so all 800 had "no answer". Now about 32 are large, enough for each coordinator and shard, and the rest have one input. Making 320 takes 0.2 s.

On 40 machines the status was right, and took 1.5 to 2.9 s before that change, and 2.4 to 2.6 s after it with 10,000 providers in the map. **The aim of 2 s is missed** ([6600](bugs/6600-limits-of-the-large-size.md)).

## Audits

On 40 machines, 3.2 billion coins took 28 s when idle, or 140 ns for each coin that a site read. At the peak they could not have finished. Some payment is then always over 500 ms old, so reading was always slowed,
to a million coins a second, and a shard drops its view after about a minute.

| change | what it gains |
|---|---|
| A reader slows down only while it would still end within 30 s. | 160 million coins in a shard, beside late payments, take 30 s in the model, where the slow rate gives 80. |
| A replica on the reader's host gets four reads at once. While there are payments, it is read at half the speed, unless that is behind the schedule. | Not measured apart. The limits give 16 s for 8 billion coins when idle, and 30 s at the peak. |
| Replies are joined once and coded in place, and pieces keep their memory. | A replica's loop takes 18 ns a coin for 24, and 39 for 50 to 55 in large ranges. |
| A stretch that has left readers halfway waits up to three times as long for the next. | With replicas that stop for 1.5 s in every 2, the model takes 61 s for 75 to 79. Each move had thrown away what was read since the last report. |
| A shard of over 16 GiB keeps a sixteenth for its view and its queues. | By calculation, its view lasts 100 s of the peak, for 60. |

Two changes lost. Sorting a range into fewer pieces (9a9a4008) gained a seventh with 122,000 coins, and nothing with 490,000. Reading from afar only after five failures in a row gained nothing in the model.

Before the last two rows and the halving, an audit of 3 billion coins on 40 machines **took 129 s,** and balanced. The cluster was overloaded, with waits of 15 s, and two sites restarted, which left two to read everything.
That alone takes 42 s. We take the stalls for the rest, but did not show it. **The cost of an audit to the p99 has not been measured.**

## How long a range holds the loop

These are from `BenchmarkLargeRanges`, `BenchmarkView` and `BenchmarkMoveLargeRanges`, in ms, on cores whose other threads were busy. Each has one to three runs.

| coins in a range | 122,000 | 490,000 |
|---|---|---|
| checks and images | | 1.6 |
| an audit: the slowest 1% of steps; the longest | 1.6 to 2.2; 4.0 | 1.9 to 3.5; 7.6 |
| a move's source, which now copies a slice at a time | 1.2 to 1.7 | 0.7 to 1.1 |
| a move's destination, whose index keeps growing | **7 to 8** | **13 to 16** |

A source reads a range from its last position down. A record only ever moves down, so that needs no state in the table.

**A range's index is still rebuilt at once,** whenever the range has grown by an eighth. So is the return of 32 MiB to the system, which takes about 10 ms.
A second index could be built beside the first by a scan, as an image is. We left that, since a fault there gives a wrong answer, and these holds are rare and a small part of any wait.
`init` chooses 2^16 ranges for billions of coins, and the status warns from 750,000 in a range, which is then 49 billion.
