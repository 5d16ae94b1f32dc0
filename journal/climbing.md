# Climbing to the large size

2027-01-10. [The last runs](the-last-runs.md) have the current figures. This follows [lots and columns on separate machines](lots-on-machines.md).

## The first question

One machine of 32 cores carries about 350,000 payments a second, and holds a tenth of the coins. So it cannot say what limits a cluster with spread leaders, shards of 400 million coins, and dozens of validators.
On 40 machines, which is two fifths of the large size: do 400,000 a second hold among 3.2 billion coins, through `robbed-some` and `two-sites`, and what gives way first above that? How long do a start, the status and an audit take?

### Forty machines: e5397d0c

Forty servers and ten generators had eight cores each, with AVX-512 IFMA, on the `reference` network with large packets. Each site had eight validators, four checkers, five coordinators and eight shards of 400 million coins.
The workload was `retail` from one provider, and clients gave up after 15 s. The hosts took 25 of the servers' 320 cores, and at every moment about half of some machine. It is one run. No answer was wrong, and the audit of 3.2 billion coins balanced, in 28 s.

| seconds | what happened | settled a second | p50; p99, ms | longest wait, s |
|---|---|---|---|---|
| 0 to 140 | 400,000 a second, with the next three rows | all | 282; 694 | |
| 0 to 30 | the step from idle, and no fault | all | about 265; each second's 340 to 930 | 1.05 |
| 30 to 55 | `robbed-some`, with 9 elections | all | | 1.09 |
| 65 to 85 | `two-sites`; the last shard was back 32 s after its site | all | | **2.14,** for 392 payments |
| 140 to 155 | 550,000 a second | all | 275; 1,152 | 1.79 |
| 155 to 170 | 750,000 a second | all | 302; 698 | 1.12 |

**The rate is no longer the limit.** 1952eb96 settled at most 830,000 a second on a hundred machines, with a median of 4.8 s. We had expected 750,000 to overload these forty, and so did not find their limit.
The median machine was idle for 70% of the run, computed for 10%, and spent 11% in the kernel.

- **The typical payment** took 283 ms, where the limit is 92. Of the mean, 31 ms went to the validator's batch, 8 to the stamp, 18 to starting, 147 to the shards' votes, about 50 to the coordinator and back, and 45 to the client and the second site's word.
  With gathered leaders that last part is 22.
- **The slowest 1%** came in the seconds in which some group changed its leader. There were 26 elections, and ten only returned a group to its preferred site.
- **In `two-sites`** six groups had leaders after 0.53 to 0.66 s. One shard's first candidate was not granted its pre-votes, and that group took 0.94 s. Every coordinator waits for the last shard.
- **At 550,000** the host took half of one coordinator's leader. Its loop was full, yet it did not hand over, and after 3 s it fell silent.
- **Shards are now the dearest role.** Profiles at 750,000 a second give them 31 µs a payment, validators 18, coordinators 14 and checkers 7. Most of a shard's time is misses of the cache and the TLB, in a table of 15 GB.
- A cold start took from 20 to over 45 s, and the status 1.5 to 2.9 s. It was right each time. Writing the coins took 79 to 195 s, on 1.4 cores of each host.

## The second question

On the brief's fifteen machines, with 1,500-byte packets, `phones` collapsed and an overload brought 19 elections. One machine showed neither. Look-ups have now left the shards' logs, and load should end no term. Do both hold there?

### Fifteen machines: 51670465

These are the machines of [the earlier runs](lots-on-machines.md), with 40 million coins. The hosts were quieter, and took 5 to 10 of the servers' 120 cores. Each figure is one run. No answer was wrong, and both audits balanced.

| workload, at 170,000 a second | what happened | before |
|---|---|---|
| `phones`, 50 providers | All settled, with 10 elections. **But blame moved every group 0.5 s into the step from idle, and the backlog then stayed for 25 s, with waits of 11 s.** Once it had cleared, the p50 was 260 ms and the p99 370. | 114,000 a second, 36 elections |
| `payday`, the step from idle | 0.85 s | 1.7 s |
| `robbed-two-sites` | 2.01 s | 2.49 s |
| `overload` for 15 s | **Two evictions and a blame came 4 s in, and the next four seconds settled 17,000 to 74,000.** Then 400,000 settled, with the leaders scattered. The oldest payments were given up at 25 s, while the median waited 11. | 19 elections |

