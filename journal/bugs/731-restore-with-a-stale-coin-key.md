# 731. A restore with a stale `offline/` dropped true claims

Mended before any release. 2027-01-08. Confirmed payments would have been lost.

## How it showed

We planned a restore from a store and a copy of `offline/` that were both from before a new coin key, with every provider's claims. The plan called 7 of the 99 true claims invalid, and said that the ledger balanced.
With the latest `offline/` it refused none.

`kestrel backup verify` also passed the current store with the stale copy, although a restore refused that pair. After the next base it would have said that the money did not balance.

## Cause

The restore compared the key file only with the maps that survived. Like the validator before it, it took an unknown key version for a fault of the payment. `verify` compared the file with no map.

## The cure

A confirmed claim with an unknown version stops the plan, which says where to get the key. One that was never answered does not, since anybody can send such a payment. `verify` compares the file with the store's newest map.
The tests are `TestAConfirmedClaimIsNotLostForWantOfItsCoinKey` and `TestVerifyRefusesKeysWithWhichTheStoreCouldNotBeRestored`.
