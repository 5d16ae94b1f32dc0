# When the client sends a payment again

## The problem

Sending the same bytes again is always safe, but never free: a copy that gets past the validator's cheap refusals costs
a signature check. Three targets pull in different directions.

- Two sites vanish without a reset, and no payment may take over 2 s, of which the servers' own failover takes about 1.
- A live validator whose leader has died is just as late, and so is every other. Resending then only adds work.
- A shard is away for 20 s. A million payments wait, must settle within 10 s of its return, and must not hurt the rest.

All decisions are made by one dispatcher with no clock or goroutine, so the figures marked *model* come from
`go test -v ./client`, which runs it against five simulated sites with a round trip of 100 ms. The losing options there
were small edits to constants or to one loop, and were not committed.

## Telling a lost site from a waiting one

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

## Pacing "try again"

A stall of 20 s, with 4,000 payments a second offered and half of them refused (model):

| | copies in the busiest second | backlog drained in | longest wait through a 1.1 s stall |
|---|---|---|---|
| back off by an eighth of the payment's age, up to 0.5 s | 81,668 | 0.8 s | 1.38 s |
| the same, up to 5 s | 54,880 | 3.7 s | 1.41 s |
| **up to 0.5 s, and each reason's backlog goes round once in a quarter of the trouble's age** | 11,200 | 5.5 s | 1.53 s |

Raising the cap helps less than I expected. Every newly refused payment starts with short waits, and in an outage new
ones never stop coming. The age that matters is the trouble's, not the payment's.

## A wrong guess: that "overloaded" would be signal enough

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

Payments that are refused as "overloaded" have no rounds. Their retries are [earned by answers](overload.md).

## Cost

`go test -bench Send ./client` puts 350-byte payments through one client, real TLS and a validator that does nothing:
1.08, 1.18 and 1.23 µs of wall time each, with two allocations. One ticker and one heap serve every deadline.
