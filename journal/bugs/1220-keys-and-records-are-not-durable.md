# 1220. A new key, and a restore's record, may not survive a power cut

Mended. 2027-01-09. It is not in the list of 1bac1a95.

## How it showed

An outside test of the clients read that `issuer keygen` does not sync its directory, though the manual has the old file destroyed after `--from`. Nobody has shown the loss on a real file system.

## Cause

`pki.WriteSecret` synced a file's content, but not its name, nor the directories that it made. It also left half a key behind on a full disk, which its next run would not replace.
Five renames had no sync either: of a retired node's record, a fetched directory, a promoted authority, the first bundles, and callers' new credentials.

## Fix

Package `durable` renames and makes directories, and all of these use it. A secret that could not be written is removed.
`TestASecretIsDurableUnderItsNameOrElseAbsent` lists the syncs. The renames have no test of their own.

## Cost

A sync or two for each file. A key cannot be written to a directory that its user cannot read.

## Attack

A tester checked the syncs of `issuer keygen`, and found nothing. Power cuts were not tried.
