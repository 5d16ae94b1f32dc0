# 172. A move retires a working validator for one that cannot start

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. A validator is being moved, and two other sites are lost. Another program holds the API port on the new host.
The map swaps the validators, the old one stops, and then the new one exits. Validators now answer at only two sites, so no client can start. Calling the job off does not bring the old one back.

## Cause

The new process said that it was fit as soon as its admin port was open. It read its keys and opened its other ports only after the swap, which cannot be undone.

## Fix

A validator that must wait for its place now reads its keys and takes its API and peer ports before it opens its admin port. If it cannot, it exits, and the job waits with the old validator in service.
It holds the ports until the swap, and then frees them for up to two seconds while it starts. A program that takes one just then would still stop it, as it would at any restart.

## Tests

`TestAMovingValidatorThatCouldNotStartFailsBeforeItIsSwappedIn` fails without the fix, for each port and for a missing key. With the fix, the old validator in the tester's case runs on, and a mint is confirmed.

## Cost

None.

## Attack

A second tester moved a validator on real processes with two sites lost, and gave the new one a taken API port, a taken peer port, a taken admin port and a damaged key in turn. Each time it exited, and the old one ran on. With those mended, and the new validator restarted once while the map was down, the move ended and a mint was confirmed. The tester found nothing.
