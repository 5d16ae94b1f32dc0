# When and where the client sends a payment again

2027-01-04 and 05, from 3b775de on. Current, as its later parts amend the earlier ones.

The second part replaced the first part's scouts, and [the rule for overload](overload.md#slow-is-not-full) replaced its rounds of retries. The last part replaced its budget for resends.

## When the client sends a payment again

2027-01-04, from 3b775de to 980c5d9.

### The problem

Sending the same bytes again is always safe, but never free: a copy that gets past the validator's cheap refusals costs
a signature check. Three targets pull in different directions.

- Two sites vanish without a reset, and no payment may take over 2 s, of which the servers' own failover takes about 1.
- A live validator whose leader has died is just as late, and so is every other. Resending then only adds work.
- A shard is away for 20 s. A million payments wait, must settle within 10 s of its return, and must not hurt the rest.

All decisions are made by one dispatcher with no clock or goroutine, so the figures marked *model* come from
`go test -v ./client`, which runs it against five simulated sites with a round trip of 100 ms. The losing options there
were small edits to constants or to one loop, and were not committed.

### Telling a lost site from a waiting one

The first plan was for the client to ping with empty batches. It was dropped before it was built: a ping queues behind
the batches that an overloaded validator has not read, so overload would look like death and the client would double
the load. Instead the server speaks at least every 100 ms, and 500 ms of silence moves everything off a stream.

That misses a validator that the client can reach but that is cut off from the other sites. For payments that are over
600 ms late on a live stream (model):

| | copies of each payment, through a 1.5 s failover | longest wait when home is cut off and the rest recover in 1 s |
|---|---|---|
| send every late payment elsewhere | 1.45 | 1.00 s |
| **send one scout each 5 ms, and the rest only if scouts settle first** | 1.004 | 1.34 s |

Scouts were chosen, since a failover is when the validators have least to spare. A wallet with one payment is its own
scout, so it loses nothing.

On real processes, `kestrel-lab bench --local --rate 20000 --duration 14s --lose-sites 2` gave a longest wait of
1,512 ms (one run, on a shared machine with a load average above 200).

### Pacing "try again"

A stall of 20 s, with 4,000 payments a second offered and half of them refused (model):

| | copies in the busiest second | backlog drained in | longest wait through a 1.1 s stall |
|---|---|---|---|
| back off by an eighth of the payment's age, up to 0.5 s | 81,668 | 0.8 s | 1.38 s |
| the same, up to 5 s | 54,880 | 3.7 s | 1.41 s |
| **up to 0.5 s, and each reason's backlog goes round once in a quarter of the trouble's age** | 11,200 | 5.5 s | 1.53 s |

Raising the cap helps less than I expected. Every newly refused payment starts with short waits, and in an outage new
ones never stop coming. The age that matters is the trouble's, not the payment's.

### A wrong guess: that "overloaded" would be signal enough

That version (6a80931) slowed a backlog only when validators said "overloaded". But they queue for a second before they
say so, and everyone waits in that queue. I paused three replicas of one shard in four for 20 s, under
`bench --local --rate 20000 --shards 4 --split-shard 0`. The machine was shared, with a load average of 100 to 280, and
each row is one run, so only the large differences mean anything.

| client | cores | payments that don't touch the shard: p99, and count over 2 s | backlog gone after |
|---|---|---|---|
| before | all, load 280 | 86,278 never answered | never: almost nothing settled for 48 s |
| before | all, load 160 | 998 ms, 0 | 6 s |
| before | 5, shared | 7,270 ms, 39,797 | 16 s; 5,581 gave up at their 30 s deadline |
| after | 5, shared | 896 ms, 0 | 10 s; 186 gave up |

Since 4bbfb8c a backlog older than a failover slows down as the mean wait of confirmations rises from 250 to 500 ms.
In the model, with half the capacity that the backlog would like, the others' longest wait fell from 2.86 s to 0.52 s.
The first row's logs were not kept, so it is not known how much of that collapse was the client's doing.

The price: with little spare capacity the backlog takes longer than 10 s, and other payments still wait longer than
usual while it drains.

