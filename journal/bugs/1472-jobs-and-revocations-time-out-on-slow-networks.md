# 1472. Jobs stand still, and revocations time out, once round trips take over two seconds

Mended in part. 2027-01-09. K70 in the list of 1bac1a95, from a review.

## How it showed

On a fake clock, with round trips of 4 s, the map's leader gathered no report, and an operator could not read the map.

## Cause

The leader's waits grew with the round trip only up to 9 s, where a cold call needs 12. All other callers of an admin port had a fixed 2 or 6 s.

## Fix

Every caller times its TLS handshakes, which finish even if the call has timed out. Its waits grow with the round trip to its quickest three sites. The cap is gone, and a port gives the requests that wait for other nodes as long as the slowest network needs.

On real processes, with 3.7 s between the sites and an operator near them all, that revoked a provider in 13 s. But a drain and a node's revocation still gave up after 30 s. So the map's replicas also tell operators their own round trip.
A link also counted as down whenever a round trip took over 3 s, for which the map would have refused the revocation. That limit now grows too.
The drain then began in 22 s, and the node was revoked in 71 s. We did not watch the drain to its end.

## Tests

`TestTheMapIsReadAndChangedOverTheLongestRoundTrips`.

## Cost

On such a network each wait for a silent site takes up to 17 s. Handshakes on a starved host lengthen the waits too.

## What is left

A command's first call has no measurement yet. So one that asks only once, as `status` does, still needs its `--timeout`.

## Attack

Nobody has attacked the fix yet.
