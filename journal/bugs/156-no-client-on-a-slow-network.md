# 156. With round trips of over three seconds, no client can start

Mended. 2027-01-06.

## How it showed

A tester of the clients found it. The guarantees say that payments go on with round trips of up to four seconds. With the caller's own site near, and the other four 3.2 s away,
`kestrel wallet pay --timeout 120s` failed after three seconds, every time, with "too few sites agree on which validators to trust".

## Cause

One length of three seconds bounded each handshake, each ping, and each round that asks the sites for the list of validators or for the time.
A first answer takes three round trips, and `Dial` allowed two such rounds. Opening a stream takes four, and had six seconds.

## Fix

Each step that takes one round trip now has the longest round trip and a second more, and the other limits are counted in such steps.
A round of asking for the list still has three seconds. One that follows a round with no result has three steps, in `Dial` and afterwards.
Since a thief can now make a round last longer, a running client acts on a signed roll as soon as it hears it, and not when the round ends.

We first did that in `Dial` too. With two sites lost and a revoked validator at a third, it then often cut that validator off before counting its site among the three that must answer.
`TestAFalseRollKeepsNoClientFromStarting` caught that, in 45 of 60 runs with the race detector.

## Tests

`TestAClientStartsAndPaysWithRoundTripsOfOverThreeSeconds` delays TCP's handshake too, and has no site near. It fails without the fix. It uses 3.1 s, to leave room for a busy machine, and one run with 4 s passed as well.
In the tester's steps, three payments of three are confirmed at 3.2 s, in 6 s each, and at 4 s, in 8 s each.

## Cost

A client gives up on a silent address after five seconds, and not three. It finds that a connection for questions is dead after eight, and not six. A stream that is silent is replaced as soon as before.
`Dial` can wait 18 s for three sites, where it waited six.

## Attack

A second tester put proxies with round trips of 3.9 or 4 s between the caller and four sites, and also paused a validator at each of them, or set the caller's and its site's clock wrong. Every command started, and with either fault or neither, all 40 payments were confirmed within 15 s.
With both faults and 4 s, 6 of 16 payments expired, apparently because the sites' clocks were not read in time. The proxies did not delay TCP's own handshake.
