# 1540. Copies of look-ups swamp a busy shard

Mended. 2027-01-09. Found by CI's step `waits`, with seed 3014722204.

## How it showed

With no fault left, the final reads took over 30 s, and the shard's lead went round twice. Of 761 look-ups that reached the shards, 299 were copies.

## Cause

A validator sends a look-up again after a second. The shard's leader listed each copy's coins in the log, though the first still waited there.
Once its queue was a second long, the copies kept it so. The validator's own rule against that sees only its own look-ups.

## Fix

The leader ignores a copy while the first waits and has had no reply. After a reply, which may have been lost, a copy counts again.
That seed now has 7 copies in 385, its reads take 21.5 s, and no leader changes.

## Tests

`TestACopyOfAWaitingLookUpTakesNoRoomInTheLog`, and the seed in `TestCopiesOfLookUpsDoNotSwampABusyShard`.

## Cost

An entry in a map for each waiting look-up. Copies still cost their bytes on the link.

## Attack

A second reader's report: "Ran 10,000 look-ups of locked and free coins while shards and coordinators were paused, and a leader and a validator were killed. None was wrong, and they were no slower than before the fix. Thin and lossy links were only read."
