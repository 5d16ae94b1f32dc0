# The rare bad second

## The problem

No second's p99 may pass 600 ms. In the first long run on separate machines, 898 seconds of 900 were under 300 ms and
two were at 723 and 1,037. No leader changed and nothing was logged.

## Finding it

We had four guesses: a machine pausing, a slow fsync at a leader, a long step of a leader's loop, or one connection
within a site backing off after losses. So we watched for all four at once, on twenty 8-core machines at 170,000 a second.
A build for the purpose logged any step or write over 80 ms and any vote over 300. On each machine one script noted when
it was woken 60 ms late, and another listed the connections that had timed out, five times a second.

The first 200 s had no bad second. The next 420 s had one, with a p99 of 1,267 ms and a longest wait of 1,447.

All four guesses were wrong. No machine paused, and no step or write was slow. Instead, for 1.3 s, dozens of connections timed
out again and again, and every one had the same machine at one end. It led a coordinator and a shard. Payments went on
arriving there at nearly the usual rate, so it could receive. What it sent, to every site and within its own, acknowledgements
included, came out hundreds of ms late. Its own kernel counted no drops. The fault lies beneath our sockets, in that virtual
machine's tunnel or its host, and we could not see which. It is one event, so the earlier ones may have had other causes.

## Options

| design | result |
|---|---|
| resend a lost packet after 40 ms, not 200 | built, and in use during that event. The packets were late, not lost. |
| fewer, larger machines: leaders on four, not ten | in use too. It should make such events rarer, and each then touches more payments. |
| replace a leader whose frames are late | not built. A [failover](failover.md) costs 1.1 to 1.3 s at the 99th percentile, as much as waiting did. |
| [spread the leaders](leaders.md) | not run for long enough to tell. Each machine sends less, but five times as many lead. |

## What limits it

Most payments need any one shard's leader. When that machine is mute for a second, far more than 1% of that second's
payments wait, and no election over these distances is quick enough to help. Only a protocol without leaders would
hide it, and we will not write our own consensus. So the 600 ms holds exactly as often as the leading machines keep their
network. [Performance](../docs/performance.md) says how often that was. No payment waited 2 s in any such event.
