# A confirmation that a payee can check offline

2027-01-10, from f88cf4e6. A design, which is not built. Its costs are estimates, from the unit costs that it names.

## The problem

A sale should have a p50 of 230 ms. But [the payee's look-up](phones.md#the-payees-look-up) is a second round of consensus, asked of two sites. On the reference network its floor is about 140 ms: 22 to the second site,
25 to the leader, 45 to commit, and the same way back. It begins only after the payment, which has the same floor. No tuning brings the two under 280 ms.

## What proofs lack

`Proofs` returns a P-256 signature of one payment's id from each replica of its coordinator. Two sites' signatures prove it, under keys that the central bank publishes. That suits a dispute.

| at the peak | today |
|---|---|
| CPU | Five signatures of about 25 µs, which is twice the whole payment's cost. |
| rate | Each replica signs on one goroutine, so a coordinator gives about 40,000 a second. |
| wait | It is a separate call, of at most 64, and succeeds only once followers have applied the Decide. So it is no quicker than a look-up. |
| the payee | It verifies two signatures for each payment. |

## The design: sign each Decide once

1. As it applies a Decide, each replica builds a Merkle tree of the confirmed payments' ids, with a subtree for each validator's part of the batch.
2. It signs the root, the network and the count of restores, and sends the signature to the leader beside its witness's checksum.
3. With two sites' signatures, the leader sends each validator those, and the path to its subtree. The validator knows the ids below, so it builds the rest.
4. A stream that has asked for it gets each root once, and a path for each payment. The payer hands the payee the path, the two signatures and the excerpt of format 3 that shows its coin.

A replica holds a payment's tag and tail, and not its id. Those are the id enciphered under a key that coordinators have, but for the few bits that steering takes. So the Admit must carry those bits, which needs a level. A leaf is a hash of the id, so a path tells nothing of its neighbours.

| cost for each payment | estimate |
|---|---|
| Five replicas decipher the id, and hash a leaf and a node. That is two blocks of AES and three of SHA-256, in lanes. | 0.6 µs |
| They sign 50 entries a second each. | under 0.1 µs |
| The validator builds the subtree, and copies a path. | 0.3 µs |
| between sites | under 1 byte |
| to the provider: a path of 12 hashes, for 3,400 payments in a batch | 384 bytes, or about 35 if a large provider takes its subtree whole |
| from payer to payee | about 550 bytes, and the excerpt |
| the payee's bank: 13 hashes, and two signatures for each root that is new to it | about 2 µs at a large bank, and 150 on a phone |
| the wait beyond the confirmation: the next entry, and its commit | 55 to 85 ms |

So the cluster would spend about 1 µs, against 7 to 12 for the look-up, and a sale would be the payment and about 70 ms. That meets 230 ms only if the payment takes under 160. The signatures could also replace the client's question to a second site.

Signing at the confirmation itself would save those 70 ms. But only the coordinator's leader knows the outcome then, and one stolen key must prove nothing. The payee would need the shards' votes, each signed by two sites, and the map of ranges, which shows what the coin key hides.

## What it does not say

- **That the coin is still unspent.** Only the payee's key can spend it, so the payee's own record of coins that it has taken is enough. It needs that record today too. A coin with several owners or clauses still needs a look-up.
- **That no restore has lost the payment.** A payee with old keys cannot know of one. It should take no proof of a payment that expired long ago, and fetch the keys daily.
- **Anything, after a failover.** A new leader has no signatures for old entries. The payer then falls back on `Proofs`, or the payee on `Coins`.
