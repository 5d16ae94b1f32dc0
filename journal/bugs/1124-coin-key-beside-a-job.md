# 1124. A new coin key beside a job makes bundles that hosts refuse

Mended. 2027-01-09. An outside test of the operator's tools found it. It broke CT2.

## How it showed

`coin-key add` ran while `add-validator` awaited its nodes. Each host refused its whole bundle, even after the job was called off and the command repeated.

## Cause

The bundle had a key for a node that was not installed, which is how `unpack` knows another host's bundle.

## Fix

`add` is refused while such a job runs, by the rule that `activate` had. Passing over the awaited node would have left it without the key, if its first bundle was already written.

## Tests

`TestNoCoinKeyIsSentWhileAJobAwaitsAValidator`. The tester's script holds.

## Cost

The job must end first, or be called off.

## Attack

A second tester read the fix and ran the script, and found nothing.
