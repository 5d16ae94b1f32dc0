# 730. Running clients went on using the old coin key

Mended before any release. 2027-01-08. A leak: no money was at risk.

## How it showed

We replaced the coin key by the manual, while `kestrel wallet serve` made payments. Twenty seconds after `activate`, its new coins still had version 0, whose amounts the key's thief can read. They would have until its next start.

## Cause

The client took the key version only when it connected. The feature's test used only commands, each of which connects afresh.

There were two smaller gaps of the same kind.

- `activate` returned before the validators had the new map. The payment that we made next had version 0.
- A validator that lacked the new key named the old version in `Info`. A client that asks one validator, as the JavaScript example does, would believe it.

## The cure

The client follows the version as it does the list of validators, on three sites' word. `Info` gives the map's version, whatever the validator's file has. `activate` waits for the validators.
The tests are `TestARunningClientTakesANewCoinKey`, `TestAValidatorThatLacksTheNewKeyDoesNotAdviseTheOldOne`, and the feature's own, which no longer waits for the map itself.

A running program of bccdaaf2 still needs a restart. An order or a reservation from before the change still makes coins of the old version, since its bytes are fixed.
