# 237. The simulator demanded a catch-up of a replica that had forgotten nothing

Fixed, in the checker. 2027-01-08.

## How it showed

Seed 39100674 failed: "coordinator-2-b votes with a log that ends at 39, though 50 was committed before it started".

## Cause

One of the manifest's two copies had a bad sector. The log was whole and held its anchor's record, so the replica rightly stayed proven. At its start it heard a leader that had been cut off and replaced, and followed it, as any lagging replica may.
The checker counted every damaged disk as one that has forgotten. Under the poll no restarted replica voted at once, so that did no harm.

## Fix

The checker remembers the last bytes that each log synced. It demands the catch-up if, at any start since the disk was last sound, those bytes could not be read back, or if the replica has changed its identity. It does not consult the anchor.

## Tests

`TestOnlyALogThatHasLostItsEndMustCatchUpBeforeItVotes` has this case, and six that must still raise the alarm.

## Cost

None.