- The backlog of `phones` stayed at one slower machine, which led a coordinator and a shard. That coordinator's loop was on a core for 64% of the time, at 85,000 payments a second. Other sites' machines were two thirds idle.
- With only 50 providers a validator took 84 µs for each payment, and over half of that was HTTP: calls for look-ups, responses on streams, and their wake-ups.

## The third question

The large size is `phones` from 10,000 providers. No one machine can hold that many clients beside a cluster. Do forty machines carry two fifths of the rate from all 10,000, with an audit under load, and through `two-sites`?

### Forty machines and 10,000 providers: 2cb76fca

This had `init`'s own layout: six shards of 500 million coins, six validators, two checkers and five coordinators a site. Packets held 9,000 bytes, so datagrams were in use. Fifteen generators of eight cores ran 667 clients each, with their journals in memory.
The hosts took 28 of the servers' 320 cores. No answer was wrong. **The generators were the limit, so this run shows costs and not waits.**

| offered a second | settled | generators | validators |
|---|---|---|---|
| 200,000, for 20 s | all; the p50 was about 280 ms | Two or three ran seconds late, and set the p99 at 2 to 4 s. The others' was 350 to 600 ms. | |
| 400,000, for 110 s | about 350,000, and then 250,000 to 300,000 | Fourteen of fifteen were full, at 220 to 280 µs a payment, and ran 10 to 15 s late. | 2.2 cores each, or 200 µs a payment |

- **A payment that travels alone costs ten times one in a batch.** Of a validator's time, 45% was HTTP, 20% collecting garbage, 11% the scheduler and only 13% its workers.
- There were two elections before `two-sites`, and no eviction. With 2,700 providers, the code of 8424c3df had settled under a tenth of its load.
- An audit that began under this load and met `two-sites` took 129 s, and balanced. We gave the machines back before the closing one had ended, so the figures lack one generator's record.
- Writing the coins now took 6 to 21 s, and a cold start under 35 s. The status took 2.4 to 2.6 s.

## The fourth question

Since then the transport bounds its bytes on a full link, a new leader starts with the load that it expects, and pre-votes are held within the silence. Does the brief's size now keep its terms under an overload, and two seconds through `robbed-two-sites`, with 800 million coins?

### Fifteen machines: f58f2538

These had 800 million coins and 1,500-byte packets. The hosts took 18 and 19 of the servers' 120 cores, and at every moment about half of some machine. Each figure is one run. No answer was wrong, and the audits balanced, in 12 and 15 s.

| at 170,000 a second | f58f2538 | 834d953a |
|---|---|---|
| `payday`: the step from idle | 0.51 s at most | 1.7 s |
| no fault, for the first 14 s | p50 about 175 ms; each second's p99 220 to 440 | about 290; 400 to 550 |
| `robbed-two-sites` | **1.48 s** | 2.49 s |
| the sites' return | 0.76 s. Only one group had gone back to a nearer site after 48 s, so the p50 stayed at 255 ms. | 2.0 s |
| `phones`, 50 providers | all settled: p50 277 ms, p99 973, and three hand-overs from slow machines. A sale took 595 ms. Server CPU was 130 µs. | collapsed |
| `phones` through `two-sites` | 1.61 s | |
| `overload` for 20 s | 330,000 to 420,000 a second for 7 s. **Then almost none for 14 s, through 28 elections.** | 19 elections |

**The overload now collapses further than before.** The leading machines reached their tunnels' limit of 1 Gbit/s, and after 7 s one's output dipped for a second, which ended three terms.
At each announcement the validators then sent their whole backlog to the candidate, and old leaders relayed it. Candidates took three cores to read it, and every machine sent 200 to 600 Mbit/s while nothing settled.
That filled the new leader's link, so it was blamed or not heard, and the next one got the backlog again. Some terms lasted 0.3 s.

## The fifth question

Forty machines held two fifths of the rate. Do a hundred hold a million a second of `phones` among 8 billion coins for ten minutes, with audits, `robbed-some` and two sites lost for two minutes? And what gives way above that?
The run has 200 providers and not 10,000, since those would need some fifty generators.

### A hundred machines: 96cde316

