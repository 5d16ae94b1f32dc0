# The rules for leaders

2027-01-05, from eee7e34 on. Current, as its later part amends the earlier one. Each part's heading says what it replaces.

## Who leads, with fewer rules

2027-01-05, at eee7e34 and after. Current. It replaces [the earlier rules](earlier-leader-rules.md), and the scattered successors of
[leader placement](earlier-leader-rules.md#where-leaders-sit-and-what-losing-them-cost). [The architecture](../docs/architecture.md#replacing-a-leader) states the rules as they are now.

**Problem.** The rule for a slow leader had gathered four excuses: settling, busy, backlog and backing off. Each had a burst that got past it.
Meanwhile a leader that looked well could hold payments without bound, behind a blocked port, a black hole or an old map. And after two sites
returned late, leader after leader resigned just before its followers had caught up.

### What went, and what came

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
With the nine of `peers` that is 23, where the aim was about 15. The package has grown from 927 lines to 980. [There are fewer now](#fewer-constants).

### Patience does not simply double

The design had one number that doubles with each eviction. That cannot pass two tests at once. A leader that is 300 ms late must be replaced
within 1.5 s, again and again, five seconds apart. But a processor that is slow only while it leads builds a delay of 14 s, and may cost only two changes.
So the allowance grows by one step with each failure, and once two sites have failed the log's delay at a third is not judged at all for up to 30 s. The cause
is then probably not in the leaders. The price is that a third leader which really is slow is kept that long. Its heartbeats are still judged, and it still steps down if nothing commits.

Passing the second test took two changes outside the rule. The leader applied its whole backlog in one go, and so fell silent for longer each time.
It now stops for each heartbeat, and reads its messages in between. A review found that this could crash a leader which was changing its members.

### A shard that does not answer

The leader cannot tell a dead shard from a blocked port. Handing over in any case was tried in the prototype, and cost two needless evictions. So the leader
names the shard in its heartbeats, its followers send that shard's leader 9 KB probes, and the leader makes way for one that passes for 300 ms.
The simulator then showed the reverse fault, where only one kind of frame to the shard's leader is lost. No change of coordinator helps there, so orders
to a stalled shard also go by way of one of its followers.

At 170,000 a second on separate machines, a blocked port cost 4.0 s when the leader named the shard after 1.5 s. It now does so after 0.75 s.

### One successor, or scattered ones

Each group used to have its own second choice, so that a lost site's backlogs would not meet on one machine. Windows now hold a backlog back, so we built both.
The placement `scattered` is in eee7e34, and was removed after these runs. They are at b6c75dc, with 170,000 payments a second on fifteen machines.

| longest wait | late leader | two sites vanish | leading site cut off | p99 while a fault lasts |
|---|---|---|---|---|
| one successor | 1.77 s | 1.42 s | 1.49 s | about 300 to 360 ms |
| scattered | 1.89 s | 1.75 s | 1.59 s | about 380 to 480 ms |

That is one run of each, so the longest waits prove little: two sites took 1.4 to 1.8 s with one successor in three earlier builds. We chose by the p99, which
is lower in every second because a coordinator stays beside its shards, and because it is less code.

### What failed on the way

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

### Not done

- A candidate does not yet ask about open batches before it has won, and connections between sites are not warmed. The prototype gained 100 to 200 ms by each.
- A thin or slow site is still handed the lead back untried, at doubling intervals. A sample shows that large frames arrive, and not how fast.

## When a leader makes way

2027-01-05, at 5484f12 and after. Current. It adds to [who leads](#who-leads-with-fewer-rules), and replaces what [windows](windows.md) says of the rating.

**Problem.** With scarce processors the simulator collapsed under `one-port` and `noisy` at 0.68 of the capacity. A leader that had become thin while
it was quiet cost 3 to 5 s, and a rating 2.7 times too high cost five evictions or more. A shard's leader that got no orders was never replaced.

### Most of the collapse was our own probing

We had blamed the usual load, which passes the windows. Counting the busiest node's time by kind of frame showed otherwise.

| frame | share of a simulated processor | cure |
|---|---|---|
| the followers' 9 KB trials of a shard, 27 a second | 40 to 70% of the shard's, just when it was behind | Only the first trial of a run is large, and at most about one a second. |
| the preferred site's 9 KB samples, two a second | 12 to 24% of any other leader's, for as long as it led | One is sent when the leader is ready to hand over, and asks. |

These frames do not shrink with the simulated cluster, so a real one paid far less for them. We left the simulator as it was, since work that decides nothing is better not done.
One sample that arrives now suffices, so a site that loses most large frames, but not all, may be handed the lead. It then waits twice as long for its next turn.

| seed 2, scarce processors | before | after |
|---|---|---|
| `noisy` at 0.68 | 8 elections, 15.6 s, and no recovery | no election, 1.4 s |
| `one-port` at 0.68 | 21.9 s, and no recovery | no eviction, 2.7 s |

### The rating: through the windows, or as a shortfall

| design | thin while quiet: longest wait | a rating 2.7 times too high |
|---|---|---|
| The rating passes the windows, as the usual load does, and the leader really falls behind (f4573d5). | 3.9 and 2.9 s | 5 and 6 evictions |
| The same, without the waste above (5484f12). | 2.3 and 2.4 s | 6 and 7 evictions |
| The rating is a shortfall on paper, and the expectation sinks by itself over 4 s. | 1.0 and 1.2 s | no eviction; each group handed over 4 and 2 times |
| **The same, and a successor is expected to deliver half.** | under 2 s | no eviction; each group handed over once |

The two figures are for one coordinator and for two. A shortfall keeps the log short, so the leader can hand over, and its successor inherits almost nothing.
The usual load still passes the windows, so that pauses at different shards do not add up.

The line in which new payments wait for a busy processor then hid a starved coordinator altogether: `starved` with `--whole` went from 3 s to 34 s. So the shortfall now
counts that wait too, by the bytes taken in, and against the usual load as well as the rating. That gave 2.6 s, because the shards on the same machine had been hidden by their
coordinator, and then delivered just enough. A coordinator that blames itself now blames the shards led from its site too, which gave 1.7 s in six seeds.

### One way to say that a leader is not delivering

A coordinator sends a small probe that *blames* the leader to all five replicas of a shard, and the followers pass it on in their heartbeats. That serves the shortfall, and
also a shard's leader that gets no orders. It replaced the copy of each order that went by way of a follower, which did not help when relayed frames were lost too, and was never reached once
the coordinator had begun to hand over. We chose a hand-over and not an eviction because the leader picks the follower that has gone longest without failing, so two faulty sites cannot take turns.

The coordinator's own leader goes first, after about 0.9 s, because the fault is as likely to be its own. Its successor blames the shard after 1.5 s, and may itself make way after 2 s.

If no leader anywhere gets a shard's votes, the lead still goes round, since nobody can tell that from two faulty sites in a row. Each step then waits 5 s.
We first let that wait grow to five minutes. A review pointed out that a leader could then be left behind a blocked port for as long.

### Whoever waits in vain blames the leader

At 44ce921, 13 of 30,000 seeds failed, and in most of them a leader lost one sort of frame while its log committed on time. Only a coordinator that awaited votes could blame anyone.
Seeds find such holes one in thousands, so we listed them instead. [`narrow_long_test.go`](../internal/lab/story/narrow_long_test.go) asks an idle cluster for one thing: a payment, a question, a look-up, an audit or a drain.
It notes which kinds of frame and which ports that needs, and loses each of those in turn at the leading site, and each of three sizes. Every loss comes alone, with the loss of relayed frames, and at two sites.
Of the 588 cases, about 90 never ended. Now none fails, and all of them together take 80 core-seconds.

| who waits | for what | when it blames | how a sound leader is spared |
|---|---|---|---|
| a coordinator | a shard's votes, its echo of a horizon or marker, or its report on a move | after 1.5 s without an answer of that sort | The coordinator's own leader makes way first. |
| a leader | another group of its role: chunks, handovers, the table of owners | the other once all ten ways have failed, and itself once they have failed again | A group that has no leader says so. |
| a validator | any answer from a coordinator or a shard | after 2 s without one, or while they come only by way of a follower | A leader that has the request, or is held up, says so. It takes three sites, unless the group has served nobody else in the last 3 s. |

Our first version took silence for loss. A review showed that a long audit, a locked coin, a burst at another site and a dead destination then each moved sound leaders, up to 18 times a minute.
Hence the excuses, and [those stories](../internal/lab/story/blameless_long_test.go). We also first asked for three sites in every case, but a provider with one payment waits 3 s at each site in turn.

A follower of the other group that is cut off, at a second faulty site, excuses a leader for as long as it says that it has none.
A shard that is in the map and dead counts as overdue even if it owns nothing, so its coordinators do not return to the preferred site meanwhile.

### Shortening the longest chains

What was left after that were waits of 7 to 12 s, in which several steps of two or three seconds follow one another. To see enough of them we swept a scratch build in which two sites always stay faulty,
and which reports any doubt over 7 s. At 206c35d it reported 48 of 8,841 seeds, with an early form of the changes below 15 of 5,366, and at 5408058 3 of 1,344, none above 7.3 s. The last two builds also have changes to the client.

| what took the time | the change |
|---|---|
| A follower passed its trial of a shard that got probes and no orders. So the coordinator's lead and the shard's went round together, often to a faulty site. | After its padded probe, a trial goes on with empty orders, which the shard logs and answers like any others. |
| A new leader that got no votes waited two seconds, and blamed the shards meanwhile, because its failed predecessor had lacked them too. | What a predecessor lacked counts only if it handed over. |
| A leader named a successor that got no entries, and so could never stand. | A successor must hold the whole log, or have a log that grows. |
| A leader's own answers were lost. Validators got some by way of followers, and so never blamed it. | They also blame it while they avoid the direct way for that reason. |
| A poll waited two seconds for silent peers, and then two more for the last answer of one that had just fallen silent. | The term is raised after 400 ms, so the two waits overlap. Voting waits as long as before. |
| Patience excused a third leader that had stopped reading heartbeats. | It goes by the age of the leader's last echo, and not by the round trip that this shows. |
| Leaders that committed nothing handed over every two seconds, so none seemed stuck for long enough to a restarted replica that they needed. | After two seconds without a commit, it polls beside a leader that has been stuck for one. |
| A restarted replica stood at the same moment as the winner, voted for itself, and so needed another election, four times in one run. | It stands half a turn later. |
| The lead kept returning to a faulty site, whose coordinator alone reached the shard that was led there. | A leader waits 5 s before it trades one shard for another with a site that has lately failed. That only delays such a return, until its own blame has moved the shard. |
| A stuck leader that handed over for its reach, in vain, was first in the next election. | It counts as having failed. |

Two of our changes were wrong at first. A review showed that the early term was no promise for a peer that first answered in that very term, which could have lost an entry. It is now raised again for each such peer.
And fixed limits on a shard's silence moved leaders 5 to 15 times a minute when every round trip took 400 or 800 ms. They now grow with the round trip.

With the last two changes and a mend of pulls switched on at the healing, the three seeds that had waited 11 to 19 s just after e6642d5 waited 4.7 to 6.0 s.
We left one chain, since a cure would touch the safety of a poll. A leader whose entries are lost is elected again while a poll asks for its log, which is the newest. That took 8.6 s.

### Connections that keep breaking

A replica scored only the heartbeats that it missed itself, and a leader's own connections carry only what it sends. Each heartbeat now says whether the sender misses many of the recipient's, and a
tenth lost is too many, where it was a fifth. With 15% of its writes breaking their connection, a real leader had stayed for 30 s and more. The script `breaking-connections` now finds it gone after ten seconds of load, in one run.

### Coordinators return after a shard

After `two-sites` on separate machines, coordinators went back to the preferred site 20 s before the shards, which still had coins to load there. The p99 was 340 to 480 ms meanwhile, and 620 as they moved.
A coordinator now stays while every shard is led from its site. That shortens the time for which they are apart, and puts every hand-back after the site is whole.
It makes no hand-back cheaper: one of a shard also took a second's p99 to 620 ms.

### Groups return in turns

Each group used to add a delay of its own to the preferred site's probation. But their probations begin at different moments, so four could still move in one second. On separate machines such a second had a p99 of 550 ms,
against 340 ms with one and 410 to 460 ms with two. Groups now take turns of half a second by the time of day, so at most two move in a second.

### Later amendments

The files of several bugs amend these rules. Validators send [trials](bugs/72-leader-that-cannot-serve.md) of requests that are overdue. Patience [ends when a log stands still](bugs/94-chains-of-failed-leaders.md).
A leader's allowance grows [on slow links](bugs/98-slow-cluster-loses-its-leader.md) and [on noisy hosts](bugs/75-scarce-processors.md). And groups [scatter after a second eviction](bugs/93-chain-of-evictions.md).
A shard that three sites lack [is itself at fault](bugs/94-chains-of-failed-leaders.md#the-second-half-the-lead-followed-a-shard-to-its-faulty-site). There is slack for [slow disks](bugs/125-equally-slow-disks.md), and candidates [agree on their order](bugs/131-rankings-that-differ.md) even if their rankings differ.

### Fewer constants

Leadership and heartbeats name 17 constants where they had 23. Four had been other names for times that package `timing` has. The memory of hand-backs, the cap on one outage's score and
the timeout for clocks went. Two attempts failed. Slack that was held and then dropped made a slow cluster lose its leader. And a commit timeout of 3 s is too short for trap 13.

With round trips of 2 to 4 s and frames that overtake each other, leaders stepped down 20 times in 30 runs of `TestSlowClusterIsSlowNotStopped`, and four runs failed. Its one seed had passed by luck.
With twice the slack for a commit there was one step down, and no failure.

### What failed on the way

- A late leader made way at once for a follower that seemed to reach more peers. After a stall of all five replicas every follower seems to. It now takes a second.
- Orders that were repeated to a shard's new leader counted as overdue while they still waited their turn at the coordinator, which then handed over for nothing.
- Every new leader of a coordinator waited two seconds before it made way. One that was itself deaf to votes blamed all the shards meanwhile, and drove their leaders to its own faulty site.
  It now makes way at once for a shard that its predecessor could use.
- While a shard's majority was catching up, its two other replicas were blamed in turn and handed over to each other, so that nothing ever committed. A review found it. A leader now makes way only while a majority keeps up.
- When a stalled shard woke, its old flights passed for a queue, and the coordinators blamed themselves while those drained.
- Any flight that took 25 ms longer than the quickest counted as a queue, so a new leader that was still opening its windows blamed the shards. Under a new leader only a full path counts now.
- A leader made way only for a follower that lacked no other shard. At a site that lost large frames, it lacked the shards led from elsewhere while its followers lacked the one led from there, for good.
- The shortfall counted while a held path was merely paused. With a rating of over three times the load, `noisy` then moved every leader in 2 of 24 runs. It now counts only within 100 ms of a landing, so a path whose flights land
  further apart adds to it only part of the time. The three scenes still pass.
- A shard that was voting, but 750 ms behind, counted as out of reach, which cost hand-overs under `noisy` at 0.8. It now has 1.5 s.
- Adding the age of a late leader's heartbeat to its delay made `thin` with `--whole` pass two seconds in 7 of 60 runs in place of 12, and `noisy` at 0.8 fail in 16 in place of 11. We left it out.
  Less of the usual load in flight, inherited payments strictly in order, and holding new work until those are settled gained nothing in eight runs each.

### A test for each rule

We switched off 54 conditions of leadership and heartbeats one at a time. The tests of leadership missed 26, which `rules_test.go` and two tests of package `peers` now hold. Each is a planted bug.
Those tests show that a rule does what it says, and not that a whole cluster needs it.

### Limits

- A leader makes way for a shard, or for blame, only once a majority has been in touch, and not catching up, for a second. One whose majority lapses more often than that is left to the other rules.
  At first any lag behind the entries in memory was a lapse. With a short tail that came every second, and kept a deaf leader for 10 to 20 s in seeds 5001272 and 5002625 at c7a9cb3.
- On separate machines, with the rating set, `burst`, `noisy` and two of three steps from idle to the peak moved no leader. In the third the leading site's hosts lost 33 to 44% of their time, all nine groups handed over, and a payment waited 1.96 s.
- Standby connections are open, but their windows are cold. On one machine at 30,000 a second, four times as many gave a longest wait of 1.32 s under `cut-off` in place of 1.50, and a p99 of 493 ms in place of 614 as the lead went back. That is one run of each, and we did not adopt it.
