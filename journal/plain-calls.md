# Plain calls

10 January 2027, after a3b41ce9. Current.

## The problem

The protocol's page told a program to send each payment to two sites, to the other three after 600 ms, and to repeat each refusal within 250 ms. On two cores, 2,500 a second that did so fell to under 460 after a pause of one second, and stayed there.
Each further payment cost the validators 230 µs, against 13 on a stream.

In a profile of one validator on crowded cores, a call took about 120 µs. Its handler was a quarter of that, its payment a tenth, and system calls a tenth. Most of the rest was the standard server of HTTP/2,
which passes each frame through three goroutines. **So refusing before the body is read, by itself, would have saved about a third,** and brought the next copy sooner.

## What changed

- **A server of HTTP/2 of our own,** `internal/base/h2`, on the frames and headers of `golang.org/x/net`. gRPC's transport has this shape, but serves neither Connect nor JSON. The standard server cannot give connections different windows either.
  Only callers that have finished mutual TLS reach it. HTTP/1.1 stays with the standard server.
- **Refusals are paced.** Beyond 2,000 a second for each core, a refused call's connection is not read until that refusal has been paid for. Holding each refusal for a while was dropped on paper: it fills the caller's places for calls, and then its connections are closed.
  A higher price for refusals would have bounded each provider, and not their sum.
- **`SubmitMany`** carries up to 4,096 payments, or their refs for the second site.
- **The advice** now tells a lost site from a slow cluster, by calling `Info`. Only what a lost site holds is sent again at once. All other repeats share a budget, and a call.

## Measured

One gateway on one crowded core, with 4,000 calls of `Submit` a second on one connection, took 133 and 137 µs a call with the standard server, and 93, 93 and 81 with ours. About a sixth of that is the payment.
**That misses the aim of 40,** and has not been measured on a quiet core. The profile is flat: reading the socket is 11%, Connect 18%, parsing headers 18%, and growing each call's stack 7%.

The rest are single runs on a quiet machine of 32 cores without IFMA. A program that follows the new advice sent 100,000 a second, for 23 µs a payment at the validators, where streams cost 18.5 to 21.
As two sites were lost its p99 was 1.6 s, and 395 of 1,200,000 payments took just over two seconds.

Five programs that follow the old advice, with Go's default of a new connection for every call that finds the others full, sent 15,000 a second. f88cf4e6 settled 1,200 to 4,100 a second.
Against 836acd12 the programs ran out of descriptors. **So the pace of refusals protects the validator, and does not save such a program from itself.**

Two later runs of 8424c3df, on a noisy host, bounded those programs' connections, and paused the coordinator's leader for a second.

| servers' cores | offered a second | settled |
|---|---|---|
| 8 | 10,000 by such programs | all, with a longest wait of 1.7 s and a median of 236 ms afterwards. A payment's two calls or more cost the validators 188 µs. |
| 4 | 12,000 by such programs, and 5,000 by Go clients | 4,600 before the pause, and 160 after it |

**So such programs can still bring down a cluster that is short of cores,** and the Go clients with it. The calls that are let in are not paced, and they run ahead of the workers. Next, bound the share of time that all calls take, and not only the refused ones.
