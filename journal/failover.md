# Fitting the loss of two sites into two seconds

## The problem

On one machine, losing two sites cost about 1.5 s. On separate machines, with real TCP over real delay, the first
try missed: 2,223 ms at worst, and 1,120 payments over 2 s. The set-up was five 4-core machines, one a site, with one
coordinator and two shards, 50,000 payments a second on the reference network. Sites b and c were cut off silently.

The logs split the time in two. New leaders took 1.0 to 1.2 s, against 0.7 in the simulated world. Then a second's
backlog took up to 1.0 s more to settle, with processors to spare.

## What we changed

1. **Connections were cold.** A validator's first frames to a new leader waited for a handshake, and that leader's
   links to its followers began as one connection and doubled every three round trips. Far peers now keep six
   connections for the log and two for payments open from the start. The price is sockets: 390 on each of those
   machines, against 170.
2. **The first entry of a term was refused.** With three sites left, only the one with the longest log can win, so its
   followers always lack something, and said so a round trip later. Their pulses had already told it what they
   lack, so it now sends that at once.
3. **The silence before an election** went from 500 to 400 ms. Pre-vote makes that safe from one stalled
   connection: three followers must all miss the leader.

| one run each | longest wait, ms | over 2 s |
|---|---|---|
| before | 2,223 | 1,120 |
| before, again | 2,014 | 147 |
| all three changes | 1,595 | 0 |

They were timed together, so we do not know what each is worth. [The record of runs](first-version-runs.md) has the runs at
170,000 a second.

## At the peak it was not enough

At 170,000 a second the longest waits were 1,709, 1,771 and 2,215 ms. We had each new coordinator leader log, ten times a
second, what came in, what was confirmed and how long its slowest vote took. That showed two separate things.

**The backlog trickled in.** The validators of one site needed 250 ms to hand a new leader what they held, and votes then took
450 to 610 ms where 160 is normal. The connections were open, but a receiver's window starts at 64 kB and grows only
with use. Listeners now ask for a 1 MiB buffer, which opens it from the start. At the same time the kernel's least
wait before it resends a packet went from 200 to 40 ms, where the kernel allows that.

**A handful of payments waited 400 ms longer than all the rest.** They spent the change of a payment confirmed just
before the loss. The change stayed staged until the new leaders had resolved it, so they were told *busy* twice, and took the
long rest that is meant to [part rivals](rivals.md). A shard can tell a staged input from a locked one, so it now votes
*early*, and such a payment always gets the short rest.

Twenty 8-core machines, four groups of each kind, sites b and c cut off silently, twice in each run:

| | worst second's p99, ms | longest wait, ms |
|---|---|---|
| before | 1,414, 1,279 | 1,924, 1,549 |
| wide windows and quicker resending | 1,094, 1,299 | 1,602, 1,630 |
| and the vote *early*, with other changes, on ten machines | 1,139, 1,203 | 1,252, 1,506 |
| the same on fifteen, with 800 million coins: three clusters | 1,274, 1,203, 1,261 | 1,454, 1,448, 1,523 |

We also thought of counting only quick attempts towards the long rest, which needs no new vote. Under overload every
attempt is slow, and rivals would never be parted, so it was not built. Padding would warm a window on any kernel,
but costs a megabyte for each of hundreds of connections, and was not built either.

## Wrong guesses

We expected the ranked successor to lead. Mostly it does not: site a is nearer to b than d is, so it usually has the
longer log when b vanishes. The groups end up scattered over the three sites, and payments take 245 ms instead of 155 until
the leaders gather at d ten seconds later.

We thought that opening connections ahead of need had made them warm. It had saved only the handshake.

## What is left

New leaders take 0.7 to 0.9 s: 400 ms of silence, then three round trips that each need all three sites. A heartbeat
faster than 100 ms could save some of the first, at the price of elections whenever a machine pauses. It is untried.
