# 1425. The test of killed wallets depends on the machine's speed

Mended. 2027-01-09. Listed as K123.

## How it showed

`TestKilledWalletLosesNoCoinAndCountsNoneTwice` needs 100 payments and one merge. A busy machine made 82.

## Cause

Each life lasted up to 200 ms, however little the machine did in that time.

## Fix

A life also lasts for its share of 25 answers from the cluster. The demands are the same, so a wallet that needs many more answers for a payment still fails. One that hangs now does too.

## Tests

On one crowded core, the old test confirmed 135 and 153 payments, with 2 and 4 merges. The new one confirmed 440 and 425, with all 12 merges.

## Cost

It takes twice as long there. It no longer fails a wallet that only uses more of the processor.

## Attack

Nobody has attacked the fix yet.
