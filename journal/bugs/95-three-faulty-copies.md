# 95. A group stops for good if two disks are lost beside a replica with wrong memory

Mended. 2027-01-05.

## How it showed

Seed 1011993 of the simulator found it at f4573d5. Two sites were away, and of the three that went on, one had been outvoted. The other two then lost what they had saved.

## Cause

An outvoted replica still acknowledges entries, and so counts as their third copy. It cannot save a checkpoint that anyone would trust, so once its log is full it drops the oldest entries.
From then on they have two sound copies, and not three.

## Fix

**A state that is outvoted never takes the place of the checkpoint,** so the log after that checkpoint is never dropped. When that log is full, the replica fetches a peer's confirmed checkpoint beside its own, and goes on acknowledging meanwhile.
It does so at once if its own checkpoint was never confirmed, or its log is damaged. Its disk is thus a sound copy however often its memory goes wrong.
If the other copies are then lost, it loads that checkpoint again. It used to wait for as long as any peer offered a state, even one too old to be of use.

We had feared that taking a peer's state would let two replicas that are wrong alike replace a right one, before the other two have spoken. But by then those two have been silent for a whole log.
They can only copy the same peers, and would outvote it too.

A first fix had the replica build its state again from its own checkpoint, once. That left the bug if its memory went wrong again, and is deleted. To stop acknowledging would stop payments that two sound witnesses can settle,
and would stop the group for good if the two absent sites came back with empty disks.

## Tests

`TestAReplicaWhoseMemoryStaysWrongKeepsTheThirdCopyOfTheLog` failed before. `TestAnOutvotedReplicaRenewsItsCopyFromAPeer` loses the two disks at a random moment, and may also damage the third replica's log or checkpoint.
It found that a save could still be installed while the peer's checkpoint was on its way. It now passes with 1,000 seeds. `TestAnOutvotedReplicaThatCanFetchNothingKeepsItsWholeLog` lets no checkpoint reach it. Each part has a planted bug.

## Cost

The replica fetches a checkpoint each time that its log fills, which is every 512 MiB by default, for as long as its memory stays wrong and two sites stay away. If no peer can send one, its log grows beyond `log_kept_bytes`,
until the disk is full and the node stops. A restart reads all of that log into memory.

If its checkpoint or log is damaged, and the other two disks are lost before it has fetched another, all three copies are gone. Nothing can mend that.

## Attack

The first fix: a second reader ran 40 variations, in which c is outvoted or condemns itself, may restart, and a and b are wiped after 2 to 25 s. All ended with five right witnesses.
The bug remained if c's memory was wrong again after its one try, or if its confirmed checkpoint was damaged too.

This fix: a second reader ran 500 random forms. They varied how often the memory goes wrong, restarts, slow loads, archives, and damage to that replica's files. None lost an entry, and wherever one or both of the other disks were wiped, all five ended as right witnesses.
In 62 the two sound replicas were down as the two absent sites returned, and the group waited, which three faulty sites allow. The outvoted replica then has a sound checkpoint, but goes back to it only when it hears all four peers.
