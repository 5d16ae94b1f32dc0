# 1090. A coordinator's stolen leader can mint with a former issuer's keys

Partly mended, from level 2 on. 2027-01-09. It is K35, which a review of format 3 found by reading.

## How it shows

Followers check an order's signatures, but take their leader's word that the shards voted for it. So they count a former issuer's mint, whose authority coin is long spent, and the audit balances. `TestAStolenLeaderCountsNoMintOfAFormerIssuer` shows it.

## Fix

Each group's log holds the last successions that are known to have settled. On every replica, an Admit refuses a mint or redeem whose lineage does not lead through the latest issuer. Such money is then not counted, and the audit fails.
A group learns of a succession from its own orders, or from two sites of another group, which its leader asks while the operator expects another issuer. Every replica checks the lineage's signatures.

The tests are those of `holders_test.go`.

## Cures that were not taken

- Going by the logged issuer of [bug 1083](1083-old-holders-mint-at-a-silent-coordinator.md): the thief can log another.
- Refusing a shorter lineage: a first issuer that has returned may mint with none.
- Having audits add up the authority coins that were made and spent: an upgraded cluster has no starting value.

## Cost

While a change is expected, or has been called off before any succession, each leader asks the other groups' replicas every two seconds. A returning issuer's mint without its full lineage is too early for that long.

## What is left

- An upgraded or restored cluster knows of no succession until its next order. A leader that is stolen before the succession can keep its group from learning of it. An issuer that is in its second turn is not protected from those that came after its first.
- The leader can still pay a signed mint, or keep a signed redeem, for itself. The total is then just what the issuer signed, so no sum shows it. That is a coin changing hands, by [a replica that lies](../a-replica-that-lies.md).

## Attack

A second reader's report: "Only read it, for issuers that return and for restores, and found no sure fault."

## The expected failure

`TestAStolenLeaderThatHidesASuccessionCountsNoMintOfAFormerIssuer`.
