# 95. A group stops for good if two disks are lost beside a replica with wrong memory

Partly mended. 2027-01-05.

## How it showed

Seed 1011993 of the simulator found it at f4573d5. Two sites were away, and of the three that went on, one had been outvoted. The other two then lost what they had saved.

## Cause

An outvoted replica still acknowledges entries, and so counts as their third copy. It cannot save a checkpoint that anyone would trust, so once its log is full it drops the oldest entries.
From then on they have two sound copies, and not three.

## Fix

At the moment when it would give up its last confirmed checkpoint, such a replica builds its state again from that checkpoint and the log. It needs no peer for that, and so is still a second opinion.
If it is outvoted again before it has saved a confirmed checkpoint, its memory is wrong for good or two peers are wrong alike. It then goes on as before, and is no sound copy.

Two other ways were not taken. To stop acknowledging would stop payments that two sound witnesses can settle. To take a peer's state would let two replicas that are wrong alike replace a right one, before the other two have spoken.

## What a user would see, and what to do

If that replica's memory goes wrong again at once, or its checkpoint is damaged too, the group still stops for good when the other two disks are lost. That takes faults at all five sites.
If `kestrel status` shows an outvoted replica while two sites are away, bring one of them back before the log fills `log_kept_bytes`, and wipe nothing.

## Tests

`TestAReplicaWhoseMemoryStaysWrongKeepsTheThirdCopyOfTheLog` shows what is left, and is expected to fail.
`TestAnOutvotedReplicaKeepsTheThirdCopyOfTheLog` failed before, and fails with the planted bug `outvoted-replica-saves-its-wrong-state`.

## Cost

The replica holds its whole log in memory while it loads, as after a restart. If that is 512 MiB, it acknowledges nothing more until it has applied some, and payments wait for that long.

## Attack

A second reader ran 40 variations, in which c is outvoted or condemns itself, may restart, and a and b are wiped after 2 to 25 s. All ended with five right witnesses.
The bug remains if c's memory is wrong again after its one try, or if its confirmed checkpoint is damaged too.
