# 1162. A replica that is slow to fetch or load a checkpoint never gets ahead

Mended, within a bound. 2027-01-09.

## How it showed

K131, from the runs at full size. In the simulator, a replica whose load took 45 s beside a log of ten seconds fetched one checkpoint after another.
Over round trips of 4 s it never finished even one, since each file was gone when it was asked for.

## Cause

Its peers kept nothing for it but the head of the checkpoint. They removed the other files with their next checkpoint, and cut the log to `log_kept_bytes`.

## Fix

A source keeps the checkpoint that it has offered while that is being fetched. Every replica keeps up to eight times the usual log while a peer fetches, loads, or pulls what it missed meanwhile.
Both hold only while a quarter of the disk, and 1 GiB, is free. Otherwise one slow replica could fill four sites' disks at once. Heartbeats already said all that this needs, so no format changes.

A first try kept the log for ten seconds after any heartbeat that said "loading". It then grew for a replica that died just after its start, and three older tests failed. That grace now follows only a fetch.

`TestAReplicaThatLoadsForLongerThanTheLogLastsGetsAhead` and the 4 s cases of `TestAFarReplicaComesToVoteAgain` fail without it. `TestTheLogThatIsKeptForAReturningPeerHasABound` holds the limits.

## Cost

By default up to 4 GiB of log for each replica, and one more checkpoint for each peer that fetches from it, while there is room.

## What is left

A fetch and a load that outlast eight logs, which is about nine minutes at the peak, still begin again. So do slow ones whose peers' disks are over three quarters full. Nothing was run at full size.

## Attack

A second tester wiped two sites and kept pausing them. They came back, and carried the loss of two others. The state was too small to reach the new limits.

## The expected failure

`TestAReplicaThatLoadsForLongerThanEightLogsLastGetsAhead`.
