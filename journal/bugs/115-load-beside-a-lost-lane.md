# 115. Beside a site that gets no entries, a group waits for restarted replicas to load

Mended. 2027-01-05.

## How it showed

A second reader found it while attacking [bug 102](102-poll-gives-up-on-a-sound-holder.md) with random faults. Two sites restart, and take two minutes to load their states. The leader's site then loses the log's lane, and keeps its heartbeats.
Nothing commits for the 30 seconds that the test waits, in 4 of 4 seeds. Two sound replicas are running, and since [bug 73](73-group-waits-for-a-load.md) they should be able to commit on the disks of the two that load.

In another run only two sites were faulty. One stuttered, and the other had lost that lane and was loading. The leader waited for that one for five minutes, when the run ended.

## Cause

There are two.

1. A replica that loads always said that it was *gaining* (`leadership.go`, in `observe`), even if it got no entries. A leader does not step down while its majority seems to be coming.
2. A replica that loads fetches only a little of the log unless it is *needed* (`consensus/pull.go`). It thought that it was not while three others were in touch and had recovered, though they committed nothing.

## Fix

1. Loading counts as gaining only while the replica has no room for more entries, so that the load is all that holds it up.
2. A replica is also needed while its leader's entries have waited for a second, and nothing has lately been committed without it.

## Tests

`TestAGroupDoesNotWaitForALoadBesideASiteThatGetsNoEntries` is the first case, and `TestAReplicaThatLoadsIsGainingOnlyIfEntriesComeOrItHasNoRoom` holds the other rule. Each fails with its planted bug.
The run with two faulty sites now goes on after 4 s.

## Cost

A replica that is behind pulls at full speed beside a leader that has been stuck for a second, even if it could not help. No message or format changes.

## Attack

A second reader had any two replicas load for an hour, and gave a third a lost lane in either direction or both, a hung or slow disk, or a crash. In all 24 runs the group committed again within about four seconds.
