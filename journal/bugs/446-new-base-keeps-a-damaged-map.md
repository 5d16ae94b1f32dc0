# 446. The base that follows damage still needs the damaged map

Mended. 2027-01-08.

## How it showed

A store was emptied under a running backup, which raised its alarm and took a new base. `prune` then refused with any period, so `verify` went on failing. Only the next base, an hour later, would have ended that.

## Cause

A base stored the map, `cluster.toml` and `ca.pem` afresh at its end. The records from its beginning until then are its own too, and named the lost copies.

## Fix

It stores them before it begins.

## Tests

`TestTheBaseThatFollowsADamagedMapLeavesItBehind`.

## Cost

Three small objects for each try at a base that fails, until they are pruned.
