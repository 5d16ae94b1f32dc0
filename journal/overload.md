# Twice what the cluster can take

## The problem

The aim is that 90% of the peak still confirms. Validators [shed by delay](verification-and-shedding.md), and that
works while they are the bottleneck. On 40 cores in ten machines they were not: each machine ran a validator, a
coordinator replica and a shard replica, and the two machines that led were at 100%. That cluster holds 300,000 payments
a second, and touched 335,000. Offered 650,000, it confirmed 189,000 a second, and fewer as time went on.

A coordinator refused work only at 131,072 payments, which was well over a second's worth. At that age validators send
a payment again, the leader repeats its Prepares, and clients try other sites, so a long queue made its own load.

## Options

| design | offered a second | confirmed a second | of the 300,000 that it holds |
|---|---|---|---|
| a bound on the number of payments alone | 650,000 for 15 s | 189,000 | 63% |
| also a bound on their stay (`gate.go`, kept) | 650,000 for 20 s | 247,000; 263,000 once the gate had closed | 82%; 88% |

One run each, with `--patience 5s`, so a payment that confirmed later than that counts as lost. Both were back to
normal waits 8 to 9 s after the overload ended, 5 s of which is the clients' retrying. No answer was wrong.

The gate divides the payments at work by the rate at which they leave. When that stay has been over 450 ms for two
seconds, it holds the number to what 450 ms allows. The two seconds let a failover's backlog be worked off.

A fixed, smaller bound was ruled out by a run for [the CPU](cpu.md): a bound that a failover's backlog passes sends
payments over 2 s.

Two earlier changes came from runs on a starved machine, where goodput fell to nothing. A shard now logs a repeated
Prepare without its hashes, so that falling behind does not give it more to write. And [timeouts stretch](elections.md)
when round trips do.

## The aim is missed

What is left, we believe, is the cost of saying no. Under that load clients got 850,000 answers of "try again" a second,
each for a payment that had been received and, mostly, decoded and hashed, on the same four cores as the leaders.
Validators on machines of their own should not have this problem; we did not measure that. Nor did we try running
verification at a lower priority, or a limit in the client on payments in flight.
