# 2182. A backup counts an original that a clone has fenced

Mended. 2027-01-09. An attack on the fix of [bug 2020](2020-backup-believes-a-replaced-host.md) found it. It broke BK2 and BK5.

## How it showed

A clone of a shard's replica at site c was proven, and settled payments with a and b. The backup then reached only d, e and the original, which could not hear each other. It claimed all those payments, and lacked them.

## Cause

The original still called itself proven, since it had not seen the clone's nonce.

## Fix

That nonce was committed without the original, so one of any two other voters has it. A replica now tells the backup its identity, and the last nonce of each identity in its log.
Three replicas show where the log ends only if none has a later nonce for another than that one has itself. So a liar can exclude only itself.

`TestAnOriginalThatACloneHasFencedDoesNotShowABackupWhereTheLogEnds` failed before. On real processes the case fails without the fix, and holds with it.

## Cost

The answer to `keep-log` has two more fields. Nodes of 1bac1a95 give neither, and are counted as before.

## Attack

The same mistake was there for a new identity: see [bug 2320](2320-backup-believes-a-replaced-identity.md).
A new backup followed nodes of 1bac1a95 through a drain under load, and a backup of 1bac1a95 followed new nodes. Both releases verified both stores.
