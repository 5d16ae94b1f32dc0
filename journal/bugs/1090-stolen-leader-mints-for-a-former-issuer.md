# 1090. A coordinator's stolen leader can mint with a former issuer's keys

Open. 2027-01-09. It is K35, which a review of format 3 found by reading.

## How it shows

Followers check an order's signatures, but take their leader's word that the shards voted for it. So they count a former issuer's mint, whose authority coin is long spent, and the audit balances. `TestAStolenLeaderCountsNoMintOfAFormerIssuer` shows it.

## Cures that were considered

None was built.

- Followers could refuse an order that does not fit the logged issuer of [bug 1083](1083-old-holders-mint-at-a-silent-coordinator.md). But the thief can log another, and must be able to, since a change can be called off.
- They could refuse a shorter lineage than one that they have confirmed. That protects only the groups that have seen such an order.
- Each group could sum the authority coins that its orders made, less those that they spent, and an audit could add those sums up. That would expose the mint at any group. It needs a starting value for clusters whose early orders are not recorded.
