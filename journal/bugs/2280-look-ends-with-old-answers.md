# 2280. A copy that is paused in a look trusts its old answers

Mended. 2027-01-09. The attack on the fix for [2160](2160-failed-look-finds-nothing.md) found it.

## How it showed

A standby's service was paused in the middle of a look. A later copy paid a key and stopped. When the standby went on, it paid the key again, in 5 of 10 runs. Paused at rest, it did so in none of 5.

## Cause

A look counted as recent from its end, however long its answers had lain in the socket.

## Fix

A look whose last answers took over five seconds asks once more (`searchUpToNow`). It does not go on asking, or a look over slow links would never end.
We did not take one second for the limit, since every look takes that long while a coordinator is away.

## Cost

One more round for the look that waits out an outage.
A shorter pause is within what [1764](1764-running-old-copy-repeats-calls.md) leaves. So is a pause that the host's clock does not count, or that falls between a look's answers and its end.

## Tests

`TestACopyThatIsPausedInALookPaysNoKeyAgain` fails without the fix. On real processes, none of 10 runs now paid again.

## Attack

A second pause, while the look asked again, still paid a key twice: [2340](2340-second-round-of-a-look-is-trusted.md).
