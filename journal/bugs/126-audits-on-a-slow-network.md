# 126. With round trips of three seconds or more, no audit ever ends

Mended. 2027-01-05.

## How it showed

The guarantees say that Kestrel goes on with round trips of up to four seconds. We tried an audit on such a network in the simulator, with no other fault.
With 3.8 s, every audit said "try again" after 18 to 20 s, and with 3 s so did every one that had all five sites. With 2 s they ended.

## Cause

An audit gave up after ten seconds without progress. Between getting its number and reading its first view, it must wait for about four round trips.

## Fix

An audit now notes how long the coordinator took to answer its first request, and allows four times that on top of the ten seconds.

## Tests

`TestAnAuditEndsThoughRoundTripsTakeSeconds` fails without the fix. With it, all of 96 audits ended, in 21 to 34 s, with round trips of 2.5 to 4 s and with five sites or three.

## Cost

An audit that cannot end says "try again" later. That is about a third of a second on the reference network. It can be up to 40 s if the coordinator's first answer was held up by an outage.

## Attack

Not yet made.
