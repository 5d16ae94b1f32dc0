# 184. A connection that is reset every few seconds holds up a poll for good

Mended. 2027-01-06.

## How it showed

A tester of the core found it. Sites a and b have vanished, and the connections between c and d are reset for 60 ms in every four seconds. Payments take 0.7 s. Then c restarts, and there was no leader for as long as the resets lasted, in 2 of 2 runs.
The last change for [bug 162](162-poll-ends-before-connections-open.md) had caused it.

## Cause

Each time that the link to d opened, c gave a and b five more seconds in which to connect.

## Fix

That of [bug 183](183-interrupted-poll-passes-over-a-far-holder.md). A link that opens renewed nothing after this fix; since [bug 196](196-reset-during-a-poll-passes-over-a-far-holder.md) it does so in a poll's first five seconds. The wait begins again only when fewer than two peers have answered in the last second, which a short break does not bring about.

## Tests

`TestALinkThatOpensRenewsNoContact` fails without the fix. `TestAPollEndsThoughALinkKeepsBreakingForAMoment` holds the replica's side of the new rule. With the tester's steps, a mint was confirmed 6.4 s after the restart. With no resets the tester had measured 6.2 s.

## Cost

None beyond that of bug 183.

## Attack

A second tester found that **the fix as described above can lose a confirmed payment that was safe before it.** The steps are those of bug 162, on real processes: c's disk has gone back, b is dead, and the holder a is 1.5 or 2 s away.
Once, 1.8 to 2.6 s after c, d and e have started, a firewall forgets its connections. Each is reset at its next packet, and new ones pass.

In four of seven runs the three elected a leader without the mint. In two of those its coin was spent again, and in the other two only the coordinator lost it, and the audit did not balance. Before the fix, c heard a in time in five of five runs.
Four more runs of the fixed build, with a later reset or a round trip of 2.5 s, were safe.

From the code and the logs' times, the reset breaks the handshakes with a just after the first dial, and no later dial lengthens the wait. The near links open again at once, so the replica is never out of touch, and a link that opens no longer renews anything.
That is mended as [bug 196](196-reset-during-a-poll-passes-over-a-far-holder.md).
