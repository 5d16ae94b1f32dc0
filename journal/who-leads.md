# Who leads, with fewer rules

2027-01-05, at eee7e34 and after. Current. It replaces [the earlier rules](earlier-leader-rules.md), and the scattered successors of
[leader placement](leader-placement.md). [The architecture](../docs/architecture.md#replacing-a-leader) states the rules as they are now.

**Problem.** The rule for a slow leader had gathered four excuses: settling, busy, backlog and backing off. Each had a burst that got past it.
Meanwhile a leader that looked well could hold payments without bound, behind a blocked port, a black hole or an old map. And after two sites
returned late, leader after leader resigned just before its followers had caught up.

## What went, and what came

| gone | in its place |
|---|---|
| the four excuses, the usual throughput, "far too slow", and a bound on what silence adds | Nothing. [The windows](windows.md) keep load out of the log. |
| backing off after three unsettled leaders | Patience |
| three memories of a failed site: demoted, stuck and handed back | One record for each site |
| ignoring a stuck leader's pre-votes during a poll | Nothing. Its test passed without it, and so did 3,600 seeds with two faulty sites. |
| making way when no shard at all is in reach | Making way when a follower reaches a shard that the leader cannot use |
| a second choice of site for each group | One successor, which is handed the entries that it lacks |

Five rules are new. A follower complains if others hear the leader and it does not. A restarted replica polls beside a leader that is stuck.
A leader does not resign while a follower that it needs is catching up. The preferred site must get large frames through the log's lane before
it is handed the lead. And a leader's entries do not stand for its heartbeats. Each has a test and a planted bug.

The package now names 12 lengths of time, all in `times.go` and all multiples of two in package `peers`, and two other constants. It had 32 constants.
With the nine of `peers` that is 23, where the aim was about 15. The package has grown from 927 lines to 980.

## Patience does not simply double

The design had one number that doubles with each eviction. That cannot pass two tests at once. A leader that is 300 ms late must be replaced
within 1.5 s, again and again, five seconds apart. But a processor that is slow only while it leads builds a delay of 14 s, and may cost only two changes.
So the allowance grows by one step with each failure, and once two sites have failed the log's delay at a third is not judged at all for up to 30 s. The cause
is then probably not in the leaders. The price is that a third leader which really is slow is kept that long. Its heartbeats are still judged, and it still steps down if nothing commits.

Passing the second test took two changes outside the rule. The leader applied its whole backlog in one go, and so fell silent for longer each time.
It now stops for each heartbeat, and reads its messages in between. A review found that this could crash a leader which was changing its members.

## A shard that does not answer

The leader cannot tell a dead shard from a blocked port. Handing over in any case was tried in the prototype, and cost two needless evictions. So the leader
names the shard in its heartbeats, its followers send that shard's leader 9 KB probes, and the leader makes way for one that passes for 300 ms.
The simulator then showed the reverse fault, where only one kind of frame to the shard's leader is lost. No change of coordinator helps there, so orders
to a stalled shard also go by way of one of its followers.

At 170,000 a second on separate machines, a blocked port cost 4.0 s when the leader named the shard after 1.5 s. It now does so after 0.75 s.

## One successor, or scattered ones

Each group used to have its own second choice, so that a lost site's backlogs would not meet on one machine. Windows now hold a backlog back, so we built both.
The placement `scattered` is in eee7e34, and was removed after these runs. They are at b6c75dc, with 170,000 payments a second on fifteen machines.

| longest wait | late leader | two sites vanish | leading site cut off | p99 while a fault lasts |
|---|---|---|---|---|
| one successor | 1.77 s | 1.42 s | 1.49 s | about 300 to 360 ms |
| scattered | 1.89 s | 1.75 s | 1.59 s | about 380 to 480 ms |

That is one run of each, so the longest waits prove little: two sites took 1.4 to 1.8 s with one successor in three earlier builds. We chose by the p99, which
is lower in every second because a coordinator stays beside its shards, and because it is less code.

## What failed on the way

- **Any follower that was pulling entries counted as catching up.** A restarted one that could not acknowledge pulled each new entry for ever, and
  kept a leader in place that committed nothing. It was 1 in 1,000 seeds. Only gaining on what is already committed counts now.
- **A planned hand-over counted as a failure.** One of those and one crash then made the next failover a second slower.
- **Sites that failed by silence were not remembered,** so two of them took turns, and the first was excused as if it were a third.
- **A leader judged itself by its own round trips,** which had its own slowness in them. It thought that it had settled, and handed the lead on.
- **We took the lead's return to a black-holed site for solved** by the trial of shards. The shards' own leaders came back too, and `jumbo-black-hole` still
  failed, with 379 payments over two seconds. Hence the samples.
- **A leader that could not use a shard made way for any follower that could reach it,** even one that had just failed. The lead then went round three times
  a second, too fast for any leader to succeed, and 0.7% of seeds waited 10 to 30 s. A review had named the risk, and we took it for rare. Only a sweep of thousands of seeds showed it.
  A leader now has time to settle before it makes way for a site that has failed.
- **A black hole can block the heartbeats' connection at the first padded heartbeat,** so that no unpadded one follows to show the gap. Small entries kept
  the followers loyal for 35 s in the chaos test, twice with one seed.

## Not done

- A candidate does not yet ask about open batches before it has won, and connections between sites are not warmed. The prototype gained 100 to 200 ms by each.
- A leader whose connections keep breaking is replaced only once that makes its log late or its votes overdue. We did not measure it again.
- A thin or slow site is still handed the lead back untried, at doubling intervals. A sample shows that large frames arrive, and not how fast.
- The groups of one machine are judged one by one, so its coordinator may follow its shards a second later.
- While a shard passes the trial and yet gives no leader its votes, the coordinator's lead goes round the sites without end, a step every two seconds once all have failed.