A hundred servers and thirty generators had eight cores each, with IFMA, and packets of 9,000 bytes. There were 8 billion coins, in 16 shards, and ten coordinators. Each site's last four hosts ran the coordinators and four checkers.
**The hosts took 128 of the servers' 800 cores, and up to 191.** That is twice the share that they took from forty. No answer was wrong in any run, but **no audit finished, and no run held.**

| run, at a million a second | validators a site | what happened |
|---|---|---|
| `phones`, 200 providers | 16 | Most settled for a minute, with a p50 of 0.5 to 1.7 s. Then one coordinator was evicted again and again, and we stopped the run at 100 s. |
| `phones`, one provider, for 30 s | 16 | The same, so the providers were not the cause. |
| `phones` without look-ups | 16 | Spoilt: some generators found too few coins left. |
| `retail`, from idle | 6 | One coordinator went round all the sites by evictions, and the backlog took 38 s to clear. |
| the next 22 s, with UDP blocked from 44 s | 6 | All settled. The p50 was about 305 ms, and most seconds' p99 550 to 720. |
| then an audit, for 50 s | 6 | All settled, with a p50 of about 350 ms, but with waits of up to 4 s. Up to eight replicas fell behind. |
| then `robbed-some` and `two-sites`, beside that audit | 6 | **It collapsed:** 865,000 and then 596,000 settled a second, through 47 elections. The audit's views were dropped. |

- **Datagrams took several times the packets.** They hold 1,448 bytes whatever the path carries. A coordinator's host received 34,000 to 39,000 a second, and about 9,000 packets once UDP was blocked, though at an unknown lower load.
  Nearly every machine's tunnel took 0.6 to 0.8 of the one core that it can use. Paths with jumbo packets now keep to TCP.
- **Six validators a site was a wrong guess.** It was to spare the coordinators' callers. But ten shards then had no validator on their host, so the audit crossed the tunnels, at up to 400 Mbit/s from a follower, and was too slow to finish.
- **A shard's loop is half full before any trouble.** A follower took 0.53 cores for 62,000 payments a second, and 0.8 to 1.1 during the audit. Two thirds of that is its one loop, and most is misses in a table of 19 GB. A host that takes half of the machine then fills the loop, beside five idle cores.
  A coordinator's leader took about 1.2 cores for 100,000 a second.
- **Each new leader was removed before it had cleared its backlog,** as under the overload above.

## The sixth question

Validators now send a new leader a bounded backlog. Does an election amid an overload still bring down the brief's size? And with that and TCP, does `init`'s own layout hold a million a second of `retail` through `robbed-some` and `two-sites`, when no audit runs?

On fifteen machines it is a partial cure (bug 6900). With the leading machine stopped for a second amid 25 s of overload, the dip lasted 4 s, there were 9 elections, and 217,000 settled a second. `robbed-two-sites` then cost 1.67 s.

### A hundred machines again

This was 96cde316 with the bounded backlog, jumbo packets on TCP, the second readers' fixes, and a longer tenure for new leaders (bug 6950). We did not time those apart, and the machines were new ones.
It had `init`'s own layout, with sixteen validators a site, and twenty generators. The workload was `retail` from one provider, for 190 s. The hosts took 79 of the servers' 800 cores, and up to 133.

**All 190 million payments settled, at a million a second, and the audit of 8 billion coins balanced.** No answer was wrong. It is one run, and it misses the bounds on waits: the p50 was 320 ms, the p99 1,587, and 0.6% took over 2 s.

| seconds | what happened | waits | over 2 s | elections |
|---|---|---|---|---|
| 0 to 17 | the step from idle | **6.4 s** at most | about 826,000 | |
| 17 to 55 | no fault | p50 275 to 325 ms; most seconds' p99 380 to 450, and up to 900 when a leader changed | 0 | 10, with the row above |
| 55 to 85 | `robbed-some` | **2.77 s** at most | 282 | 15 |
| 100 to 135 | `two-sites`. New coordinators confirmed after 0.69 to 0.92 s. | **2.9 s** at the loss, and 3.04 s nine seconds later, at a slow coordinator | 375,000, with the row below | 18, with the row below |
| 135 to 190 | the sites returned, and were whole after 40 s | **3.1 s** at most | | |

The slowest generator ran up to 4.7 s late, and the p99 of all lateness was 2.6 ms. We did not separate its share of the longest waits. The closing audit took 76 s, where the aim is 60.

