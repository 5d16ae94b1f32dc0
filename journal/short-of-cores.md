# When cores are short

2027-01-08. Current. It amends [the client's retries](client-retries.md) and [after the election](after-the-election.md). See [bug 75](bugs/75-scarce-processors.md).

## The problem

A cluster that was offered more than its cores could carry settled far less than it could. Twelve threads, shared with the generator, were offered the peak. They settled 7,000 to 26,000 a second for four seconds, with eight elections.

The generator and its delay line take three to five cores, so that run starved the network too. For the rest we ran `bench --local --workload payday --duration 11s`, and after three seconds
confined the nodes to a few threads with `taskset`, and the generator to the others. Unless we say otherwise, the machine had AVX-512 IFMA and other work shared its caches. **Each figure is one run.**

## What grew with lateness

| suspect | what we found |
|---|---|
| clients move payments | Yes. They moved 30,000 to 137,000 a second, each to be verified again and to wait in the leader's line again. Ten threads that had settled 168,000 a second fell to 102,000 as the moves began. |
| leaders starve | Yes. The leaders are the busiest processes, so they wait longest for a core. They then hand over or are evicted, which costs about three seconds at a third of the rate. |
| copies to further checkers | No. Checkers stamped about as many payments as validators took, and dropped almost none. |
| handshakes, garbage | Neither stood out in a profile of the nodes. |
| retries | They add a tenth to a third to what is sent, and are refused unread. At the client, their heap of timers took 0.28 of a core. |

## Clients keep their payments

From 57 to 98% of the moves came from the rule for a *clogged* way, and most others from silence. A validator that gets no core for 200 ms looks like either, and each does in turn.

The client now follows the waits of its confirmations, by at most 0.4 s in each second in which answers come. Twice what that exceeds 250 ms is added to the lag and the silence that a validator is allowed.
A failover has no answers, so it adds nothing. New payments still avoid a validator that lags, since that costs no work.

Three threads were offered 100,000 a second, with both clients side by side. Moves fell from 211,000 to 8,600, and the copies in the busiest second from 212,000 to 129,000.
**By itself that did not raise the rate,** which was 26,000 to 43,000 against 21,000 to 53,000, since in the second run the leaders changed.
The price is that a site which vanishes during a backlog is left later: by up to two seconds as first built. A reviewer found that this never faded, and it is now capped and fades with time.

## Verification gives way

A validator that is behind verifies at a lower priority, so that the queue stands where it can be refused. It had a ninth of an ordinary thread's share. But verifying has become so cheap that it is a tenth of what a payment costs.
Fifteen such threads weigh as much as 1.7 ordinary ones. They get a tenth of the cores only when 17 are waiting, so they went on letting work in until each replica ran at a quarter of its speed.

These are thousands of payments settled in each second, on five threads that were offered 170,000. A payment costs 40 to 45 µs there, so they could carry 110,000 to 125,000. All three have the new client.

| niceness | share | each second | elections |
|---|---|---|---|
| 10 | 1/9 | 108 127 51 56 15 58 112 134 | 9 |
| **15** | 1/28 | 91 138 106 117 95 138 136 125 | 0 |
| 19 | 1/68 | 118 103 121 99 97 115 152 112 | 0 |

We took 15, since unrelated work on the host starves those threads too. A starved thread also holds up its whole process whenever Go stops the world. On a full CI machine, one lone payment was then told to try again.
We did not show that this was the cause. But a load of under 32 KiB a batch could starve no replica, and is now verified at the usual priority.

Niceness counts only within a control group that has a share of the processor. So it does nothing between nodes in separate containers, or in systemd units once the `cpu` controller is on. We did not run either.

## Both together

These ran in turn on a quiet machine without IFMA, with seven threads for the nodes. The host took 0.6 of a core from the first pair, whose payments cost 75 µs and not 50 to 58.

| | thousands settled a second, mean of the eight | elections | longest wait, s |
|---|---|---|---|
| before | 83, 122, 140 | 3, 0, 0 | 8.1, 5.3, 4.5 |
| after | 98, 147, 146 | 0, 0, 0 | 6.7, 5.1, 3.6 |

## What failed

- We looked for a sign in the followers' heartbeats that all hosts are short, so that a leader would stay. Followers sleep often, so the kernel serves them promptly: their timers were under 2 ms late while the leader's were 5 to 18.
- When the load ends during an overload, the payments that a client has held back leave at a trickle for a second, and then all at once. We let their answers earn as retries do.
  In the client's model that swung, and five seconds of work took 8.5 s and not 6.9, so we took it back. After any refusal, an answer earns a sixteenth of a copy, which assumes that new payments keep coming.
