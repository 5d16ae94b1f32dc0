# 2340. A look trusts its second answers, however old they are

Open. 2027-01-09. The attack on the fix of [2280](2280-look-ends-with-old-answers.md) found it. That fix left it, and did not cause it.

## How it showed

A standby's service was paused for over five seconds in a look, went on, and was paused again as the look asked once more. A later copy paid a key meanwhile, and stopped.
The standby then paid the key again, in 4 of 14 runs on real processes. With both pauses at rest, it did so in none of 7.
By reading, an outage can take the place of the first pause.

## Cause

`searchUpToNow` asks only twice, so that a look over slow links ends. The second answers count as recent from when they are read.

## What was tried

A look went on asking for as long as a timer beside it showed that the process had stood still. None of 14 runs then paid again.
That was not landed. It had no test that fails without it, and no attack, and the wallet's tests had not ended after 200 s on a crowded machine. Nor does it help if the answers are held up outside the process.

To fail a look whose second answers are slow too would be simpler, and was not built. A provider with a very low limit, or very slow links, could then never pay under a key.
And neither cure ends the kind: a copy that is paused between its last look and its payment acts on old answers too ([1764](1764-running-old-copy-repeats-calls.md)).

## Tests

`TestACopyThatIsPausedAsASlowLookAsksAgainPaysNoKeyAgain` holds up both rounds of answers for six seconds, and is expected to fail.
