# 1167. A directory that is put back forgets that its state was outvoted

No bug. 2027-01-09.

## How it showed

K127 had only been read. We saved a wrong state, copied the directory before any check, let the replica be mended, and put the copy back, with none, one or two other sites away.

## Cause

The verdict is indeed forgotten. But that checkpoint was never confirmed, so its state is no witness until another agrees with it, and the next check outvotes it again.

## Fix

None is needed. `TestAWrongStateThatIsPutBackIsNeverAWitness` requires that the wrong state is loaded, never counts, and is replaced.
