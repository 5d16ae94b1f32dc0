# 592. A backup that runs is called silent for most of a rotation

Mended. 2027-01-08.

## How it showed

From when a backup took up its new credential until `authority finish`, which can be weeks, the status was degraded and said that the backup was silent. The alert goes by the same reports. A true alarm would have looked no different. It was never released.

## Cause

The map's replicas knew a backup only by its serial, and so waited for the old one too.

## Fix

The same name and the same store now make the same backup. They save the store's number, so a site that was away knows it too.

## Tests

`TestABackupWithANewCredentialIsNotMissedUnderItsOldOne`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
