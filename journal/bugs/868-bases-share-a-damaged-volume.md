# 868. Later bases share a damaged volume

Mended. 2027-01-09. It was in 1bac1a95.

## How it showed

An outside test of restores read it. `verify` names the volume, but nothing has it copied again.

## Cause

The backup read back one volume in each pass, at random. It dropped what it found if a base was completed meanwhile, and forgot it at a restart.

## Fix

Each pass sees that all volumes are there, and reads them in turn for two minutes. A find counts unless its base has been pruned, and is kept in the index.
The tests are `TestADamagedVolumeAmongManyIsCopiedAgainEvenAfterARestart` and `TestAMissingVolumeIsNoticedOutOfItsTurn`.

## Cost

Each pass lists the store's objects. With years of volumes an altered one still waits for its turn, unless the operator removes the object that `verify` names.

## The attack on the fix

It was not tried with real volumes. A missing object was noticed within 7 s.
