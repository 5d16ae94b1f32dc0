# Ten thousand providers

10 January 2027, after a3b41ce9. Current, as [the second round](many-providers-under-load.md) amends it.

## The problem

A Go client opened 22 connections and 17 streams, whatever its load. Each stream was written every 80 ms, and the client called `Info` at five sites every three seconds.
On two cores, 50 clients cut the capacity from 24,700 a second to 3,400 and 4,900. A hundred that were almost idle cost the validators 1.01 cores, and 465 would have filled five validators' 2,048 connections.

With 10,000 providers at the peak, about 44,000 payments a second travel alone, each to two sites. Two heartbeats on each of those streams would by arithmetic cost 2.6 cores, and the calls of `Info` 2 more. So it was not enough to quieten idle streams.

## The design

- **One connection at each site,** which carries the stream and the questions, until the client is offered over 256 payments a second. Three would have been enough to reach two sites, but after a loss every client would then need a handshake, just when it can least wait.
- **A quiet stream** gets its first heartbeat 225 ms after a payment, by when most are answered. The client still leaves it after 350 ms. So the slack for a lost packet falls from 250 ms to 125, and a false alarm costs one copy.
- **Silence counts from when a response is owed.** A client that sends over 4 KiB in 250 ms first turns the heartbeats on again, since on a thin link its own bytes would pass for silence.
- **A client learns which other sites are lost only when it needs to.** At 275 ms of silence it sends each an empty message, and uses none until it has answered.
- **Probes are rationed:** one for 32 payments, or in four seconds, or in each second while a payment is late. Before, one late payment brought ten a second, to every validator.
- **Responses carry the map's version and the time,** so `Info` is called once a minute. Each site speaks for itself, and a thief can only cause more calls.
- **A connection's window is 64 KiB until it is used,** so that memory allows thousands. That needed [a server of our own](plain-calls.md).
- **The validator's fair queue is a heap.** It searched every waiting flow for each job, which is a million comparisons for a batch from a thousand providers.

## Wrong guesses

- We first tested only the idle streams. One that had just been sent a question looked sound, and got the lost site's payments: 840 ms with two sites lost, against about 600.
- A validator that had come back stayed "failing" until a probe settled there. An idle client has nothing to probe with, so it avoided its home for good.
- Heartbeats for a few seconds after any trouble were dropped on paper. One election would have turned them on at 50,000 streams.

## Measured

On two crowded cores, 100 clients that each sent one payment a second cost the validators 7,700 µs a payment, and waited 1,329 ms at the median. With quiet streams that was 1,700 µs and 191 ms, most of it the validators' idle cost.

**The bound at the peak has not been shown.** On one machine of 32 cores at 170,000 a second, five clients cost the servers 62 µs a payment. With 200 clients, f88cf4e6 settled half, and its generator took 20 cores.
With 3,000, 836acd12 did not end in 130 s, and kept 26 cores busy. We suspect the generator: each client syncs its own journal twice for a payment that travels alone, and its state every second, all on one disk.
That machine also allowed a process 20,000 descriptors, and a client needs six.

**Two later runs of 8424c3df failed too, and show that the generator is not the only cause.** Their host was noisy, and five clients at 130,000 a second had a median of 1.2 s there.

- 2,700 clients with no journals offered those 130,000: five sent half, 100 sent 350 each, and the rest 12 each. Under 10,000 a second settled. The servers had 14 cores and used 11.8, the validators about 9 of them.
  Two fifths of a validator's time went to writing responses, and a sixth to its workers, which have the lower priority and were refusing payments.
- 2,000 clients with their defaults, at 15,000 a second and with two sites lost, did not end in a minute, and kept 20 cores busy. We have no profile of that.

We infer a loop. Once payments are late, every quiet stream that has one gets four heartbeats a second, each refusal is a write, and the hundred busy clients' 1,700 streams get twelve. Those writes starve the workers.
What to try next: a bound on the share of a validator's time that responses may take, quiet spare streams for all but the largest clients, and a profile of the generator.
