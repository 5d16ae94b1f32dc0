# 276. During a wait, the status calls a moving site away although its new host has the vote

Open. 2027-01-08.

## How it showed

All sites lost power between a move's swap and the map's putting the new host in service. Four returned, with anchors in memory, and both of c's hosts ran.
The status listed c as away, and left it out of the sites that would take the word. `kestrel vouch --site c` worked all the same. No answer was wrong.

## Cause

The status asks only the hosts that the map has in service. The old host knows that it has lost its vote.

## Why it is open

The same reports decide whether a change may begin or be called off, so a new host's cannot simply stand in for the old one's. The count of votes needs a list of its own.
