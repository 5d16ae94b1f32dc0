# Bounds on every caller

2027-01-05, since b6a3db1. Current. It replaces what [what callers pay for](costs.md) says of dust, and of a flood from a provider's own address.

## Memory and time

Deadlines were set for the paths that we expected, so a call to any other could park 8 MiB on each of thousands of connections: 3 GB in 44 s. Now every call gets
its deadline before its path is looked at, and only a stream and an audit put it off. A stream's writes must keep moving. Only providers and auditors are admitted.

Bytes that no call has read belong to the HTTP/2 library, which does not count them for us. So they are bounded by connections times the window. At 8 MiB, 1 GiB would allow a
provider 128 connections, and one client has up to five. So the window is 2 MiB, and the bound 512. The trials' attack now breaks the window, so it shows little. We added one that stays within it, which took 1,191 MB at its peak.

## A flood from the same address

We had written that a new connection cannot be told from a flood at its own address, and eased a test. The outside trials showed that it can, with a ticket in the first packet. We built
their design. The port leaves a connection with the kernel until its first bytes come, and counts it under its address and the ticket's provider together. We first left out the address, which would have let
anyone who saw a ticket crowd out its holder from anywhere. If a flood overflows the kernel's queue, SYN cookies bypass the waiting, and a ticket may be missed.

## Rationing coins

The old ration looked at values, and a payment that made 511 small coins beside 511 large ones got past it. A coin takes the same memory whatever it is worth, so now only the count matters.

| question | chosen | not chosen |
|---|---|---|
| Which coins count? | Those that a payment adds beyond two. | All of them. Purchases add billions a day, which merchants merge through other providers, so no ration could tell them from an attack. |
| Does a merge earn credit? | No. | One merge sent to all validators at once would earn it at each. |
| How is a copy known? | The validator asks for the payment's outcome first, and waits up to 250 ms. It remembers each charge until the final answer, and gives it back if every copy is refused. | A mark on the coordinator's answer would cost no wait, but every replica that answers would have to agree on which copy was first. |

Copies that reach several validators before the payment settles are charged at each, once. About one payment in 2,000 of `payday` has dust, and waits one more round of consensus.
That workload adds an eighth of a coin of dust for each payment, so a single provider at 170,000 a second uses up the default ration of six shards in about 40 minutes. So a funded cluster starts with a ration that no benchmark can use up.

We first kept the charge of any payment without a final answer. The reviewer used up a ration with five payments that had no money behind them, and whose expiries were too far off.

A real bound needs a sponsor in each coin, and so a new format of payment. [The guarantees](../docs/guarantees.md) say how long filling takes without one.
