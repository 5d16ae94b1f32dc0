# Bounding strangers, and what providers pay for

2027-01-04, from 2bf1338 to cc40cbc. Partly replaced by [bounds on every caller](doors.md), on dust and on floods from a provider's own address.

## The problem

Trials of d15d0f1 showed four ways to hurt a node without breaking any rule about money. Idle connections to the admin
port made a leader exit in 7 s, and 8,300 shut a validator's API. A revoked provider took a validator from 24 MB to
2.8 GB. A provider limited to one call a second filled its cores with decoding. And since limits counted payments, dust
could fill the shards.

## Connections

A plain cap on connections was the cause of the second failure, not its cure: whoever fills it first shuts out the rest.
So a port always accepts, counts strangers and known callers apart, and when either pool is full closes the oldest
connection of whoever has most. One package, `listen`, does this for every port.

Our first version closed the oldest by time of arrival. With handshakes taking turns, the oldest is the one whose turn has
just come, so a flood from one address could let none from there finish. A connection now counts as new when its turn comes.

## Prices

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

## Attacking the result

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

## What honest traffic pays

In one run of `payday` at 15,000 a second, a validator refused nothing, and its 67,894 payments added 158 coins of dust.
At 170,000 a second all day that would be 34 million, and the default for one provider is 67 million with eight shards
of 8 GiB. In a profile of that validator, the cost model had one sample of 135. It has not been run at the peak.
