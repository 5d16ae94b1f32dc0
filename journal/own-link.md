# A provider's own link

2027-01-05, since b6a3db1. Current. It adds to [the client's retries](client-retries.md#when-the-client-sends-a-payment-again) and [choosing a validator](client-retries.md#routing-by-results).

## The problem

A provider sent 8,000 payments a second over a link of 60 Mbit/s, which is 2.4 times what they need. After an outage of 25 s the link stayed full for good, and
payments were sent seven times and more. The client could queue 8 MiB for each stream, and timed a payment from when it joined that queue. So its own link made
validators look slow. It moved their payments, which no budget covered, onto the same link.

## What we chose

- **A window.** A validator now says how many payments it has read. The bytes that none has read are kept below the most that was lately read in a round trip plus
  250 ms. The rest wait in the client, oldest first, where waiting makes nothing late.
- **One budget.** Each reason for a refusal used to earn retries from every final answer, and had 1,000 a second besides. Now they share both. Moves used to be
  free. They now borrow, up to two seconds of traffic, since no answer can come until they have moved. Beyond that they wait their turn.
- **Ages.** A batch says how long its oldest payment has waited. We first sent a list of ages, which the reviewer showed could take 4 MiB to decode. A validator believes one second at most, so a liar gets ahead only of payments that came in the second before.
  We thought of charging an age against the provider's fair share, and did not: it would put an honest provider last just when its site had failed.
- **Warm connections.** A busy client pads each spare connection once, with 128 KiB, and asks for BBR on it.

We kept the probes, and a queue for each reason with a quarter of a lasting backlog's room for its newest payments. With strictly the oldest first, payments for a stalled shard would take every
retry. Routing has six constants, from which five more are derived. Before, it had those eleven and three more, each chosen by itself. One value changed: a silent stream is replaced after 4 s, and not 3. The backlog's constants are as they were.

## What failed

A burst of ten seconds' worth of the link, in the sender's model, shows how much is sent twice.

| | copies of each payment |
|---|---|
| The window leaves out any validator that lags | 1.26, in a model whose link was a little too generous |
| and nothing is moved for lag while the window is full | 1.09 to 1.12 |
| and a validator that lags is left out only if the link is far from busy | 1.09 to 1.13 |
| and a batch is at most a sixteenth of the window | up to 1.05 |
| and there are four probes a second while the window is full | under 1.05, the test's limit |

We guessed that the leak was in leaving validators out. It was the size of batches: a batch counts as delivered all at once, so large ones made the peak look higher, which allowed larger ones.

## On real processes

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
But taking it out did not help, and in one traced run it was full for 33 ticks of all five clients together. This needs repeating on separate machines.