#### Where the time goes

The typical payment took 320 ms, where the limit is 88: the mean round trip to the coordinator's leader, and one to its nearest majority. Spread leaders add a trip to the shard's leader, and one for the second site's word, of about 45 ms each.
Server CPU was 107 µs a payment, where the limit is 8.5: shards 56, with two sites' loading, validators 26, coordinators 19 and checkers 7. At the brief's size on such machines it was 78 to 91.

| stage, in ms | mean | typical | slowest 1% | mean of the median node | 90% | last |
|---|---|---|---|---|---|---|
| validator: queue | 2.5 | 0.5 | 46.6 | 2.2 | 3.4 | 4.2 (validator-6-c) |
| validator: verify | 34.2 | 37.1 | 52.9 | 34.4 | 35.6 | 38.0 (validator-12-e) |
| validator: stamp | 11.4 | 8.8 | 57.1 | 11.2 | 14.8 | 21.0 (validator-12-e) |
| validator: settle | 273.1 | 242.2 | 1137.7 | 275.8 | 294.8 | 300.4 (validator-12-a) |
| coordinator: start | 26.3 | 18.2 | 226.4 | 25.3 | 33.5 | 62.4 (coordinator-2-a) |
| coordinator: votes | 146.0 | 140.4 | 357.2 | 149.2 | 160.8 | 162.1 (shard-3) |
| coordinator: quorum | 65.7 | 62.5 | 147.9 | 68.4 | 78.4 | 110.2 (coordinator-2-a) |
| coordinator: witness | 20.1 | 19.3 | 59.3 | 21.0 | 22.2 | 45.3 (coordinator-2-a) |
| coordinator: apply | 2.0 | 1.3 | 13.6 | 1.9 | 2.4 | 3.0 (coordinator-3-b) |
| coordinator: disk | 1.2 | 0.6 | 12.8 | 0.8 | 1.9 | 3.0 (coordinator-3-b) |
| shard: quorum | 71.7 | 65.2 | 198.9 | 72.4 | 88.0 | 108.2 (shard-14-d) |
| shard: witness | 1.9 | 0.6 | 8.6 | 0.4 | 1.0 | 31.1 (shard-7-d) |
| shard: apply | 5.9 | 5.1 | 24.9 | 5.5 | 8.0 | 10.2 (shard-5-e) |
| shard: disk | 0.9 | 0.6 | 10.0 | 0.7 | 1.8 | 3.1 (shard-5-e) |
| the rest: generator, client, and the second site's word | 50.8 | | | | | |

| of a machine | median | 90% | last |
|---|---|---|---|
| computing, % | 9.5 | 13.8 | 20.0 (d17) |
| in the kernel, mostly sending, % | 11.3 | 14.5 | 20.6 (d17) |
| waiting for the disk, % | 0.6 | 0.9 | 2.4 (b3) |
| taken by its host, % | 7.9 | 22.3 | 34.3 (d3) |
| idle, waiting for messages, % | 68.9 | 79.0 | 83.8 (b10) |
| its worst node's loop was held up, % | 0.6 | 2.1 | 5.0 (d3) |
| sent, Mbit/s | 117.0 | 215.3 | 337.1 (d17) |

The median machine was idle for 69% of the run. The last nodes were on machines whose hosts took most, or led while a backlog cleared.

## The seventh question

Two things at the large size are unknown, and forty machines showed neither trouble. Do `phones` and an audit under load hold in `init`'s layout, now that three causes are mended?
And do twenty coordinators, whose loops are half as full as ten's, shorten the step from idle and the faults? One short run of each decides what the last long run uses.

### `phones` and an audit: ba8cb13d

There were a hundred servers, thirty generators and 200 providers. The hosts took 78 of the servers' 800 cores. Our first start was lost to a wrong flag in our own script, and the record of the generator that ran the audit was lost when we stopped it.
No answer was wrong, but **the run did not hold, and its audit did not finish.** One generator was on a machine that lost 40% of its time, and ran up to 15 s late. These figures are of two others.

