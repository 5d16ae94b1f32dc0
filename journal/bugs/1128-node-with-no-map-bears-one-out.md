# 1128. A node with no copy of the map counts as holding the asker's

Mended. 2027-01-09. We found it by reading, while mending [1120](1120-revocation-is-confirmed-too-soon.md).

## How it showed

`refound-map` needs three sites, so that one has each confirmed revocation. A site whose nodes had lost their copies counted among them.

## Cause

Such a node gave the empty answer that means "I have your version".

## Fix

It says that it has no copy. Once it has fetched an old one from another site it counts again; see [1126](1126-where-a-revocation-does-not-hold.md).

## Tests

`TestANodeWithNoCopyDoesNotCountAsASiteThatHasAnswered`.

## Cost

None.

## Attack

Nobody else has attacked the fix yet.
