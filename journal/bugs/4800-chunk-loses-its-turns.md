# 4800. A chunk loses its turns while the level rises

Mended. 2027-01-10. Found by `sim --level 2 --finalise`, in seeds 18789711522317 and 54760533457851.

## How it showed

A move's destination logged that its copy differed from the source, and asked for it again. The digest kept any turn from being lost.

## Cause

A shard's log can reach level 3, and have turns, before its leader sends at that level. The leader then coded the last chunk at level 2, which has no field for them.

## Fix

A chunk that has turns is always coded at level 3, and so is held back until that may be sent. If that takes long the move is called off, and tried again.

## Tests

`TestAChunkIsNeverSentWithoutItsTurns`.
