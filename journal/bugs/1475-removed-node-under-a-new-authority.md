# 1475. After a change of authority, a removed node's kept directory holds up the next

Partly mended. 2027-01-09. An outside test of the operator's tools found it. It broke C3.

## How it showed

A node had been moved away, and its directory kept. After a rotation it exited with 1, and `unpack` refused that host's bundle of the next one.

## Cause

The copy of the map that said it was removed was signed under the retired authority, so nothing read it.

## Fix

That copy still counts for this one fact, about its own node.

## Tests

`TestARemovedNodeStaysRemovedUnderTheNextAuthority`. The tester's script holds.

## Cost

None.

## What is left

The tester also saw `restore retire` exit with 1 on such a host, and its records stop a plan. Each message says what to take away.

## Attack

Nobody has attacked the fix yet.
