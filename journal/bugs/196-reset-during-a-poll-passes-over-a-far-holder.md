# 196. One reset of all connections during a poll passes over a far holder

Mended. 2027-01-06.

## How it showed

A tester who attacked the fixes for bugs [183](183-interrupted-poll-passes-over-a-far-holder.md) and [184](184-breaking-link-holds-up-a-poll.md) found it, with the steps of [bug 162](162-poll-ends-before-connections-open.md). Some two seconds after c, d and e had started, a firewall reset every connection once.
In 2 of 3 runs the coordinator elected a leader without the confirmed mint, and the audit did not balance. Before the fix for bug 184, nothing was lost in 2 of 2.

## Cause

The reset breaks the handshakes with the far holder, which must begin again. The near links reopen so soon that the replica is never out of touch, and since bug 184 a link that opens renewed nothing.

## Fix

A link that opens renews the wait for the others, as it used to, but only within five seconds of when the replica was last out of touch.

## Tests

`TestALinkThatOpensEarlyInAPollRenewsTheOtherContacts` fails without that.

## Cost

Beside two silent sites, a link that keeps breaking holds up a poll for up to ten seconds, and not five. A later reset renews nothing.

## Attack

Not yet made.
