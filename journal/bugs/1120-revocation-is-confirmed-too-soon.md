# 1120. A revocation is confirmed while only the map has it

Mended in part. 2027-01-09. It is K37 and K38 in the list of bugs at 1bac1a95, from reviews of the map, and broke SE5. [1126](1126-where-a-revocation-does-not-hold.md) has the rest.

## How it showed

With one site cut off from the others, `credential revoke` said "Revoked", and nothing of that site. After a power cut as it returned, most nodes' disks lacked the revocation.

## Cause

The command returned once three replicas of the map had signed. The other nodes fetch a version within a second, and save it afterwards. `refound-map` starts from their copies.

## Fix

The command asks every node whether it has saved the map's revocations, and hands the map to any that is behind. It succeeds only once nodes other than the map's have, at three sites. Any three whole sites include one of those.
It names the nodes that lack it, and those that are silent. It compares the revocations and not the versions, so a node on a fork counts as lacking.

We did not fail the command for one such node: two lost sites, or one thief, could then keep any revocation from being confirmed. A node of 1bac1a95 cannot say whether it has saved its copy, so during an upgrade its copy in memory counts.

## Tests

`TestARevocationIsOnEveryDiskThatTheCommandDoesNotName` and `TestARevocationLastsOnlyOnceThreeSitesHaveSavedIt`.

## Cost

The command opens a connection to each node. It takes a few more round trips, and two seconds more while a node hangs.

## Attack

A second tester revoked with two sites paused or killed. Each revocation outlived a kill of every node, and the loss of two sites and the map.
That tester also made nodes' directories read-only. The command named those nodes and pointed to the status, which was healthy. With three such sites, its error named none.
The error now names them, and so does the status (`TestANodeReportsThatItCannotSaveTheMapUntilItCan`). A save that hangs is still named only by the command.
`authority finish` does not use this wait. It has its own, for every node that answered and is not excused to save a newly signed copy, which need not be the last.
