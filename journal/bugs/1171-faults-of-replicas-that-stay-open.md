# 1171. Faults of replicas that were read again, and stay open

Open. 2027-01-09. No cure for any of these has been built, and only the first has a new test.

- **K67, lost marks and corrupt inodes.** A directory without its marks looks just like a backup that left them out, so it cannot be let vote by itself. A replica that cannot read its manifest does not know what it promised.
  At three sites the group must therefore wait, as `TestAGroupGoesOnThoughThreeSitesHaveLostBothMarks` shows under the tag `findings`. That one replica stops at every start is not forced: the log's files could get stand-ins, as a checkpoint's do. Nor is the limit of 2 GiB.
- **K27 and K77, wrong memory.** Whatever checks a value in one replica is in the same memory, and a bit can flip between the check and the use. Only a second replica can catch that, so each further kind of value needs a witness of its own.
- **A voter that was away cannot rejoin while every archive with a newer volume is away.** It must hold all that came before an entry that it helps to commit. To let it vote sooner would leave that volume with fewer than three copies.
- **A volume that is lost everywhere may end all new backups.** That was not examined.

[K132](1502-nodes-share-a-cgroup.md), [K108](251-one-hosts-memory-limit.md) and [K128](1503-scrub-takes-months.md) were on this list, and have since been mended.
