# 110. A replica whose bundle is unpacked again votes with no memory, and a coin is spent twice

Open. 2027-01-05.

## How it showed

`go run ./independent --plan unpacked --rate 100 --duration 2m --seed 940020`, at `7f55f37`. Two sites were away while the other three confirmed payments.
Those three then stopped. One of them lost its disks, and its data directories were put back as `kestrel init` had written them, each with its `founding` file.
It started beside the two sites that had been away. Within four seconds these three decided payments, on a log that lacked what had been confirmed.
One coin was spent twice, 3,338 coins were wrong at the end, and 1,834 answers contradicted a final one. The two sites with the right log never voted again.

That breaks P13 of [the frozen promises](../promises.md), which counts the operating guide's warning about the file as a gap and not as a condition. With it go P2 to P6, and more.
The same run with an empty directory, or with a restored backup, gives no wrong answer.

## Cause

This is judged from outside. The `founding` file lets a replica vote from its first start, whatever its peers hold. The file has the same text in every directory of every cluster,
so one from another cluster's bundle is taken too, which breaks P48.

Unlike [a disk that is reverted](../five-sites.md), this leaves a trace. The replica knows that it has never run, and the two peers that answered it had logs with committed entries.

## Fix

None yet. A replica that has never run could count as one with an empty disk, as soon as a peer shows that the group has committed anything.
The cost would fall only on a site that is first started after the others have begun: it would need three others up, as after a wipe.

## What a user would see, and what to do

After a disk is replaced and the host's first bundle is unpacked on it, while two other sites are away, confirmed payments can vanish. Keep no copy of a bundle's `data/` directories,
and give a replica that has lost its disk an empty one.

## Attack

Not yet made.
