# 862. Pruning removes good bases beside an altered one, and a restart ends alarms

Mended. 2027-01-09. It was in 1bac1a95. Its id is K20.

## How it showed

A review read it, and an outside test of faults saw a restart end an alarm for damage.

## Cause

Pruning listed names, and read no piece or run. Alarms, and the knowledge that the next base must not share damaged files, were only in memory.

## Fix

Pruning first reads the newest base and all that the index lists since. The index keeps the lasting alarms, and any damage that no base has left behind. A store with such damage claims no payments.
`verify` names an index that has lost its end, if later objects show that.
The tests are `TestPruningRemovesNothingIfWhatWouldStayIsAltered`, `TestARestartEndsNoAlarm` and `TestAnIndexThatHasLostItsEndIsNamed`.

## Cost

Pruning reads a whole base, with its volumes. An alarm for damage lasts its day, and nothing ends it sooner.

A store that has lost everything after some moment is, byte for byte, that of a backup which stopped then, so no check without the cluster can tell. What it claims is true, and a backup that carries it on copies the rest again or notes a gap.

## The attack on the fix

An outside test damaged 60 files in turn, and no pruning removed anything needed. It found a new fault: once the backup had missed an object, `verify` refused the store even after that was put back.
`verify` and a restore now go by what they read, and `backup status` reads that object again (`TestAStoreIsSoundAgainOnceWhatWasMissedIsPutBack`).
A slow copy of a running store now fails `verify`, since its index does lack its end. That stays, and the manual says so.
