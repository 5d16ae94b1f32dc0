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

Two testers attacked it on real processes, and compared it with `09ccde6f`, from before the fix for bug 184.

The first tried the first form of the fix (`6b063b81`). The first cases of bugs 183, 184 and 196 passed. But with a reset over 5 s after the start and a holder 2 to 3.5 s away, the coin was still spent twice in 5 of 5 runs, against 0 of 5 at `09ccde6f`. That led to the second rule.

The second tried the fix as it stands (`f5d63e55`), with the holder 2 to 4 s away and one to four resets, 2.5 to 22 s after the start. None of 12 runs made a second mint. Eleven audits balanced with the mint. One did not end in its ten seconds, and did in a run with the same fault and a longer wait.
With the steps of bug 184, a mint was confirmed after 10.6 s beside two vanished sites, and after 8.8 s beside two frozen ones.

**The mint can still be lost if the far holder is also cut off at first.** Its packets were dropped for the first 4.5 s with round trips of 3 s, or for 6 s with round trips of 2 s. All connections were reset some 3 s and 6 s after the start. The coin was spent twice in 3 of 3 runs. At `09ccde6f` two of three runs kept the mint, and in the third the audit did not balance.
By the code, the holder has answered no dial by the second reset, so it looks like a site that has vanished, and that reset renews nothing.
The resets are not the cause. Without them both versions spent the coin twice, in one run each, so the older one was saved only by the time that the resets gave it. With the holder cut off for 4 s, or not at all, the mint was kept, in one run each.
