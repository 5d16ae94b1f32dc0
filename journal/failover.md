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

They were timed together, so we do not know what each is worth. [Performance](../docs/performance.md) has the runs at
170,000 a second.

## Wrong guess

We expected the ranked successor to lead. Mostly it does not: site a is nearer to b than d is, so it usually has the
longer log when b vanishes. The groups end up scattered over the three sites, and payments take 245 ms instead of 155 until
the leaders gather at d ten seconds later.

## Left untried

Sending padding to warm a link's windows, and a heartbeat faster than 100 ms. The margin is about 300 ms, which a
second fault in the middle of a failover would use up.
