# A shard near its memory limit

2027-01-04, at 14dad1d. Current.

**Problem.** A shard must refuse coins before the kernel kills it, and a start must fit where running does.

The limit is shared out: 1 GiB, or half if that is less, for the Go heap, and the rest for the set. An audit's view
may take half of the heap's share. At first nothing told the collector so, and since it lets the heap grow to twice
what is in use, a long audit alone could have used up the reserve. We found that by reading, and have not run a shard
at such a size under a hard limit.

Resident memory of one replica of 20 million coins, in one run on a shared machine:

| | peak, in MiB |
|---|---|
| founding (a fifth of the process that founded five at once) | 739 |
| first start | 813 |
| 40 s at 10,000 payments a second, with audits | 810 |
| a restart after that | 843 |

The 30 MiB more at a restart is about the size of the one buffer into which blobs are read.

A shard at its limit opens with each merge and closes with the next split, so its alert looks back five minutes.
`TestAFullShardRaisesAnAlarmAndOpensOnceCoinsAreMerged` follows one through filling, a restart and merging, on real processes.

## The cgroup's limit

2027-01-08. The five replicas hold the same coins. So if containers allowed less than the cluster file said, the kernels would kill all five at one size, and again at each start.
A replica now takes the lower of the two limits when it starts, and the group goes by the middle one of those, as before. Refusing to start was the other option. It would
turn a slip that still leaves room into an outage. The limit is read by `automemlimit`, which knows both versions of cgroups and the limits of parents.
A cgroup that several nodes share was at first [counted in full by each](bugs/1502-nodes-share-a-cgroup.md). The choice has a unit test. We did not fill a shard under a real cgroup.
