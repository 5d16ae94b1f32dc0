# 1685. The right disk is unproven after a start on an old one

Open. 2027-01-09. It was a reader's lead, and `TestTheRightDiskCountsAgainAfterAStartOnAnOldOne` shows it in the simulator.

With two sites away, a third starts on an old disk, and then on the right one. The group waits until a site returns, or `kestrel vouch` is given, which the test shows to work.

A barred replica still votes and acknowledges as one of five, so the right disk may lack what it promised. The anchor therefore drops its proof at the bar. No cure was built.
One would keep the proof until the barred log first grows, but beside two peers that is within a second.

## Two other leads about anchors and clocks

An anchor that gives EIO was tried on real processes, at a shard's leader under load. A failed write or sync stopped that node, as F10 says, and it was well after a restart.
With failed reads it started, and the cluster became healthy. No payment took over 0.6 s, and the audit balanced.

Clocks that step under running nodes are a part of the independent check's plan `clocks`.
