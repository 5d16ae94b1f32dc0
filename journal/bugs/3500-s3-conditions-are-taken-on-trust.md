# 3500. S3's conditional writes are taken on trust, and their collisions are not repeated

Mended. 2027-01-10. It was in 1bac1a95 and 1952eb96. A review of our assumptions found it.

## How it showed

A stand-in for S3 that ignored `If-None-Match` took two contents under one name, with no error. A restore's register rests on that refusal, so two builds of one ledger could both be fetched. Two backups could also share a store unawares.
And S3 answers `409 ConditionalRequestConflict` when two writes of one name collide, and says to repeat the write. Neither we nor minio-go did, so a build or a fetch failed.

## Fix

Before its first write, each process writes an object `probe` until the service refuses it, which is at most twice. If both writes pass, nothing else is written, and a backup exits. Reading needs no probe, so such a store can be verified, and copied to where it can be restored from.
The object has one name and stays, so a backup's keys need no right to delete. A directory is not probed: it takes a name by `link`, which the kernel refuses if the name is taken.

A write that collides is tried up to eight times, within 13 s.

## Tests

`TestNothingIsWrittenToAServiceThatWouldReplaceIt` and `TestAWriteThatCollidesIsRepeatedUntilItKnowsWhetherTheNameIsTaken`. The planted bug is `store-trusts-an-unprobed-service`.

## Cost

One or two small writes for each process. A service that checks the condition, but not atomically, passes the probe.

## Attack

A second reader read it. Only a write probes, so `status`, `verify` and `plan` still work with keys that may only read. Every listing is of a folder, so none meets `probe`. No fault was found.
