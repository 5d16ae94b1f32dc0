# 196. One reset of all connections during a poll passes over a far holder

Mended. 2027-01-06.

## How it showed

A tester who attacked the fixes for bugs [183](183-interrupted-poll-passes-over-a-far-holder.md) and [184](184-breaking-link-holds-up-a-poll.md) found it, with the steps of [bug 162](162-poll-ends-before-connections-open.md). Some two seconds after c, d and e had started, a firewall reset every connection once.
In 4 of 6 runs a group elected a leader without the confirmed mint: twice its coin was spent again, and twice the audit did not balance. Before the fix for bug 184, nothing was lost in five runs.

## Cause

The reset breaks the handshakes with the far holder, which must begin again. The near links reopen so soon that the replica is never out of touch, and since bug 184 a link that opens renewed nothing.

## Fix

A link that opens renews the wait for the others, as it used to, but only within five seconds of when the replica was last out of touch.
That first form was too short for a holder over 2.5 s away, as the attack below showed. So for up to 20 s it also renews the wait for a peer that has answered a dial, and whose handshakes may still be under way (`outlivesReset`).

## Tests

`TestALinkThatOpensEarlyInAPollRenewsTheOtherContacts` fails without the fix. We ran the tester's steps three times, and the audit balanced with the mint in each.
`TestALinkThatOpensRenewsTheContactOfAPeerThatIsOnItsWay` holds the second rule. With it, four runs with the holder 2 to 3.5 s away made no second mint. Two of their audits had the mint, and the two furthest did not end in their ten seconds.

## Cost

Beside two silent sites, a link that keeps breaking holds up a poll for up to ten seconds, and not five. With the steps of bug 184, a mint was confirmed after 8.6 s, where it had been 6.4.
Beside a far site that answers dials and is never heard, that can be about 30 s. A later reset renews nothing, so a far holder whose handshakes are broken again and again can still be passed over. It then counts as cut off.

## Attack

Not yet made.
