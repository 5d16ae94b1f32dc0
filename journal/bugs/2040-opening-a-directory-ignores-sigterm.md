# 2040. A replica that is short of descriptors as it opens its directory ignores SIGTERM

Mended. 2027-01-09. No release had it, and no answer was wrong.

## How it showed

CI's `TestAReplicaThatStartsShortOfDescriptorsStopsOnSIGTERM` failed once, at a limit of 11. In a loop of about 1,300 starts with limits of 8 to 17, 37 hung, all with the same stack.
They hang only if just two descriptors are left for the directory. The limit at which that happens depends on what else the process holds: it was 12 to 14 in the loops.

## Cause

[Bug 80](80-short-of-descriptors-ignores-sigterm.md) came back. Since 0c2451ec `OpenDir` lists the directory, and waited there for a descriptor, or for a failing device.
The signal that ends such a wait is connected only after `OpenDir` returns.

It is not [461](461-node-hangs-at-its-start.md) (K58), which is older than that change, and logs nothing. This one logs the shortage.

## Fix

`OpenDir` waits for nothing. It returns the error, as its earlier steps do.

Other waits cannot be ended at all, such as a system call on a dead disk. And `vouch`, `restore retire` and `restore fetch` never connected the signal to their directories.
So these three and `node` now end 20 s after they are told to stop, wherever they are. They print their goroutines and exit with 1. Each may be killed at any point, so that is safe.

## Tests

`TestOpeningADirectoryWaitsForNoDescriptor` tries every limit, and `TestANodeThatIsStuckInItsStartEndsWhenItIsToldToStop` hangs a start in a read. Each fails without its change.
None of 1,434 starts with limits of 8 to 27 hung. The first test now prints the node's goroutines if it fails, and also fails if a node needed the 20 s.

## Cost

A node that is stopped while it loads a large state no longer finishes that first, if it takes over 20 s. It then exits with 1.

## Second reading

Each of the four real commands was hung in a read, and ended 20 s after SIGTERM. The changes to `sleep.For`, to the pacing of handshakes and to `dial` were only read. Nothing was found.
