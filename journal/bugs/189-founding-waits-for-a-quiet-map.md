# 189. Founding the map again never ends while a node hangs and the map keeps changing

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. One node hangs, and a limit is set once a second. `refound-map` says nothing and does not end until the changes stop.

## Cause

Its first reading of the nodes' copies was repeated until a whole round, of two seconds, found no new version. That reading raises no fence.

## Fix

It is repeated only if the new version has other nodes, or other addresses for them.

## Tests

`TestReadingEveryCopyEndsThoughTheMapKeepsChanging` fails without the fix. In the tester's case, the command now ends while limits are still being set.

## Cost

None.

## Attack

A second tester ran the command while nodes hung, twice with a drain making new versions and site e cut off part of the way through. It ended within nine seconds each time. A steady stream of changes was not tried again.
