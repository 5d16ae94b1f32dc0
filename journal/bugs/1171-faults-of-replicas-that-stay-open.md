# 1171. Faults of replicas that were read again, and stay open

Open. 2027-01-09. No cure for any of these has been built, and only the first has a new test.

- **K67, lost marks and corrupt inodes.** A directory without its marks looks just like a backup that left them out, so it cannot be let vote by itself. A replica that cannot read its manifest does not know what it promised.
  At three sites the group must therefore wait, as `TestAGroupGoesOnThoughThreeSitesHaveLostBothMarks` shows under the tag `findings`. To let them vote is the planted bug `backup-without-a-mark-passes`, and breaks F4.
  It takes three reboots: `TestBothMarksMayBeLostInTwoRebootsOrInAnyNumberOfKills` passes. [Corrupt inodes](1682-corrupt-inode-stops-every-start.md) are mended. The limit of 2 GiB is not forced, and stays.
- **K27 and K77, wrong memory.** Whatever checks a value in one replica is in the same memory, and a bit can flip between the check and the use. Only a second replica can catch that, so each further kind of value needs a witness of its own.

[K132](1502-nodes-share-a-cgroup.md), [K108](251-one-hosts-memory-limit.md) and [K128](1503-scrub-takes-months.md) were on this list, and have since been mended.
So were [absent archives](1680-voter-waits-for-absent-archives.md) and, in part, [a volume that is lost everywhere](1681-volume-lost-everywhere.md).
