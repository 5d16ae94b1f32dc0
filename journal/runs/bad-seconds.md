# The rare bad second

2027-01-04, from 8b27bd1 to 67a24d5. A record of runs. Its rule for a machine that limps was replaced by [judging a leader by its progress](../earlier-leader-rules.md#judging-a-leader-by-its-progress).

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
| replace a leader whose frames are late | not built. A [failover](../earlier-leader-rules.md#fitting-the-loss-of-two-sites-into-two-seconds) costs 1.1 to 1.3 s at the 99th percentile, as much as waiting did. |
| [spread the leaders](../earlier-leader-rules.md#leaders-gathered-at-one-site-or-spread-over-five) | not run for long enough to tell. Each machine sends less, but five times as many lead. |

## What limits it

Most payments need any one shard's leader. When that machine is mute for a second, far more than 1% of that second's
payments wait, and no election over these distances is quick enough to help. Only a protocol without leaders would
hide it, and we will not write our own consensus. So the 600 ms holds exactly as often as the leading machines keep their
network. [The record of runs](first-version-runs.md) says how often that was. No payment waited 2 s in any event of this kind.

## A machine that limps

A later event was of another kind. In one of three 15-minute runs on separate machines at 100,000 a second, a virtual machine
that led a coordinator and two shards was slow for 22 s. Its host was taking its processors: 12% steal over the run. Each
second's p50 rose from 140 ms to 300 or 400 for 14 s, and then to 1.5 s for 3 s. 95,000 payments took over 2 s, the longest 6.4.
A sleeping script there was never woken more than 116 ms late, the pulses kept flowing, and the disk never lagged 600 ms.
So nothing unseated it, though four healthy replicas stood by.

We made two such faults on one machine, at 100,000 a second, on the leading site's replicas: stopping them for 40 ms in every
45, and pinning all four to one core with two busy loops. A build for the purpose logged what each replica could see of itself.
These are one shard's and one coordinator's figures, second by second, once the fault had set in:

| signal | limping leader | its follower | chosen? |
|---|---|---|---|
| how late a tick is | 0 to 274 ms, mostly over 10 | mostly under 3 ms, at worst 37 | no. A busy leader's ticks are late too, and a limping one is never idle. |
| part of the time spent applying | 34 to 77% | up to 15% | as the floor only. A replica that is catching up is busy too. |
| time to apply a byte | 49 to 167 ns | 3 to 25 ns | yes. A healthy leader's was within a factor of 1.6 of its follower's, at 170,000 a second. |

Each pulse now says what a KiB has lately cost to apply. A tick is slow if applying took over a fifth of the time, and three
willing peers do it over three times as fast. After eight more slow ticks than others, a leader names the best-ranked of those
peers its heir. Leader or not, the replica is then reluctant until 30 s after it last limped, and the usual 10 s come on top
before its rank counts again. Reluctant peers are not compared with. So even if leading itself made a replica limp, a group would
hand over for that only twice in 30 s.

One run each, of 14 s with the fault on for 8. Nothing else ran on the machine.

| fault | | p50 of the fault's last 4 s, ms | over 2 s | longest, ms | handed over for a limp, after |
|---|---|---|---|---|---|
| stopped 40 ms in 45 | before | 158 to 182 | 230,737 | 7,285 | |
| | after | 168 to 174 | 4,303 | 2,109 | 1.4 to 2.1 s; one group held an election first |
| one core, two busy loops | before | 506 to 685 | 327,737 | 7,403 | |
| | after | 148 to 155 | 22,649 | 2,453 | 1.0 to 1.3 s; one group only after 2.5 s, for its disk |
| one core, one busy loop | before | 477 to 762 | 29,451 | 5,260 | |
| | after | 168 to 171 | 0 | 1,212 | 1.1 to 2.0 s; one group moved again 10 s later, by rank |
| stopped 15 ms in 20 | before | 210 to 227 | 0 | 442 | |
| | after | 219 to 237 | 0 | 1,035 | 1.5 and 1.7 s; two groups stayed |

The old rules did unseat some leaders under the harder faults, but late. The logging build, which had only those rules, had 317,159
payments over 2 s under the first fault and only 4,479 under the second, so single runs vary widely. The last pair is the price:
a limp near the threshold is cheaper to bear than to cure, and the cure is partial.

We looked for false alarms in 20 s runs, before and after: 170,000 a second on 32 cores and on 16, and five clusters side by side
on 2, 4, 6, 8 and 10 cores, offered about 1.5 to 3 times what they confirmed. No run had a hand-over.

An outsider then stopped a site's replicas for 45 ms in every 50, at only 20,000 a second. Three groups handed over after 2.4 to
5.2 s and the fourth never did; no payment took over 0.5 s. On real thieving hosts the rule moved five leaders in two runs at
[a million a second](scale.md#a-million-payments-a-second). It does not see a machine whose network is slow, nor one so lightly loaded that applying takes
under a fifth of its time. With two sites down there are too few peers to compare with, and the leader stays.
