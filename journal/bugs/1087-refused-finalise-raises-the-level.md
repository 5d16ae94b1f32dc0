# 1087. A refused `upgrade finalise` raises the level by one

Mended. 2027-01-09. It was in no release.

## How it showed

A tester of the new level ran the command at level 0, while one node still ran the release before. The map went to level 1 for good, and only then refused level 2.

## Cause

The command steps through the levels, and the map checks the nodes for one step at a time.

## Fix

Before the first of several steps, the command checks that every node works at the last level. The test is `TestNoLevelIsRaisedWhileANodeLacksTheLast`.

## Cost

None.

## Attack

The tester's script holds.
