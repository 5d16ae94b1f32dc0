# 682. A backup calls itself current by the word of two replicas that lag

Mended. 2027-01-08. It was never released.

## How it showed

A review read it. A backup cannot reach two sites, which go on settling payments with a third. The other two replicas lag. The backup stored nothing, and said that it was under two seconds behind.

## Cause

An entry is stored only on two sites' word, so the backup copies up to the second furthest replica. It also took that for the end of the log. Of three replicas, only the furthest is sure to hold what is committed.

## Fix

The store is current only once it has passed all but two of the replicas that answered. With three, the furthest is always a little ahead, so the backup keeps each such goal until it reaches it.
The test is `TestABackupThatReachesOnlyOneCurrentReplicaSaysThatItIsBehind`.

## Cost

While two sites are away, the backup reports up to a second more of lag than it has. A stolen replica among the three can then raise the alarm falsely.
Replicas tell how far they have applied the log, so the backup still misses a lag of all three behind their own disks.
