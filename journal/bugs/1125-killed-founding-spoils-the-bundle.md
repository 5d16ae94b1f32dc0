# 1125. A killed `refound-map` spoils the next run's bundle

Mended. 2027-01-09. An outside test of the operator's tools found it. It broke C5.

## How it showed

The command was killed between a replica's credential and its copy of the map. The host refused the bundle of the next run.

## Cause

The next run has another generation, so the half-written directory stayed. `unpack` took it for the renewal of a node that the host lacks.

## Fix

The command removes other generations of that replica that have neither a map nor data. It leaves the rest, since nodes may run from the directory that it writes to.

## Tests

`TestAnInterruptedFoundingLeavesNothingInTheNextOnesBundle`. The tester's script holds.

## Cost

None.

## Attack

A second tester read the fix and ran the script, and found nothing.
