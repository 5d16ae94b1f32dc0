# Why five sites cannot tolerate a replica that lies

2027-01-09. This is K33 in the list of bugs at 1bac1a95. The thief of one replica of a coordinator or a shard can make or destroy money. The two tests named `TestKnownLimit` in `internal/lab/attack` show it.

## The proof

Payments must settle with any two of the five sites lost, and no timeout may decide one. So any three sites must be able to decide alone.

Let site c lie, and let the network part a and b from d and e. To a and b, c behaves as an honest site would if d and e were lost, and the three confirm a payment of some coin. They must, since nothing tells this run from the honest one.
To d and e, c behaves as if a and b were lost, and those three confirm another payment of the same coin. Signatures do not help, since each side sees only true messages. They would show afterwards who lied.

In general, two quorums of q among n sites share 2q - n. For one of those to be honest beside one liar, 2q - n must be at least 2. To go on without two sites, q must be at most n - 2. So n must be at least 6.

A second reader found that the proof holds, and corrected our count for a silent liar, below, from seven to eight. That reader also showed its limit: it covers only telling two sides different things.
It does not show that honest replicas must accept a payment or an order that nobody signed. That part of K33 is open, and may have a cure, such as having each replica check the stamps.

## The options

| option | what it costs |
|---|---|
| Quorums of four among five | Two lost sites stop all payments, which breaks the first promise of availability. |
| Six sites, with quorums of four | A sixth site. If the liar may also fall silent beside two lost ones, q is at most n - 3, which takes eight. Raft must give way to a protocol in which each replica checks what the leader claims. |
| Trusted hardware that numbers each replica's messages | It moves the trust to a maker of chips, and still needs such a protocol. |
| Trust the replicas, and detect | A theft can do harm until an audit shows it. |

We keep the last. None of the others was built. Stamps take the validators, which face the providers, out of what must be trusted. [The page on security](../docs/security.md) says what an audit can miss.

Two layouts still fall to one theft of another kind: a cluster with no checkers, and a site whose validator and checker share a host. We do not refuse them, since every upgraded cluster begins as the first, and any with five hosts is the second.

Neither has a cure of its own. Without a checker, only the validator has the coin key, so nobody else can tell that a swap is what its owners signed, and we promise that an upgraded cluster settles payments before it has checkers.
A site's only host also has a replica of every group, so its thief is the liar above, whichever site's stamps we might require. The expected failures are `TestAStolenValidatorTakesNoCoinBeforeThereAreCheckers` and `TestTheThiefOfASitesOnlyHostMakesNoMoney`.
