# 1347. Three running voters elect no leader, because one is a new host

Mended. 2027-01-09. Found by an outside test of moves. No answer was wrong.

## How it showed

A replica was moved off a dead host. The new host had the vote, but the map lost its majority before it had put that host in service. Two sites committed some entries with it, and vanished.
The other two never got those entries, and the group stopped until a site returned.

## Cause

A replica saw from the new host's heartbeats that it was behind, but fetched only from hosts in service.
Every rule that goes through "the four peers" had the same blind spot. So such a group also measured no round trip, and could keep no leader on slow links.

## Fix

A new host is a source of entries and checkpoints, after all others. And it counts as its site's peer whenever it votes and the old host does not, or is silent. That is one rule, in `Table.Others`.
It still neither leads nor bears witness, and is not counted when a replica asks whether it can be spared.

The wait of 15.6 s in K134 also came amid moves and beside two lost sites. It may have had this cause, but we have not shown that.

## Tests

`TestTwoSitesCatchUpFromANewHostThatIsNotInService` and `TestANewHostThatIsNotInServiceMakesAMajorityOnSlowLinks` fail without the fix. The outside test's script now holds on real processes.

## Cost

None that we know of. No message changes.

## Attack

A second reader read the change, and found nothing.
