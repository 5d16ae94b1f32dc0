# Followers answer their own site

2027-01-04, from 6024896 to 8ef65bb. Replaced. Followers no longer answer, since [that rested on one replica's word](bugs/55-one-replicas-word.md). Early commits remain, and speed up [the witness](two-witnesses.md).

## The problem

A confirmation went from the leader to the followers, back to the leader, and out again to the validator. Yet the
validator's own site held all the same facts in its followers. On the reference network, with the leaders at site c,
the network alone took 95, 85, 45, 90 and 105 ms from the five sites. If each site answered for itself, it would take
65, 65, 45, 70 and 72.

## The design

There are two parts: a follower
learns of a commit from its peers (`replica/consensus/earlycommit.go`), and a site's replicas put the Admit and the votes
together (`coordinator/follower.go`). Elections and appends stay in the Raft library. An early commit is one that the
leader could have made from the same acknowledgements, so it needs no new argument, only the leader's conditions:

| condition | planted bugs |
|---|---|
| the entry and the acknowledgements are of the follower's own term, and it has matched the entry with the leader's log | `trap15-earlier-term-counted`, `trap15-other-terms-ack-counted`, `trap15-unmatched-entry-counted` |
| they come from voters, and the voters are not changing | `trap15-learner-counted`, `trap15-counted-in-a-swap`, `trap15-counted-past-a-change` |
| a disk counts after its fsync, and never while its replica is recovering | `trap16-*` |
| a follower confirms only what its Admit accepted and every shard voted for | `follower-*` |
| a replica that is recovering or disputed tells its site nothing | `*-replica-passes-on-votes` |

Each is caught by a scripted test. The simulator also catches the first, which is figure 8 of the Raft paper, in about one
seed of 70. It does so by checking every commit against the disks, since clients would see the bug far more rarely.

## Which acknowledgements to copy

Simulated on the reference network with a 2 ms fsync, from a validator's Submit to its answer, at commit `00e915f`. One
second of each, with gathered leaders and two shards. The rows were made by editing one condition each.

| | 20,000 a second, 1 coordinator: p50 / p99 ms | frames a second | 170,000, 2 coordinators: p50 / p99 ms | frames a second |
|---|---|---|---|---|
| only leaders answer | 98 / 121 | 5,180 | 107 / 132 | 5,129 |
| followers answer, but learn of commits from the leader | 98 / 119 | 7,357 | 107 / 133 | 7,090 |
| every replica tells every follower of each write | 73 / 84 | 12,198 | 79 / 97 | 10,901 |
| each follower hears from the leader and one other | 73 / 84 | 9,814 | 79 / 97 | 9,035 |
| the same, but the leader's word rides on its next entries | 73 / 84 | 8,606 | 81 / 104 | 8,061 |
| **the same, unless its writes are over 15 ms apart** ([since changed](batch-interval.md#smaller-choices)) | 73 / 84 | 8,606 | 79 / 97 | 8,422 |

The last row was kept. The full mesh is better when packets are lost: with 2% of frames held up, its median at 170,000 a
second was 84 ms against 87. That is not worth a third more frames. A follower asks only while its own site has payments
waiting on its group, so an idle group, and one whose payments are [steered](earlier-leader-rules.md#leaders-gathered-at-one-site-or-spread-over-five) elsewhere, sends nothing more.

## On real processes

```
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --coins 3000000 --duration 12s --json
kestrel-lab bench --local --wan reference --workload pairs --rate 20000 --duration 12s --json
```

Commit `853c4e1`, against the same with early commits and local messages edited out. Three alternating runs of each on a quiet
32-core machine. No run had a wrong answer or an unanswered payment.

| | only leaders answer | followers answer |
|---|---|---|
| `retail` at 170,000: p50, ms | 157\*, 143, 144 | 125\*, 116, 114 |
| p99, ms | 346\*, 204, 210 | 194\*, 166, 170 |
| server CPU, µs a payment | 70\*, 57, 58 | 67\*, 61, 60 |
| `pairs` at 20,000: p50, ms | 120\*, 119, 118 | 94\*, 93, 93 |
| p99, ms | 149\*, 147, 145 | 128\*, 128, 129 |
| server CPU, µs a payment | 155\*, 143, 139 | 166\*, 156, 158 |

\* In the first round, the machine's host took CPU away from it.

So it saves about 27 ms at the median. It costs 3 µs a payment at the peak, but 16 µs at 20,000 a second, because its frames
are paid for by the batch and not by the payment. We had guessed a quarter of that from the cost of a frame alone.

## What else was decided

- **The leader still sends its answer at once.** Holding it back would save 17 bytes a payment, of about 700. But it is what
  bounds the wait when a follower is slow or a packet is lost, and a timer would add to just those waits.
- **Followers do not answer for retries.** The leader's answer carries the number of attempts, by which a provider is charged.
- **The coordinator's leader counts its own site's votes in full,** and does not merely answer from them. Otherwise its Resolve
  would trail the confirmation by about 30 ms, and change that is spent at once would still be staged.

## What it costs in safety

Nothing while replicas crash and do not lie. But a shard replica whose memory is wrong now gives answers as a follower too,
until the next comparison of digests, about a second later. And if it is the leader, and has lost a coin, the other sites can
confirm the payment that spends it while the coordinator logs a rejection. Before, that payment was only wrongly rejected.
Asking a second replica before each rejection would close this. It has not been built, and the
[guarantees](../docs/guarantees.md#a-replica-whose-memory-is-wrong) state the limit.

## Whether to bring it back, with two sites' word

2027-01-10, once [witnesses testified on saving](testifying-early.md). **Not built.** It would save 8.5 ms of the mean floor, and most of that where payments are quickest already.

A follower could now answer by the leader's rule: the entry is committed, and a replica at another site has had the same results. But a client believes only two sites,
and the second's word must then travel to it. These are sums of one-way delays on the reference network, with leaders at c and each site's best choice of a second. We did not simulate them.

| floor in ms, from site | a | b | c | d | e | mean |
|---|---|---|---|---|---|---|
| leaders answer, and a witness waits for the commit | 115 | 105 | 105 | 110 | 125 | 112 |
| leaders answer, and witnesses testify on saving, as only the shards' do so far | 95 | 85 | 85 | 90 | 105 | 92 |
| followers answer, at two sites | 90 | 80 | 65 | 85 | 97.5 | 83.5 |
| followers answer, at one site, which gives up a promise | 65 | 65 | 45 | 70 | 72.5 | 63.5 |

The furthest site would gain 7.5 ms and three others 5. For that, votes would flow at five sites in place of one, followers would testify to each other, and every coordinator's follower would hold questions and count votes.
Last time that cost 3 µs a payment at the peak, without the questions. It would also need the coordinator's witness to testify on saving.

### What the second site's word costs

A trace at 1952eb96 had a mean of 11 ms, a median of 1 and a p99 of 63. Nearly all of that is geography.

- **With gathered leaders the floor is 8 ms.** A provider at another site asks the leaders' site, whose word comes by the same way as the first. One at the leaders' site must wait 40 ms for the nearest other.
  That fifth of the payments are the 63 ms, and their floor is still the lowest. The client already chooses by how late each validator's word has been.
- **With spread leaders it is 19 ms,** since a client cannot know where a payment's coordinator is led. Asking two other sites would make it 13.5, and all four 8, for twice or four times the questions.
  A question costs about 5 µs ([1600](bugs/1600-second-site-doubles-the-work.md)), so we left it.
