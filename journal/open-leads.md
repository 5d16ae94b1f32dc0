# Open leads

2027-01-09, from the outside tests of 1bac1a95 and of the fixes to it. Current.

These are suspicions, most of them from reading. Any may be false. What has been shown is in [the known issues](../docs/known-issues.md).

## The core

- With round trips of 2 s, two auditors and a lost site, one audit gave no answer in 60 s.
- Three runs of `add-shard` with 256 ranges did not end in two minutes, on starved cores. Nobody traced them.
- While the cluster's time is ahead, validators that restart when their site's coordinators are down tell their host's time. With three such sites the Go client follows, and payments that it signs in that outage expire at once.
- Below level 2, with a coin key's version at only one site's validators, the status says that payments settle, though a client may get no second word (1901).
- In `restart+two-sites` at the peak, with seed 1144604721, one group took 1.4 s to elect. In the simulator, shards took 1.6 to over 2 s if a third site had been back for under a second, on busy processors. The limit of one second on yielding to a candidate that cannot win would fit.
- Cures for K88 and K89 were built, and contradict tests that limit elections: `TestTheLeadGoesRoundSlowlyWhileNoShardGetsOrders` and `TestPatienceWithAThirdLeaderEnds`, among others. No promise has those limits.
- Each probe of the archive drops a whole volume from the page cache.
- With the client's defaults, one burst on saturated cores took 24 s and two took 5.5 s, against 4.6 s without them. Nobody traced it.
- Go 1.26's race detector [can crash](ci.md#the-race-detector-aborts) in a test. Go 1.27 mends that, and needs a full round of tests.
- A job's ten-second waits go by the wall clock of the map's leader, so a new leader with a wrong clock may skip one. Calling off `add-validator` may remove a site's last ready validator.
- Seen once, on busy cores: the status said that payments were being refused just after a drain beside two wrong clocks. A move beside the loss of two sites once cost 2.9 s while the disk was busy.
- A path whose round trip stays 20 ms over its least, with no queue, would keep a busy node from padding (2420). Just after two paused sites resume, the status may name broken ways for a second (2400).
- Beside a lost or damaged disk the simulator's operator vouches within a second, even if three others are proven. That would hide a replica with anchors in memory that is needlessly unproven (2063).
- A leader keeps one excuse for all other groups. So a reply from a group that has a leader may cancel that of one which has none, and cause a needless hand-over (3100).
- The independent check's plan `upgrade` expects a new level, and so cannot pass from 1952eb96 until there is one.

## Operators' tools

- Between `authority replace` and `reissue`, `wallet claims` refuses the provider's credential, and names a replacement that does not exist.
- The records of a host that was left before a rotation stop a build with an x509 error.
- `unpack` refuses the bundle of a site that missed `refound-map` and a rotation, until the old map replica's directory is moved away.
- `KestrelCertificateExpiring` may fire at 30 days for a node's certificate, where 180 are promised.
- A backup declares a gap if only three replicas of a drained shard answer, and one has applied more than the others. It could end such a log too soon if two never had coins, and the third took the removing map while outvoted and far behind (2180).
- A backup counts a replaced identity while the replicas that it reaches have saved the swap but not applied it. It cannot tell that a node of 1bac1a95 has lost its vote (2182, 2320).
- A restored coordinator whose `first-checkpoint` is copied in only after its start does not wait for the new cluster's time. Three would have to do that (2140).
- A second restore is refused if `retire` is also run on a host that a site had left before the first.
- With archives missing, the status says not to restart, though a new archive needs that.
- One drain beside a new coin key took 150 s, on busy cores.
- `--instead-of`: `--now` tolerates 5 min, but a build counts as ahead after 1. With a window under 4 min, a slow clock could replace a build that has run (1720).
- A fetched `--from-build` of a build that is dated ahead seems irreplaceable until that date (1720).
- `backup verify` may fail on a store whose last build 1bac1a95 has pruned (1724).
- No base with volumes has been resumed by a tester on real processes (1721).
- Nobody has killed `anchors` half way, or upgraded under a real systemd.
- `restore build` puts in use a coin key that was added and never activated, and does not say so. While its coordinators wait for a build's date, the status asks for three sites, and does not give the date.
- Each seen once: after the map's replicas restart, the status says "no base yet" of a silent backup that has one. A map's replica that slept through `refound-map` and a rotation exits with 1 for ever.

## Clients

- 1bac1a95 can open a newer store that has no passphrase. It leaves no marks, and may send payments that are held.
- `Dial` fails if only the default journal's directory cannot be opened.
- `Audit` under `WithTwoSites` can still end with "try again" if only two honest sites answer while mints go on (2082).
- `recoverOutputs` may put an old authority coin back, if a repeat of one mint races with the next.
- A running old copy learns of a revocation only at its next look, up to a window later.
- With a window that is no multiple of 4 s, a reservation's longest deadline is under 12,500 windows.
- A list's call counts as told while its connection is open, though a proxy's client may have gone (1821). `Cancel` by id does not doubt a missing payment (2103).
- A late backlog goes wholly oldest first (2060). If it outlasts its deadlines while answers take over a second, every retry may be answered too late.
- A held payment, or one that a validator calls invalid, may be marked again at each `Resume` (2161). `Recheck` relies on the first look alone (2160).
- A kill between removing a list's note of its wait and sending its refusal may let the repeat be paid. A list that is repeated while a device's unsigned payment holds its coins holds up new lists (2240).
- While the archive with a sale's outcome is away, its refund is told to try again (2220).
- One order got 503 for over 90 s under a saturated limit.
- Seen once: a release to oneself prints as a capture.
- `pay.mjs` ends each call after 2 s, so it should never pay over round trips above 0.7 s. A pending payment's error may pass the 8 KiB that some gRPC clients allow for trailers.
- The shop's `GET /orders/REF` and `wallet request REF` show a sale as paid while its mark waits, and a repeat of the receipt then sells too.

## Fixes that nobody has attacked in their last form

The fixes for 2340, 2420 and 2440 were only read by their attackers. Those for 2520 and 2540 had no second reader.

The fixes for 1802, 1901, 2001, 2060, 2061, 2103, 2104, 2161, 2162, 2181, 2200 and 2240 were only read, or had only their own cases run again. Those for 2201 and 2300 had no second reader. Those from 1600 to 1767 were mostly only read.

Of the fixes from 1300 on, those to leadership (1340 to 1349) were only read, and those to restores and the status (1460 to 1475) only in part. Nor were the mends that the attacks on 1300, 1381, 1382 and 900 led to.

The last mends of the wallet's marks (1000), and of 1046, 1088 and 1120. The fixes for 1081, 1082, 1086, 1161 and 1166 were only read. No true succession was tried against 1045, and no restore or retention against the marks.

The last change for bug 871, a stale wallet's claims (902), and bugs 811 and 850. The fix for 873 was only read, and those for 863, 866, 868 and 870 ran only against stand-ins.

## Two promises that disagree

The status was to be degraded while payments settle, and also critical if they fail at two sites. [Bug 884](bugs/884-the-status-is-critical-while-test-payments-settle.md) keeps the first where both apply.
