# 276. During a wait, the status calls a moving site away although its new host has the vote

Fixed. 2027-01-08.

## How it showed

All sites lost power between a move's swap and the map's putting the new host in service. Four returned, with anchors in memory, and both of c's hosts ran.
The status listed c as away, and left it out of the sites that would take the word. `kestrel vouch --site c` worked all the same. No answer was wrong.

## Cause

The status asks only the hosts that the map has in service. The old host knows that it has lost its vote.

## Fix

While payments are stopped or a group waits, the status asks the new hosts too. One that has a vote stands in for an old host that is silent or has none.
It does so only in the count of votes, since the members' reports also decide whether a change may begin or be called off.

## Tests

`TestAWaitCountsTheVoteOfAMovesNewHost`, on made-up reports. The run on real processes was not repeated.

## Cost

Such a status waits up to one more timeout for a new host that is silent. Its table still shows the old host.
