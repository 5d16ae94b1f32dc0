# 1168. All sites' disks fill at once

Mended for new clusters. 2027-01-09.

## How it showed

K64. We gave each of five hosts a small file system in memory, and filled all five for 25 s under 100 payments a second, twice. Nodes that ended were started again each second, as their units do.
Three replicas of each busy group stopped, and the status named the full disks. Payments settled again within 3 s of there being room. Of 4,988 payments no answer changed, and the coins added up.

## Cause

Outcomes are kept for ever by default, and every site keeps the same ones. No finite disk holds that, and to delete them unasked would break a promise.

## Fix

None. An archive or a retention bounds the disks, and `KestrelDiskFilling` warns 14 days ahead. This run was by hand, and is no test of CI. The simulator has the fault `full-disk`.

## The cure

2027-01-10. `kestrel init` now demands one of the two, and [an archive can be in S3](../history.md). The test is `TestOutcomesDoNotGrowWithoutABoundByDefault`.
A cluster that an earlier release founded, a restored one, and a coordinator that is added or moved, get neither unless the operator sets it.
