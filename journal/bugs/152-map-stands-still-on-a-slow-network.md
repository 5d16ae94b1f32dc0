# 152. On a slow network jobs stand still, and no credential can be revoked

Mended. 2027-01-06.

## How it showed

A tester of the latest fixes found it. With 0.75 to 1.2 s added to every round trip, each of six moves of a replica stood still, and drains were refused. Twice a version of the map that could not be signed held up a revocation.
With 2.2 s no revocation succeeded, though payments settled. That breaks P38, P39 and P43 of [the promises](../promises.md).

## Cause

The map's replicas gave each exchange over the admin ports a fixed one or two seconds. A new connection needs three round trips, and a request that runs out of time closes its connection, so the next was new again. The simulator has no admin ports.

## Fix

Those times now grow with the round trip that the replica measures, once that is over 200 ms, up to nine seconds. A dial may take five seconds.
The nine seconds are what an admin port allows a request. So with round trips of over about two seconds, a job that must ask a group whether it can spare a replica may still wait for a better network.

## Tests

`TestAVersionIsSignedThoughRoundTripsAreLong` fails without the fix.
The tester's script was run again: a move ended in 49 s with 0.75 s added to every round trip and in 36 s with 0.4 s, and a revocation succeeded after each. A revocation also succeeded with 2.2 s added.

## Cost

A dial to a host that has vanished lasts five seconds in place of two. On a slow network, so does each wait for a site that is silent.

## Attack

A second tester ran the operator's commands at one of the sites, with real packets. A provider was revoked at each of four round trips from 0.35 to 2.2 s, the last in 19 s. With another site silent, one of its nodes and a provider were revoked at 1.2 and at 1.8 s, but the node took 17 and 26 s of the command's 30. Drains, and round trips of over 2.2 s, were not tried, and by reading the operator's own side still has fixed times of two and six seconds.