Payments that are refused as "overloaded" have no rounds. Their retries are [earned by answers](overload.md#twice-what-the-cluster-can-take).

### Cost

`go test -bench Send ./client` puts 350-byte payments through one client, real TLS and a validator that does nothing:
1.08, 1.18 and 1.23 µs of wall time each, with two allocations. One ticker and one heap serve every deadline.

## Routing by results

2027-01-04, from 9d17c31 to c621e84.

### The problem

Three faults were slow for reasons outside consensus, on separate machines at 170,000 payments a second.

- Under `cut-off` a validator took 3 s to say that it could reach no leader, and the client went back to it every 4 s.
  The longest wait was 2.7 s, or 4.2 s with two sites.
- Under `slow-validator` the p99 stayed near 400 ms. The client knew only silent validators and ones that settle nothing.
- After an election, the backlog set out for the new leader only once that had committed an entry and announced itself.

### The client

The client had a rule for silence, another that sent single late payments elsewhere, a timer that shunned a stream for 3 s,
and four ranks of stream. It now has one measure, a validator's *lag*: how long after the first final answer to a probe it gives
its own. A probe is one payment, sent to every validator at once (`client/routing.go`).

| measure | why not |
|---|---|
| each validator's mean wait | During an election every wait grows, but one that has been sent little looks best. Reasoned, not built. |
| the newest payment that each has settled | It compares different payments, so repeats and nearby groups bias it. Reasoned, not built. |
| lag on a payment that is still open (e90048d) | A slow copy catches up while the others wait for consensus. A validator that added 120 ms showed a lag of about 50, and kept half of its load or more. Worst second's p99 under `slow-validator` at 10,000 a second: 483 and 371 ms. |
| **lag on a payment that is already confirmed** | Chosen: 298 ms in the same run. An open payment is used only when nothing is being confirmed. |

Lags are compared with their median, because after an election the validators beside the new leader answer well before the rest,
and every provider would move to them. A validator's share falls gradually with its lag, for the same reason. In a model of five
providers whose surviving validators are 87% busy, the loss of two sites costs under 2% more signature checks over 12 s, and the p99
is back at 235 ms three seconds later (`TestProvidersShareTheSurvivingValidators`).

A validator that shares a faulty machine with a leader shows no lag until that leader is replaced, since until then no probe
settles anywhere. Waiting for 250 ms of lag after that cost too much, so a payment that is a second old moves at 50 ms. With the
fault widened to take in one validator, at 15,000 a second on a busy machine, the longest wait under `thin` fell from 1,790, 1,869
and 1,905 ms to 1,549, 1,728 and 1,734, and under `black-hole` from 1,442 and 1,466 to 1,233 and 1,244. Most of the rest is the eviction.

Probes are sent only after a payment has waited 250 ms, or while a validator at home is avoided. So a validator that is slow by less
than that is not noticed, and a provider whose home validator is down probes until it returns: ten payments a second at each validator.

The client did not get smaller. Its routing grew by about 130 lines, and has nine constants where it had four.

### The validator

"Try again" as soon as no leader answers would refuse the whole backlog in every election, and all of it would be verified twice. So
every replica now answers a probe, and a validator gives up only if it hears no majority for 450 ms. It then refuses that group's
payments before checking signatures. It goes on probing for 10 s, or on very slow links each retry would be refused before its answer came.

### A change of leader

A replica announces itself when it becomes a candidate, two round trips earlier than before, and holds requests until it leads. In the
simulator, on the reference network, with the longest wait in calm at 118 ms (`story/route_test.go`):

| longest wait from a validator's Submit (ms) | announced on leading | announced on standing |
|---|---|---|
| the coordinators hand over | 290 | 187 |
| the shards hand over | 243 | 199 |
| both | 265 | 225 |
| the leading site is cut off: at other sites | 663 | 589 |
| the same, at that site, until "try again" | 3,046 | 522 |

What is left of a hand-over is the payment's own first wait, half a round trip to name the successor, one for the votes, one for the
successor's first entry, and then an ordinary consensus round. The open batches are recovered within that same round.

### On real processes

These are `payday` at 40,000 a second on one busy machine, with one validator at each site. Nothing was measured at the peak.

| | longest wait (ms) | each later second's p99 (ms) |
|---|---|---|
| the coordinator's leader is stopped with SIGTERM, three runs | 334, 310, 328 | |
| a shard's leader, likewise | 241, 249, 258 | |
| `cut-off` | 856 | |
| `two-sites` | 870 | |
| `slow-validator` | 500 | 286 to 358 |

An earlier hand-over of the coordinator at 50,000 a second took 482 ms, in a run whose calm seconds reached 284. Under `slow-validator`
we aimed for a p99 of 300 ms. Our guess is that the validator, once relieved, lags so little that it wins back some of its load.

## A provider's own link

2027-01-05, since b6a3db1. Current. It adds to [the client's retries](#when-the-client-sends-a-payment-again) and [choosing a validator](#routing-by-results).

### The problem

A provider sent 8,000 payments a second over a link of 60 Mbit/s, which is 2.4 times what they need. After an outage of 25 s the link stayed full for good, and
payments were sent seven times and more. The client could queue 8 MiB for each stream, and timed a payment from when it joined that queue. So its own link made
validators look slow. It moved their payments, which no budget covered, onto the same link.

### What we chose

- **A window.** A validator now says how many payments it has read. The bytes that none has read are kept below the most that was lately read in a round trip plus
  250 ms. The rest wait in the client, oldest first, where waiting makes nothing late.
- **One budget.** Each reason for a refusal used to earn retries from every final answer, and had 1,000 a second besides. Now they share both. Moves used to be
  free. They now borrow, up to two seconds of traffic, since no answer can come until they have moved. Beyond that they wait their turn.
- **Ages.** A batch says how long its oldest payment has waited. We first sent a list of ages, which the reviewer showed could take 4 MiB to decode. A validator believes one second at most, so a liar gets ahead only of payments that came in the second before.
  We thought of charging an age against the provider's fair share, and did not: it would put an honest provider last just when its site had failed.
- **Warm connections.** A busy client pads each spare connection once, with 128 KiB, and asks for BBR on it.

We kept the probes, and a queue for each reason with a quarter of a lasting backlog's room for its newest payments. With strictly the oldest first, payments for a stalled shard would take every
retry. Routing has six constants, from which five more are derived. Before, it had those eleven and three more, each chosen by itself. One value changed: a silent stream is replaced after 4 s, and not 3. The backlog's constants are as they were.

### What failed

A burst of ten seconds' worth of the link, in the sender's model, shows how much is sent twice.

| | copies of each payment |
|---|---|
| The window leaves out any validator that lags | 1.26, in a model whose link was a little too generous |
| and nothing is moved for lag while the window is full | 1.09 to 1.12 |
| and a validator that lags is left out only if the link is far from busy | 1.09 to 1.13 |
| and a batch is at most a sixteenth of the window | up to 1.05 |
| and there are four probes a second while the window is full | under 1.05, the test's limit |

We guessed that the leak was in leaving validators out. It was the size of batches: a batch counts as delivered all at once, so large ones made the peak look higher, which allowed larger ones.

### On real processes

`thin-uplink.sh` of the outside trials, with the figures above, one run on a shared machine. Its generator has five clients, which share the link and know nothing of one another.
All 1,200,000 payments were confirmed. The link carried 25 Mbit/s before the outage, 42 during it, 58 for the 20 s after it, and 29 or less from 25 s after it. The longest wait was 40 s, of which 25 were the outage.

**We could not measure whether padding helps.** The table has every run of `bench --local --workload payday --fault two-sites` on real packets, as the longest wait in ms. The
machine's load was 60 to 180 on 32 cores, and its default was BBR already. The outside trials found that warm connections help only together with a quicker election, so we kept them.

| payments a second | before this change | no window, no padding | window | window and a little padding | window and 256 KiB |
|---|---|---|---|---|---|
| 20,000, in turn with the old client | 1477, 1466, 1495, 1679, 1752, 1462 | | | | 128 KiB: 1746, 1465, 1903, 1698, 1644, 1696 |
| 20,000 | | 1630, 1351, 1551, 6483 | 1464, 1519, 1880, 1441 | 1426, 1919, 1817, 1659 | |
| 25,000 | | | 1654, 1995, 5500, 10205, 2224 | | 2102, 1591, 1688, 1244, 1666 |
| 30,000 | 1605, 1668, 1602 | | | 2340, 1840, 12877 | |

**When cores were short, the new client's longest wait was 100 to 200 ms worse at the median, and we have not found why.** We then ran the clients in turn again, six times each. Ages did not yet reach the coordinator.

| | old client | new | new, without the window |
|---|---|---|---|
| 9,000 a second, all from the two sites that are lost; a load of about 20 | 1799, 1629, 1374, 1390, 1509, 1288 | 1572, 1311, 1422, 1328, 1137, 1285 | |
| 20,000 a second from all sites; a load of 24 to 155 | 1466, 1675, 1746, 1604, 1992, 1750 | 1853, 1529, 2254, 1563, 3657, 1815 | 1708, 1452, 1733, 2397, 2058, 1855 |

At 20,000, **two of six runs passed two seconds with the new client,** with or without the window, and none of six with the old.
The first of the old client's runs at 20,000 may have used the new one by mistake. On the quiet machine the new client was the quicker. We suspected the window, which can make a payment wait for a receipt.
But taking it out did not help, and in one traced run it was full for 33 ticks of all five clients together. 

**We later repeated it on eight cores that nothing else used, and did not find the new client slower.** That was `--rate 55000 --lose-sites 2 --duration 8s`, at 1587cc5 and
28626d8 in turn, with seeds 1 to 6. Servers and generator together took six to seven and a half of the cores.

| | longest wait, ms | median wait in the second before the fault, ms |
|---|---|---|
| old client | 2028, 1903, 1880, 2157, 2062, 1991 | 154, 136, 126, 134, 165, 134 |
| new client | 2726, 1897, 1412, 1862, 1803, 2879 | 169, 134, 132, 128, 141, 224 |

The old client passed two seconds in four runs, and the new one in two. Those two were the worst of all, and also the two that were slowest before the fault, when the
cores were nearly all in use. So we put the earlier difference down to the machine's load, though twelve runs cannot rule out a longer tail.
With the cores that full, either client misses the two seconds. One run of the old client with `--fault two-sites` at that rate collapsed when the sites returned, and we stopped it.
