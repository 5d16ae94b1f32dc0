# 500. An audit fills the link between two hosts, and payments wait over two seconds

Mended. 2027-01-08. No answer was wrong.

## How it showed

In [the first full-size run](../runs/full-size.md), a scheduled audit began at second 200. For its 70 s the p99 was 0.7 to 2.1 s, where it had been 0.35, and the longest wait 2.5 s.
Three faults fell into that time, but the worst seconds were between them.

## Cause

A host that runs checkers runs no validator, so its shards are read from another host. Earlier runs had a validator beside every shard. A validator kept four reads of 1.6 MB in flight for each shard,
up to 100 MiB a second. Those hosts then sent 1.9 Gbit/s, which is all that they could, on the link that also carried their logs and stamps. That this is what delayed payments is inferred from the times.

## Options

| | an audit of 40 million coins a shard, each read from another host |
|---|---|
| four reads in flight | about 7 s, by the rate limit; 800 million coins in six shards took 23 s |
| one read, and then a rest as long as it took (`b2e7af04`) | 28 s, and over 30 in two more runs |
| **one read, of at least 1 MiB** | 10 s; 800 million coins take 31 s |

The rest was meant to leave payments half of whatever is scarcest. But most of a read's time is wake-ups and the round trip, so it only made the audit slow. A slow audit is a danger too:
a replica drops its view after 16 million changes, and the audit starts again if the first coordinator changes leader.

In run 2 an audit at the peak took 30 s. After the step from idle, its worst second had a p99 of 438 ms, though hosts still sent up to 2 Gbit/s. So it was the queue that hurt, and not the rate.

A site that reads slowly is now relieved by the others, by the rule that mends [bug 435](435-audits-are-slow-beside-two-absent-sites.md). `TestASiteThatReadsSlowlyGetsOneReadAtATimeAndIsRelieved` shows both.
