# 221. Every new connection needs a name server

Mended. 2027-01-08.

## How it showed

When the site with the first name server was lost, a mint took 15.8 s. Without both name servers it failed, though three sites were sound.

## Cause

Each dial looked its host up, and Go waits as long for one silent name server as we allowed for the whole dial.

## Fix

Nodes, commands and clients share [one dialler](../dialling.md), which remembers addresses.

## Tests

The scenes `lost-name-servers` and `changed-addresses`, which fail at bccdaaf2, and the tests of `internal/base/dial`.

## Cost

A file, `addresses.json`, and up to 100 ms for a process's first dial of a host while the name servers are silent.

## Attack

No second tester has attacked the fix.
