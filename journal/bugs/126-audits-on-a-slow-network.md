# 126. With round trips of three seconds or more, no audit ever ends

Mended. 2027-01-05.

## How it showed

The guarantees say that Kestrel goes on with round trips of up to four seconds. We tried an audit on such a network in the simulator, with no other fault.
With 3.8 s, every audit said "try again" after 18 to 20 s, and with 3 s so did every one that had all five sites. With 2 s they ended.

## Cause

An audit gave up after ten seconds without progress. Between getting its number and reading its first view, it must wait for about four round trips.

## Fix

An audit now notes how long it waited for its number, which takes a commit and so at least one round trip. It allows four times that on top of the ten seconds, and 16 s at most.
We first timed the coordinator's first answer. That failed at the site where the coordinator was led, since the answer crosses no link there.

## Tests

`TestAnAuditEndsThoughRoundTripsTakeSeconds` fails without the fix. It asks for an audit at each site.

## Cost

An audit that cannot end says "try again" later. That is about half a second on the reference network, and up to 16 s if the audit had to wait for its turn.

## Attack

A second reader asked for an audit at each site in turn, on 60 random networks. With the first fix, one site's audit still failed whenever all round trips took 2.5 s or more, probably because its coordinator's leader was at that site and answered at once.
With the fix as it now is, all 160 audits on 32 of those networks ended and balanced, in at most 32 s.

A tester later ran 16 audits on real processes, with round trips of 3.9 s at five sites and 2.9 s at three. All ended and balanced, in 28 to 64 s.
