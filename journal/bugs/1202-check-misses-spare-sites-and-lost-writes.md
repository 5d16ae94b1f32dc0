# 1202. The independent check passes a false count of spare sites, and loses no unsynced write

Partly mended. 2027-01-09. K118, from a second reader of [bug 91](91-checker-passed-false-records.md).

## Spare sites

The check bounded the count by the nodes that it had stopped and the links that it had cut. It knew nothing of a replica that runs and has yet to catch up.
It now records the states that each status gives, and also leaves out every node that the status itself does not call ready.

`TestOneSpareSiteTooManyIsCaught` plants four false counts. In three real records, 16 statuses had payments settling and under two sites to spare.
With one site added to each, the old bounds caught 1 and the new ones 13. No true status of those records is objected to.

A count still passes if the states are false with it, if a job is under way, or if the true reason is a link that is slow, or was only just cut or mended.

## Unsynced writes

The plan `unsynced` keeps each site's replicas on an ext4 image. It pauses the nodes, shuts the file systems down without a flush, mounts them again and empties the sites' memory.
Each cut must lose a byte that the check wrote and did not sync. `TestADriveLosesOnlyWhatWasNotSynced` tests the image.

With `--small --rate 60 --seed 1`, Kestrel kept every rule through four such cuts, but for waits of up to three seconds on a machine whose load was over 200.
A build whose log skips its fsync failed the same run, since its groups never settled again. Nobody else has attacked either change.
