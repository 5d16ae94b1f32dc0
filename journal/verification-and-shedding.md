# Verifying signatures, and refusing work

2027-01-04, from 0aa5868 to ce3d5ed. Current, but for when to refuse, which is replaced by [the rule for overload](overload.md#slow-is-not-full).

Signatures are most of a validator's CPU, so a validator decides what overload does to the cluster. Every figure here
is from a 32-core AMD EPYC that others were using heavily; the load average is given where it matters.

## How many signatures at once

`go test -bench GroupSizes ./internal/validator/verify`: µs for each payment of one signature, everything included. One run,
load average 7.

| badly signed | singly | groups of 12 | 128 | 1,024 |
|---|---|---|---|---|
| none | 41.6 | 25.7 | 20.6 | **20.0** |
| 1 in 8,192 | 39.6 | 27.4 | 20.8 | **19.8** |
| 1 in 1,024 | 34.0 | **26.3** | **26.3** | 52.8 |
| 1 in 100 | 34.6 | **27.6** | 45.8 | 41.6 |
| all | **33.3** | 61.6 | 49.9 | 48.2 |

The first column does the same work in every row, so it shows the noise. No one size is right. Each stream's recent
rate of bad signatures, p, sets its groups to 1/(8p), and a stream or provider with a recent one is kept out of others'
batches. Clean providers share batches, or fifty small ones would each pay nearly the single price.

How long to gather: one validator at 34,000 payments a second, its share of the peak, for 6 s, in alternation, load
average 95 to 120.

| gather for | validators' CPU, µs a payment | p50, ms |
|---|---|---|
| 3 ms | 29.5, 27.0, 28.8 | 141, 126, 138 |
| 10 ms | 26.9, 26.0, 27.6 | 139, 143, 140 |
| 25 ms | 21.5, 25.6, 25.7 | 143, 166, 178 |

I kept 10 ms. 25 saves perhaps 2 µs more, for about 25 ms of a wait that may be 300. A busy validator
[now waits 20](cpu.md#longer-beats-when-busy).

## When to refuse

A failover leaves a second's backlog, and refusing that only brings it back. Overload must be refused, or every wait
grows to the limit. A bound on length or age cannot tell the two apart, but their course can: a backlog shrinks. So a
line may be a second long until it has failed to shrink for 0.7 s, and is then held to 80 ms. Jobs are refused as they
leave the line, unread. Refusing them as they arrive would let the line run empty, which looks like recovery.

When a coordinator is the bottleneck, its refusals would come after the signatures are paid for. A throttle that learnt
from them came first. Now [each validator judges each group](overload.md#twice-what-the-cluster-can-take), by the same rule as a line.

## Who is refused

To make validators the bottleneck on a busy machine, the experiments gave each one worker that took 500 µs a signature
(1 ms singly), with batches and jobs scaled to match and every payment watched for repeats. The five could then verify
10,000 a second at most. Everything else was real: `kestrel-lab bench --local`, reference network, 10 s, load average 50 to 170.

At 20,000 a second, seven runs confirmed 9,407, 8,371, 9,124, 8,299, 8,670, 8,286 and 8,192 a second. I did not
measure the peak that the slowed workers really had, which is below 10,000 on so busy a machine; in one more run,
98% of the signatures checked had become confirmations. In the first, waits were normal 8 s after the overload
ended, 5 s of which is how long the generator kept retrying.

Payments confirmed a second, of 8,000 offered beside 8,000 a second of junk:

| design | junk is from | forgeries | resubmissions |
|---|---|---|---|
| equal shares for providers, and a fine for forgeries (3c28a1a) | another provider | 8,000 | 5,105 |
| a fine for repeats too (d3858d0) | another provider | 7,781, 8,000, 7,657 | 7,691, 8,000, 7,801 |
| the same | the same provider's other streams | 2,989 | 5,463 |
| shares for streams within a provider | the same provider's other streams | 6,910, 6,617, 7,020 | 7,255, 7,052, 7,088 |
| four times the fine | the same | 7,798, 7,352, 7,342 | 7,519, 7,350, 7,433 |
| **a smaller fine that lasts ten times as long, and short batches for forgers** (f02ae4b) | the same | 7,861, 7,938, 8,000 | 7,468, 7,575, 7,852 |

Status checks from another provider left all 8,000 in three runs of three.

Two guesses were wrong. I took equal shares to be enough, but a flood of valid resubmissions is then entitled to half.
And I expected a fine to cut a forger's share in proportion. It was forgotten as fast as ordinary use, so multiplying
it only added to the pause between the forger's batches.

## What is still weak

- Junk that is mixed into the same stream as good payments shares their fate.
- A flood is learnt, not foreseen. At this small scale good payments slowed for two or three seconds, and their p99 was 1 to 3 s.
- With the whole machine starved (60,000 a second, load average 200 to 270), almost nothing was confirmed: 396 a
  second. Nothing here helps when the replicas' own loops get no CPU.
