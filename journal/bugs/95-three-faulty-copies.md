# 95. A group stops for good if two disks are lost beside a replica with wrong memory

Open. 2027-01-05.

## How it showed

Seed 1011993 of the simulator found it at f4573d5. Two sites were away, and of the three that went on, one had been outvoted. The other two then lost what they had saved.

## Cause

An outvoted replica still acknowledges entries, and so counts as their third copy. It cannot save a checkpoint that anyone would trust, so once its log is full it drops the oldest entries.
From then on they have two sound copies, and not three.

## Fix

[An earlier change](../log-without-state.md) keeps the log for at least eight checks, which makes it rarer. What is left to try is that such a replica stops acknowledging once its log is full.
Payments would then wait for a fourth site.

## What a user would see, and what to do

A group that never has a leader for long, with one replica outvoted, two joining and two recovering. Nothing brings it back. It takes faults at all five sites.
If `kestrel status` shows an outvoted replica while two sites are away, bring one of them back before the log fills `log_kept_bytes`, and wipe nothing.

## Tests

`TestAnOutvotedReplicaKeepsTheThirdCopyOfTheLog` is expected to fail.

## Attack

Not yet made.
