# 2400. Pings pile up for sites that are cut off, and stall payments at their return

Mended from level 2. 2027-01-10. The independent plan `spare,unseen` found it, in three full runs of CI in a row.

## How it showed

Two sites came back after 28 s of being cut off, and payments at the other three waited 2.05 to 2.24 s. That step alone, on five cores, gave 2.5 s, and 2.7 s with the program of 18159168.
So the recent changes did not cause it. Nor did CI's other jobs: timers were late and syncs slow only in the two seconds after the return.

## Cause

Each `status` has the nodes ping one another, with 9 KiB. A ping that had no answer was repeated four times a second, and the check asks for the status all the time.
Its cut holds bytes, as a proxy or a paused process would. At the return all those pings arrived at once, and each was answered in full. That was about 46,000 frames and 340 MB in two seconds.
The answers queued, so their links opened 1,100 more connections. This filled the cores, which all five sites share in the check. The three sound sites missed heartbeats, and most groups held an election.

## Fix

A peer that has not answered the last ping gets a *knock* of two bytes in its place. Once it answers one, it gets a ping again. Only the answer to a ping shows that it is reached, so the status proves what it did before.
The same return then carries 11 MB of such frames, and opens no connection for them.
On five cores the longest wait around it was 0.7 to 1.4 s in six runs. Two of those were the whole plan, with the seeds that had failed, and kept every promise.
The held heartbeats, the handshakes and the catching up still fill five cores for a moment, and can cost an election. One run on four cores gave 1.9 s.

## Cost

After a ping was missed, the next verdict takes about 0.3 s more, or one more round trip if that is longer. Below level 2 nothing changes, since older programs answer no knock. Most pings have only 1,500 bytes there. That case was not measured.

## What was tried

Six cores in place of five gave 1.9 s, still with elections. A relay that joined its held writes, or dropped the connections that callers had given up, did not help (2.6 to 3.4 s, on a busy machine). The check is unchanged.

## Also seen

In the first second of a cut, the check's own client may pick the cut sites five times running, and doubles its pause each time. One payment took 1.7 s so, though every answer came promptly. That is [bug 4100](4100-the-checks-client-returns-to-a-cut-site.md).

## Tests

`TestLargePingsDoNotPileUpForAPeerThatIsHeldUp` counts six pings without the fix, and one with it.
`TestAPeerThatWasSilentIsReachedOnlyOnceItAnswersALargePing` shows that a knock proves nothing, and that a missed ping is not the last.

## The attack

Two sites of a real cluster were paused under the status, and resumed. The next status took under a second or so. It could still name ways as broken, too soon for a ping to have timed out, and a second later it was healthy.
A way that drops only large packets was only read: no knock's answer has the size of a ping's. Nothing was found.
`TestPingsDoNotPileUpBelowLevel2` is expected to fail, and counts six pings.
