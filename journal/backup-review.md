# A review of the backup

2027-01-08. A reader who wrote none of it followed docs/backup.md on a demo cluster, with a directory as the store, and read the code. It found no leak and no loss, and two faults:
[445](bugs/445-backup-status-claims-all-payments.md) and [446](bugs/446-new-base-keeps-a-damaged-map.md). The manual also left out that `prune` does not notice altered objects, and that `verify` fails until damaged bases are pruned.

## What was tried

| what | result |
|---|---|
| logs, their sums and checkpoints, asked of a coordinator and a shard by a provider, auditor, operator, validator, checker, shard, coordinator and map | all refused |
| the backup's credential at the API, and for status, metrics, profiles and the map's commands | all refused; it can read the map |
| eight kills within three seconds of starting, while a wallet paid | the store then verified |
| `prune` three times beside a running backup, and with eight bad periods | the store verified; the periods were refused |
| 50 files, each removed, altered and swapped | `verify` failed in 147 cases. The other three were one object that a killed run had left, which nothing lists |
| `prune` with a record or a base's files missing | removed nothing |
| another cluster's store or coin key, an empty store, no store | refused |
| the backup frozen for 11 s | an alarm, which ended by itself; payments went on |
| the last six records removed | verifies as a backup that stopped then, as the manual says |

Payments were timed with `kestrel-lab bench --local --workload payday --rate 1500 --duration 15s`, on three cores of a shared machine. These are all the runs, and none had a wrong answer. The backup was 1.5 s behind in each of its own.

| longest wait, ms | with `--change backup` | without |
|---|---|---|
| no fault | 404 | 918 |
| `--fault two-sites` | 2,198; 1,032; 1,357 | 984; 1,547; 2,975 |

The two runs of over two seconds were those in which the host took most from the machine, at 0.8 and 0.9 cores in the worst second. The noise is larger than any effect of the backup, so this says nothing of the peak.

## Seen by reading, and left

- The store counts as current once it has what two of the answering replicas have applied, if three answer. If the backup cannot reach two sites, and two of the other three lag, it is behind and does not say so. Going by the foremost replica would let one thief raise the alarm at will.
- Nothing warns of one or two sites whose admin ports the backup never reaches.
- `backup run` makes its directory, so on a file system that is not mounted it begins a new store, with only a passing alarm that it has no base.
- The archive gives "try again" for every failure to read a volume, and "expired" only after a read that has passed its checksum. No way round that was seen.

## Not tried

S3, a full or hanging file system, large checkpoints, the peak, a real gap (only in the tests' stand-in for a cluster), the growth of replicas' disks behind a stalled backup, and the archive by hand.
