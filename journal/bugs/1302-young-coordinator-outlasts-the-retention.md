# 1302. A coordinator that is younger than the retention keeps outcomes too long

Mended. 2027-01-09. It was never released.

## How it showed

An outside test of the operator's tools added a coordinator after setting a retention. It kept outcomes longer by all the time between the two.

## Cause

The pruner's clock started at the retention's date, unless it was set by the log's very first entry. Since [bug 906](906-old-map-deletes-outcomes.md), a node hides the retention until after that.

## Fix

The clock starts no earlier than the ledger's oldest payment, which replaces that special case. The test is `TestACoordinatorThatIsYoungerThanTheRetentionPrunesOnTime`. The tester's script holds. It costs nothing.

## Attack

None yet.
