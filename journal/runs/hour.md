# An hour at the brief's full size

2027-01-08.

## The question

Does the peak last for an hour, with 800 million coins, scheduled audits and a backup? The last ten minutes' p99, CPU and memory should be within a tenth of the second ten's.
The backup should stay under 5 s behind, and the p99 under 400 ms. One machine cannot say, since five copies of those coins take 156 GB of memory.

Disks decide the smallest cluster, since a machine has 24 GB free. Two shards take 14 GB, and more while a backup borrows their files. A coordinator seals up to 11 GB of outcomes in the hour, and merges them.
So a site needs five machines, and one for its providers. The store takes 54 GB of log and up to 77 GB of checkpoints, which needs six more, and one for the backup.

Afterwards the same machines repeat [the faults at full size](full-size.md), to ask whether the day's changes to elections keep two seconds there.

**It lasts.** All 612 million payments were confirmed, with a p99 of 360 ms and a longest wait of 1.58 s. No answer was wrong, and all nine audits balanced.
**The backup missed its 5 s** while it copied its base.

## Method

This is one run, at `04dc3138`, of `payday` at 170,000 a second from idle, on the `reference` network with 1,500-byte packets. Each site had three machines of six cores, each with two shards and a validator or
the checkers, and two of three cores, each with a coordinator. They were Zen 5 with IFMA, and shared their hosts. Their traffic went through tunnels on their own cores.

The backup began with the load, at site b and with its default settings. Its store was SeaweedFS. Audits kept their usual schedule.

## Results

| minutes | 0-10 | **10-20** | 20-30 | 30-40 | 40-50 | **50-60** |
|---|---|---|---|---|---|---|
| the median second's p99, ms | 307 | 320 | 315 | 322 | 310 | 317 |
| the worst second's p99, ms | 1,504 | 602 | 909 | 838 | 566 | 672 |
| µs of validators, coordinators and shards | 57.7 | 62.0 | 55.4 | 56.9 | 53.9 | 56.0 |
| µs of checkers | 6.8 | 7.3 | 6.9 | 7.0 | 6.4 | 6.5 |
| memory of all shards, GB | 154.9 | 156.1 | 155.6 | 156.0 | 155.9 | 156.1 |
| memory of those other roles, GB | 6.9 | 7.6 | 7.6 | 7.6 | 7.6 | 7.7 |
| elections | 2 | 2 | 0 | 14 | 0 | 0 |
| the backup's lag: median; most, s | 2.7; **29** | 2.3; **5.6** | 2.3; 3.3 | 2.2; 3.3 | 2.2; 3.4 | 2.1; 3.4 |
| cores taken by the hosts | 6.9 | 7.9 | 5.4 | 6.6 | 5.2 | 6.7 |

The second ten minutes held the end of the base and its audit, which flatters the comparison. Against the third ten, the last are within 2% in the median second's p99, the three roles' CPU, and memory.

- **The base crowded the logs off the backup's link,** twice. That is [bug 660](../bugs/660-a-base-crowds-out-the-logs.md).
- **The store grew to 156 GB,** where we first expected 80. The log took 26 MB a second, which is 2.3 TB a day, and the manual said 1.3. The base took about 61 GB, and 16.5 minutes.
- **`backup verify` took 21.5 minutes** on another machine, for the base and the first 22 minutes of log, and they replayed and balanced. The rest of the log was not verified.
- **An audit under load took 42 s** and 14 more cores, beside the usual 20, and added 34 ms to the p99. One started again at a hand-over, as in [bug 502](../bugs/502-the-least-hardware-collapses.md).
- A shard's files levelled off at 6.3 GB. A coordinator's grew by about 5 GB in the hour, and were at 7.6 GB a minute after its end.
