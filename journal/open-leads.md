# Open leads

2027-01-09, from the outside tests of 1bac1a95 and of the fixes to it. Current.

These are suspicions, most of them from reading. Any may be false. What has been shown is in [the known issues](../docs/known-issues.md).

## The core

- With round trips of 2 s, two auditors and a lost site, one audit gave no answer in 60 s.
- Three runs of `add-shard` with 256 ranges did not end in two minutes, on starved cores. Nobody traced them.
- After a start on a barred directory, the right disk is unproven. With two sites away, mounting it may not end the wait.
- An anchor that gives EIO has not been tried, and nor have clones, `move-site`, or a clock that steps under a running node.

## Archives

- A voter that was away cannot rejoin while every archive that has a newer volume is away.
- A volume that is lost everywhere may end all new backups, and only a retention gives it up.

## Operators' tools

- A retired node exits with 1, so its unit restarts it each second until its new bundle is there.
- A restore brought an unstarted `add-coordinator` to life, once. Repeating the job then adds another.
- `fetch --archive` makes folders that `unpack` may not give to the node's user. A host that is fetched late, after a rotation, is told to build again, which is refused.
- In a cluster of two releases, the alerts may read an old replica's metrics, and page after a drain.
- A reader takes the map for current on the word of one follower that has a leader.
- Hosts of 1bac1a95 refuse the bundles of `restore fetch`.
- `verify` does not name damaged objects of a build.
- Nobody has killed `coin-key`, `authority begin`, `anchors` or `archive` half way, or upgraded under a real systemd.

## Clients

- `AWS_SESSION_TOKEN` is read only once.

## Fixes that nobody has attacked in their last form

The last mends of the wallet's marks (1000), and of 1046, 1088 and 1120. The fixes for 1081, 1082, 1085, 1086, 906, 1161, 1163 and 1166 were only read. No true succession was tried against 1045, and no restore or retention against the marks.

The last change for bug 871, a stale wallet's claims (902), and bugs 811 and 850. The fix for 873 was only read, and those for 863, 866, 868 and 870 ran only against stand-ins.

## Two promises that disagree

The status was to be degraded while payments settle, and also critical if they fail at two sites. [Bug 884](bugs/884-the-status-is-critical-while-test-payments-settle.md) keeps the first where both apply.
