# 80. A replica that starts short of descriptors ignores SIGTERM

Mended. 2027-01-05.

## How it showed

The third outside trials started replicas with limits of 8 to 22 open files. Some ignored SIGTERM for 25 s, and had to be killed.

## Cause

Work on the disk waits for a free descriptor, so that a passing shortage stops no node. While the directory was being opened, nothing ended that wait.

## Fix

The wait ends as soon as the process is told to stop. The prototype ended it after ten seconds, which would have broken the promise that a shortage does not stop a node.

## Tests

`TestAReplicaThatStartsShortOfDescriptorsStopsOnSIGTERM` is the case as it first showed, on real processes. `TestAProcessThatIsStoppingWaitsForNoDescriptor` tests the rule.

## Cost

None.

## Attack

A second reader read the fix, ran no new case, and found no break. Opening a file and listing the directory share one wait, and the signal is connected to it before the directory is first read.
A call that gives up has changed nothing on the disk, and the node then stops as after any failed write. So a node that is stopped during a shortage may end with an error, which advises a higher limit.

Another reader started a shard, a coordinator, a replica of the map and a validator, each with ten limits from 7 to 32 open files. All 40 had ended within 130 ms of SIGTERM.
Four running replicas, whose limit was cut to five while a payment was made, each ended within half a second of it. The audit then balanced.
