# 115. Beside a site that gets no entries, a group waits for restarted replicas to load

Open. 2027-01-05.

## How it showed

A second reader found it while attacking [bug 102](102-poll-gives-up-on-a-sound-holder.md) with random faults. Two sites restart, and take two minutes to load their states. The leader's site then loses the log's lane, and keeps its heartbeats.
Nothing commits for the 30 seconds that the test waits, in 4 of 4 seeds. Two sound replicas are running, and since [bug 73](73-group-waits-for-a-load.md) they should be able to commit on the disks of the two that load.

In another run only two sites were faulty. One stuttered, and the other had lost that lane and was loading. The leader waited for that one for five minutes, when the run ended.

## Cause

There are two. The first is shown by a trial, and the second comes from reading the code beside the run.

1. A replica that loads always says that it is *gaining* (`leadership.go`, in `observe`), even if it gets no entries. A leader does not step down while its majority seems to be coming.
2. A replica that loads fetches only a little of the log unless it is *needed* (`consensus/pull.go`). It thinks that it is not while three others are in touch and have recovered, though they commit nothing.

## Fix

None yet. We tried leaving `Loading` out of the first rule. That mends the run with two faulty sites, which then goes on after 4 s. In the first case the lead then goes round, and still nothing commits.
What is left to try is that a replica counts as needed whenever a leader's entries have waited for a second. A replica that has 512 MiB waiting for its load must still count as gaining.

## What a user would see, and what to do

Payments wait while some replica is loading, although three others are up, and no answer is wrong. Stop the nodes at the site whose network is faulty, or wait for the load.

## Tests

`TestAGroupDoesNotWaitForALoadBesideASiteThatGetsNoEntries` is expected to fail.
