# 141. A validator that was moved while it was down opens its successor's port

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. A validator is moved while it is down, and is then started again. It should stop with 0. It exited with 1, and told the operator to stop whatever held the port, which was the validator in service.

## Cause

The validator learned of the move as it started, and then listened at the address that the map had for its name, and not for its own generation.

## Fix

It uses its own generation's address, and opens no port if the map has none for it.

## Tests

`TestAValidatorThatWasMovedWhileItWasDownOpensNoPort` fails without the fix. With the fix, it exits with 0 in the tester's case.

## Cost

None.

## Attack

A second tester moved two validators while they were down, one within its host and one twice, and started them again: plainly, a second time, without `map.json`, and with the map's replicas paused. All eight starts exited with 0.
