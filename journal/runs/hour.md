# An hour at the brief's full size

2027-01-08.

## The question

Does the peak last for an hour, with 800 million coins, scheduled audits and a backup? The last ten minutes' p99, CPU and memory should be within a tenth of the second ten's.
The backup should stay under 5 s behind, and the p99 under 400 ms. One machine cannot say, since five copies of those coins take 156 GB of memory.

Disks decide the smallest cluster, since a machine has 24 GB free. Two shards take 14 GB, and more while a backup borrows their files. A coordinator seals up to 11 GB of outcomes in the hour, and merges them.
So a site needs five machines, and one for its providers. The store takes 54 GB of log and up to 77 GB of checkpoints, which needs six more, and one for the backup.

Afterwards the same machines repeat [the faults at full size](full-size.md), to ask whether the day's changes to elections keep two seconds there.
