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

## The checks in full

[The guarantees](../docs/guarantees.md#a-replica-whose-memory-is-wrong) give what follows from these for an operator.

- A shard's votes count only once its leader and a replica at another site, its *witness*, have cast the same. A leader likewise needs a witness
  to decide a batch, to repeat an outcome, and to say "expired", "undecided" or "too old to say". Older outcomes are checked against stored sums instead.
  The state of a coin is told only once two sites' replicas have found the same. While a group has no two replicas that agree, its payments wait.
- Every replica checks its coins and outcomes against their sums, in rounds of at most eight minutes. An audit reads only ranges that pass that check, from a replica whose results another has had too.
- While there are new entries in the log, the replicas compare a checksum of their state about once a second. Any difference raises an alarm.
  A replica that more others contradict than support is *outvoted*. It still keeps the log and votes in elections, but it answers nobody, saves no checkpoint and gives its state to nobody.
  That lasts across restarts, until it takes a peer's state. It does so once three others vote, or all that do not are up and cannot read their promises, or its log is full.
- A copied state is no second opinion until another site's state has agreed with it, so copies of a wrong state never outvote the right one.
  Replicas that are tied, or that are all outvoted, load the last checkpoints that a peer confirmed, and apply the log again.
- What only one node has, such as a leader's count of votes or a validator's keys, requests and answers, is kept twice or with a checksum. If it has changed, the process stops.
  A message that has changed on its way between two nodes is dropped.
- A committed entry of a known format that fails its check is refused alike by every sound replica. That raises an alarm, and stops none of them.

These are the other ways in which memory can be wrong, under which the money is not safe.

- Nothing guards a value at the moment when it is computed or decoded, a pointer, a length, the buffers of a validator's HTTP server, or the program itself.
  A shard's locks have one parity bit for each bucket of its index, which two flips defeat.
- A wrong state can become the only one, if the same replica's files are damaged too, and each of the four others has lost its own state or was already beyond the reach of the log.
- If replicas are still tied after they have loaded their checkpoints again, they go on with the alarm raised, and the leader may be one of the wrong ones.
- If a bug makes all five wrong in the same way, no comparison shows it. An audit may.
