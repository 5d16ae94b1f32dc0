# 593. An upgrade that follows the manual stops the backups

Mended. 2027-01-08.

## How it showed

At `kestrel upgrade finalise`, the running backup exited, and its unit would have left it down. The status was then degraded. At the peak the replicas soon drop the log, so the store would have a gap. It was never released.

## Cause

A backup reads the map and the logs, so it must work at the cluster's level. Neither the steps nor the commands said so.

## Fix

A backup reports its program. `upgrade status` names any that would stop, `finalise` refuses meanwhile, and the manual has the step. The command checks this, and not the map.

## Tests

`TestAnUpgradeNamesTheBackupsThatItWouldStop`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
