# 1127. A validator's restart grants each provider a fresh ration

Mended. 2027-01-09. It is half of K46 in the list of bugs at 1bac1a95, from a review of the limits.

## How it showed

A provider that had used its day's extra outputs got as many again after each restart of a validator.

## Cause

The ration was kept only in memory.

## Fix

The validator saves each provider's use in `rations.json`, within a second of a change and as it stops. No payment waits for that, and a damaged file is logged and passed over.
We did not start each ration nearly empty, which would refuse honest payrolls for hours after every upgrade.

A crash forgets up to a second's use, and the payments that were under way. A move or a new disk forgets all of it. The two free coins of each payment, which are the other half of K46, are still bounded only by the rate limit.

Those have no cure within the published prices. An honest bank's purchases each add a coin or two, which merchants merge through other providers, and shards cannot say who made a coin.
So a validator sees the same payments from that bank as from one that fills the shards, and must settle the bank's up to its rate limit. `TestAProviderCannotFillTheShardsTwoCoinsAtATime` shows it, and fails.

## Tests

`TestARestartGrantsNoFreshRation` and `TestARationIsEarnedWhileItsValidatorIsDown`.

## Cost

One small synced write a second while extra outputs are being made. A validator whose disk hangs in that write must be killed to stop it.

## Attack

A second tester killed all validators again and again, and the use was kept. A file that held only `null` did no harm.