| seconds | what happened | payments' p50, ms | a sale |
|---|---|---|---|
| 8 to 40 | no fault | about 315 | 560 to 690 ms |
| 40 to 74 | an audit | about 375 | It took 1.3 s after 4 s, and 2.5 s after 8. Then more and more were given up. |
| 74 to 80 | Up to three replicas fell behind, and payments were refused. | up to 2,800 | |
| 80 to 100 | `two-sites`, beside that audit | 1,500 to 3,700 | nearly all given up |

- **The audit took a shard's loop from 43% of a core to 84%,** on average over 27 replicas. Those on robbed machines fell behind.
- **The look-ups collapsed in the client.** We first suspected the validators, which ask more replicas when one is late, and at last the log. But profiles showed a fifth less work on look-ups at both roles, and next to none in the log.
  The client's window for questions grew only by answers that came within 300 ms. A look-up took about 280, and 400 once the audit had begun. So we infer that it took a slow cluster for a full link.
  Validators now say how long they held a question, and the client leaves that time out. On a fake clock, eight seconds of questions that take 330 ms each took 21 s before, and take 8.3 now.
  **Real processes on one machine showed no gain,** in three runs each with look-ups of 235 ms and of 340. Neither side collapsed, probably because the room that payments leave covers about 430 ms.

### Twenty coordinators

The same machines then ran `retail` from one provider for 90 s, with twenty coordinators. The hosts took only 53 cores, and the machines' memory had been touched before, so the gain is not all the coordinators'.
The figures are of 29 of the 30 generators, and we did not wait for the closing audit. No answer was wrong.

| | ten coordinators, [above](#a-hundred-machines-again) | twenty |
|---|---|---|
| p50; p99, ms | 320; 1,587 | 302; 733 |
| the step from idle | 6.4 s | 1.8 s |
| `robbed-some` | 2.77 s | 1.04 s |
| `two-sites` | 3.04 s | 2.06 s, and 105 payments took over 2 s |
| server CPU, µs | 107, with two sites' loading | 96 |
| a coordinator's leader; a follower, in cores | 0.9 to 1.2; 0.1 to 0.17 | 0.4 to 0.7; 0.08 to 0.15 |

We had expected twice the frames between coordinators and shards to cost more than they gained. `init` now gives a coordinator 50,000 a second when leaders are spread.
Its sums count 0.15 cores for an idle coordinator, where they counted 0.3, which these figures show to be too much. Once two sites are lost, up to three of a host's five coordinators may lead.

## The last questions

The shard's loop has since [got lighter](the-shards-loop.md), and payers [steer away](steering-away.md) from a late coordinator. One machine cannot show what noisy hosts do to either.
At the brief's size, in three runs: what do the step from idle, `robbed-some` and `robbed-two-sites` cost now? And at the large size: do `phones` hold for ten minutes, with audits, `robbed-some` and two sites lost for two minutes? What is the highest rate that holds for five? [The last runs](the-last-runs.md) have the answers.

## On one quiet machine

c592c7cf and 1952eb96 took turns, three times each, with `payday` at 170,000 a second. [The runs](runs/up-to-ba8cb13d.md) are kept. The p50 was about 179 ms against 245 to 285, and the p99 about 267 against 490 to 534, where the aims are 140 and 220.
Server CPU was 0.75, 0.78 and 0.83 times the release's. `two-sites` cost 1.23, **1.88** and 1.27 s, against about 1.4, where the aim is 0.9. The host took nothing from the slow run. [An earlier run](testifying-early.md) had 1.9 s too, and neither is traced.

## What stood in the way

This was the list after the sixth question.

1. **One loop for each replica, on a machine that may lose half its time.** A shard's and a coordinator's loops are each about half full at this rate, so a robbed one falls behind while most cores are idle. More groups would halve that, and add callers and leaders. Neither that nor more threads has been tried.
2. **Every change of leader is a slow second for all,** since a payment touches about four of sixteen shards. There were 43 in 190 s, so a p99 of 400 ms needs hand-overs that cost far less than today's 200 to 300 ms.
3. **The step from idle** to the whole rate takes three seconds to carry it, and its backlog 17.
4. **An audit under load** adds a third to a half of a core to each loop that it reads. It has not run beside this load in `init`'s layout.
5. **`phones` and 10,000 providers** have not held at this size. `phones` was tried only before the cures above, and 10,000 providers would need about seventy generators.
6. **An overload still ends terms** on links that drop packets without a queue, and old payments starve in it.
