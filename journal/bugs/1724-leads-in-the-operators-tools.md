# 1724. Small faults of restores, backups and the map

Mended, but for the last part. 2027-01-09. Outside tests of the operator's tools suspected them. Each test failed before its fix.

| fault | cause | fix | test |
|---|---|---|---|
| A reader took the map for current on one follower's word. | Any replica with a leader counted. | It takes the leader, or three replicas. | `TestOneFollowerDoesNotVouchForTheMap` |
| `verify` passed a damaged build. | It read only bases and logs. | It reads the last build too. | `TestVerifyNamesEveryDamagedObjectOfABuild` |
| A restored coordinator did not own its archive. | The folder is outside the bundle. | `unpack` gives it to the node's user. | `TestUnpackGivesAFetchedArchiveToItsCoordinator` |
| A backup tried an expired `AWS_SESSION_TOKEN` for ever. | A process cannot read a new environment. | It exits, and its unit reads the keys afresh. | `TestABackupEndsOnceItsSessionTokenHasExpired` |
| A retired node was restarted each second. | It exited with 1. | It exits with 3, which units leave down. | `TestARetiredNodeEndsWithACodeThatItsUnitDoesNotRestart` |
| A late fetch, after a rotation, advised a build that is refused. | One message served before and after the first fetch. | It advises `replace-site` or `--from-build`. | `TestAHostThatIsFetchedAfterARotationIsToldWhatWorks` |
| Repeating `add-coordinator` after a restore added a second. | The build must keep a group that may have begun after the last map, and did not say so. | It says that the job is done. | `TestABuildNamesACoordinatorThatItTakesIntoService` |
| `--from-build` started two windows ahead. | It kept the first build's lead. | [There is none](1720-restored-time-is-ahead.md). | `TestARestoredClusterOpensWithNoLead` |

The first costs a command that reaches only one or two followers its answer.

## No faults

- In a cluster of two releases, the alerts go by a replica of the map that lists its groups. `deploy/alerts_test.yml` now has that case.
- Hosts of 1bac1a95 refuse a restore's bundles. They would not wait for its time ([2140](2140-restore-finalises-an-upgrade.md)). The manual now says so.
- K73: a coin of a key version that the restored cluster lacks gets "try again". PR6 demands that of every version not in use, and `coin-key add` and `activate` end it.

## Left

While the retention was `forever`, 1bac1a95 stopped the clock of pruning. A retention that is set after the upgrade keeps outcomes longer by that time (`TestAClockOfPruningThatAnEarlierReleaseStoppedCatchesUp`).
The log is the same as after a leap of wrong clocks, where catching up would delete outcomes early.

## Second reading

A reading left one untested suspicion: 1bac1a95 pruned the files that a build shares with an old base, so `verify` may now fail on such a store, though its bases are sound.
