# What callers may cost

2027-01-04 and 05, from 2bf1338 on. Current, as its later parts amend the earlier ones. Each part's heading says what it replaces.

## Bounding strangers, and what providers pay for

2027-01-04, from 2bf1338 to cc40cbc. Partly replaced by [bounds on every caller](#bounds-on-every-caller), on dust and on floods from a provider's own address.

### The problem

Trials of d15d0f1 showed four ways to hurt a node without breaking any rule about money. Idle connections to the admin
port made a leader exit in 7 s, and 8,300 shut a validator's API. A revoked provider took a validator from 24 MB to
2.8 GB. A provider limited to one call a second filled its cores with decoding. And since limits counted payments, dust
could fill the shards.

### Connections

A plain cap on connections was the cause of the second failure, not its cure: whoever fills it first shuts out the rest.
So a port always accepts, counts strangers and known callers apart, and when either pool is full closes the oldest
connection of whoever has most. One package, `listen`, does this for every port.

Our first version closed the oldest by time of arrival. With handshakes taking turns, the oldest is the one whose turn has
just come, so a flood from one address could let none from there finish. A connection now counts as new when its turn comes.

### Prices

There is one table of prices, in ordinary payments, and each price goes both to the rate limit and to the fair share.
These options were weighed on paper, and only the last of each was built.

- **Refusing calls, or not reading them.** A refused HTTP/2 request has already been decrypted and buffered, and pings never
  reach a handler. Only the socket sees everything, so that is where bytes are charged and where a debtor waits.
- **One balance or two.** With one, a provider that sends several times its limit spends it all on being refused, and settles
  nothing. So work and traffic have a balance each.
- **What to ration against dust.** Counting every new coin would stop an honest wallet provider, whose purchases make the coins
  that some other provider's merchants sweep. Credit for merging coins can be replayed, since a validator cannot tell a first
  confirmation from a repeat. So only coins under 10 units count, with no credit. A threshold of 100 would make filling the
  shards ten times as dear, but 2% of the workload's prices are below it, which at the peak is four times the default allowance.
- **Small coins in bulk.** With that rule alone, 450 payments that each made 1,024 coins of 10 filled the shards of the attack's test.
  Counting every coin under 1,000 in a large payment would stop payrolls, in which a twentieth of the wages are that small. So
  they count only beyond half of the coins that a payment adds. Filling the shards in bulk now ties up fifty times as much money.
  Nothing bounds a provider's total, since that would need a shard to know who made each coin.

### Attacking the result

`TestAbusiveProviderDoesNotStopAnother` makes nine kinds of attack. These are single runs on a heavily shared machine, with the
attacker and all twenty nodes on the same four or eight cores, so they show only the large differences.

| attack | first version | what changed | afterwards |
|---|---|---|---|
| pings, with a limit of 100 | 0.97 cores | a byte costs 16 times as much, and the server's writes count | 0.13 cores |
| streams of empty messages, no limit | 746 MB, and an honest payment took 3.6 s | messages have a price, and every caller's traffic has a limit | 45 MB, 0.2 s |
| calls reset at once, no limit | 1,111 MB, 2.7 s | 512 calls on a connection, not 4,096 | 390 MB, 0.7 s |

We guessed that the last was contention for two locks. Removing it changed nothing (1,227 MB, 2.9 s). That attack is still the
dearest, and the guarantees say so. The provider limited to one call a second now adds nothing that we can measure: the validator
used 0.05 cores with its flood and without.

### What honest traffic pays

In one run of `payday` at 15,000 a second, a validator refused nothing, and its 67,894 payments added 158 coins of dust.
At 170,000 a second all day that would be 34 million, and the default for one provider is 67 million with eight shards
of 8 GiB. In a profile of that validator, the cost model had one sample of 135. It has not been run at the peak.

## Bounds on every caller

2027-01-05, since b6a3db1. Current. It replaces what [what callers pay for](#bounding-strangers-and-what-providers-pay-for) says of dust, and of a flood from a provider's own address.

### Memory and time

Deadlines were set for the paths that we expected, so a call to any other could park 8 MiB on each of thousands of connections: 3 GB in 44 s. Now every call gets
its deadline before its path is looked at, and only a stream and an audit put it off. A stream's writes must keep moving. Only providers and auditors are admitted.

Bytes that no call has read belong to the HTTP/2 library, which does not count them for us. So they are bounded by connections times the window. At 8 MiB, 1 GiB would allow a
provider 128 connections, and one client has up to five. So the window is 2 MiB, and the bound 512. The trials' attack now breaks the window, so it shows little. We added one that stays within it, which took 1,191 MB at its peak.

### A flood from the same address

We had written that a new connection cannot be told from a flood at its own address, and eased a test. The outside trials showed that it can, with a ticket in the first packet. We built
their design. The port leaves a connection with the kernel until its first bytes come, and counts it under its address and the ticket's provider together. We first left out the address, which would have let
anyone who saw a ticket crowd out its holder from anywhere. If a flood overflows the kernel's queue, SYN cookies bypass the waiting, and a ticket may be missed.

### Rationing coins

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

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

- A flood can keep a provider from opening connections if it comes from hundreds of addresses, but only if the provider has no ticket and has not called that validator from its address since the validator started,
  or else is at a new address and the flood has its ticket. So can one from the provider's own address, unless the provider offers a [ticket](../docs/protocol.md) that the attacker has not read on the wire. Tickets work only on Linux.

- Anyone who can reach an admin port learns from its health checks which node that is, and whether it is running and ready.

- One caller can hold about 900 MiB of a validator's memory, and all together 4 GiB. Go's collector can double that. A validator with under 4 GiB allows one caller less.
- A provider that [steers](../docs/protocol.md) everything to one coordinator can overload it. The busiest providers are then refused first.
- Extra outputs, the coins that a payment adds beyond two, have a daily allowance: one provider needs seven days to fill half-full shards with them.
