# The fourteen traps

2027-01-04, from 5e7a538 to 5024ae1. Current. Later traps are added as they are met.

Before any code was written, the starting design listed these ways in which a plausible version of the protocol goes
wrong. Tests, [planted bugs](planted-bugs.md) and the journal call them by number. To see one's stories:

```
go test ./internal/lab/story ./internal/replica -run 'Trap7[A-Z]' -v
```

| trap | what would go wrong | the rule that prevents it |
|---|---|---|
| 1 | A payment names one coin twice, and balances at twice its value. | Inputs are distinct. Validator and shard both check. |
| 2 | A confirmed payment later reads as expired. | A bucket is sealed only once all in it is decided. A file that cannot be read means "try again". |
| 3 | A payment is called expired, and then confirmed. | Expiry is judged by committed log time, at the Admit's own position. |
| 4 | One coin is made twice. | An output that is staged is busy, and one that is present is refused. |
| 5 | An old leader releases one shard while its successor confirms at another. | A refusal, or silence, is not a vote. |
| 6 | One attempt is rejected and the next confirmed. | Every end but a confirmation is logged before it is told. |
| 7 | A loser frees the winner's lock. | An attempt releases only what it holds. |
| 8 | A late Prepare brings back a spent coin. | A closed batch never reopens. |
| 9 | A payment between two attempts stays in doubt for ever. | A successor resumes every admitted payment that has no outcome. |
| 10 | An audit counts half of a payment. | A Resolve with a newer audit number acts as the marker. |
| 11 | An audit finds money that it thinks was never minted. | The supply waits for the mints and redeems of its cut. |
| 12 | One power cut leaves too few voters. | A torn tail is not damage. |
| 13 | A replica with an old disk counts for entries that it has lost. | It acknowledges nothing while it catches up, and commits only what it has matched itself. |
| 14 | An old poll elects a stale log, or nobody ever. | The poll is taken afresh for each election. |
| 18 | A good payment is rejected after its coin's range has moved. | A shard says "moved" of a range that it does not own, and never "absent". |
| 19 | A successor undoes half of a confirmed payment. | "Moved" is a stored vote, for outputs too, and a stored vote is repeated whoever owns the range. |
| 20 | A range goes away and back, and a late step makes two owners. | Every step names its move, a log ignores older ones, and a release is never undone. |
| 21 | A successor's horizon never reaches a new shard. | Horizons go to every shard in the map, whatever it is thought to own. |
| 22 | A batch waits for ever for a shard that was removed. | A shard goes only once every coordinator has logged the new owners and finished the batches that name it. |
| 23 | An audit counts a range twice, or not at all. | Ranges switch owners only between audits, and a switch ends older views. |
| 24 | A payment has two homes, of which one confirms and the other rejects. | A handover counts only beyond the window, and is checked before "expired" is said. |
| 32 | A follower confirms what its leader's flipped bit then undoes. | A shard's votes count only once replicas at two sites have cast the same, also when they are repeated. |
| 33 | One leader's error stops four followers for ever. | A committed entry that fails its check is refused alike by every sound replica. |
| 37 | A payment has two homes, or none. | A group learns a handover only from its maker, and hands over only to a group that has answered. |
| 34 | A revoked operator undoes its revocation. | The map takes commands, and its state machine checks each caller against the present version. |
| 35 | One answer with the largest version ends revocation for good. | A version counts only when three sites have signed it, and only if it extends the node's own. |
| 36 | A shard is removed, or stops, with its coins. | It is removed only when its own replicas say that it is empty, and one that holds coins takes no map that removes it. |
| 39 | A replica holds a whole swap, and stands under the members from before it. | Whoever passes on entries passes on their commit index. |
| 38 | Two sites are lost between the old replica's last vote and the new one's first. | Both hosts vote until their joint swap has committed, and the map retires the old host last. |
| 42 | A client's own full link looks like five slow sites, and its resends keep the link full. | It puts no more on the link than is delivered promptly, and takes every resend from one budget. |
| C1 | A node's saved map, or a backup's index, bears old signatures, and is unreadable once the authority has changed. | `finish` waits until each node has saved a version that only new certificates signed. Stores are read with the retired authorities too. |
| C2 | A new authority has another name, and no node starts with its credential. | A successor keeps the name. |
| C3 | A bank is cut off, because it lacks the new authority or its new credential. | Nodes report the credentials in use, and the rotation names and waits for the old ones. |

`TestTrapsC1ToC3TheAuthorityIsReplacedWhilePaymentsGoOn` has the last three, and `TestARetiredAuthorityCountsOnlyForWhatWasStored` the rule for stores. [The traps of upgrades](levels.md#what-the-tests-saw) are listed apart.

## Backup and restore

[The review](restore-review.md) explains B13 to B28, and deleted B2. A test's name begins with `TestTrapB` and the number, unless it is given here. They are in `internal/ops/restore`, `internal/lab/drill`, `internal/replica` and `wallet`.

| trap | what would go wrong | the rule that prevents it |
|---|---|---|
| B1 | A confirmed payment that was lost reads as expired. | In the map's span of expiries, validators say `REASON_LOST_IN_RESTORE`. |
| B3 | Hosts fetch two builds that differ by a claim, so its input and output both exist. | Only one build of a ledger is ever fetched. |
| B4 | A claim comes before its parent, or a false one displaces a proven payment. | A claim waits for its inputs, and only fills gaps. |
| B5 | A wallet keeps the confirmation of a lost payment. | `recheck` undoes it. |
| B6 | A lost redeem brings coins back, and the audit balances. | The supply, and any unproven order, need the issuer's word. |
| B7 | A batch that is open in a checkpoint is missed, or a replay votes anew against a confirmation. | Shares are taken from the checkpoint too, and a logged confirmation wins. |
| B8 | A log is replayed across a gap. | It ends there. |
| B9 | An old node joins the new cluster. | Links name the build. B25's test has this. |
| B10 | A sealed file is left out, so its payments read as expired. | `build` refuses. B16's test has this. |
| B11 | A cluster that has changed, or been restored, cannot be restored. | Groups come from the map and the logs, and audits are numbered afresh. |
| B12 | A missing archive reads as expired. | It gives "try again": `TestAnArchiveThatIsAwayGivesTryAgainAndIsNotFetched`. |
| B13 | A stolen follower's checkpoint balances, with another coin. | Two sites' checkpoints are replayed to one index, and compared. |
| B14 | A base ends before its cut can be read. | `TestABaseCountsOnlyOnceTheLogsAreStoredBeyondItsAudit`, `TestABaseThatIsNoCutIsRefused`. |
| B15 | A checkpoint's files vanish during the copy. | A lent checkpoint is not swept. |
| B16 | Lost objects look like an older backup. | The index is chained, and every damaged object is named. |
| B17 | A shard that came after the base has no log. | It is shipped and replayed from its origin. |
| B18 | The old cluster comes back. | `retire` destroys the credential and marks the directory. `build` needs three of each group gone. |
| B19 | A log that lacks committed entries is called complete. | It must have been able to win an election among proven replicas. |
| B20 | A stolen survivor forges a tail. | Records are signed, one site's word is listed, and a node can be distrusted. |
| B21 | An input counts twice, or half a payment balances by chance. | Every part is required, and inputs go one at a time. |
| B22 | A rejected payment is redone on its yes votes. | A logged failure wins. |
| B23 | A payment that is not redone stays confirmed. | Outcomes start from the base's. |
| B24 | Three hosts start from their bundles again, and spent coins are back. | One bundle gets a replica's state, and its peers let it start from that once. |
| B25 | An old directory opens in the new cluster. | Manifests name the build. |
| B26 | Two copies of `offline/`, or two stores, allow two builds. | Both record each build. |
| B27 | Ranges go back to their owners of genesis. | Every range gets a move's number. |
| B28 | The new map keeps a job, a generation or too short a retention. | It drops them all. |

## Format 3, the succession and proofs

[The review](format-review.md) explains F10 to F16 and C10 to C16. Most tests have their trap's name: `go test ./... -run 'Traps?(C|E|F)[0-9]'`.

| trap | what would go wrong | the rule, or the test if it has another name |
|---|---|---|
| F1, F10 | A time lock opens a window early. | A clause bounds the expiry. Its maker adds the window, and a merchant checks that. |
| F2 | A late capture and a reclaim both pay. | They spend one coin, and each wallet believes only its outcome. |
| F3 | The payer gets no receipt for the rest. | Nothing in a capture is random. |
| F4 | Reserved money is counted, taken twice, or lost with its condition. | It is in no balance. The condition is saved with its payment. |
| F5 | Wallets refuse a condition's address. | Its salt is counted up until the hash is a point. |
| F6, F8, F12 | One form of ECDSA is refused, or a consent rides along. | `TestRulesOfFormat3`; `TestPublishedVectorsAreCurrent` |
| F7, F11 | P-256 signatures take others' turns. | They are stated, bounded and priced before decoding. |
| F9 | A payee guesses the change. | Not prevented, and so not tested: the protocol says so. |
| F13 | Two trees have one root, or a path two readings. | A leaf has its index, and that fixes the path. |
| F14, F16, C7 | A released wallet fails after the upgrade. | `TestFormat3WorksOnAnUpgradedClusterWhileTwoSitesFail` |
| C4 | A mint in doubt at a succession never ends. | Only a new order waits for the operator's consent. |
| C5 | A former issuer mints at a home whose map is old. | Its coin is gone. |
| C6, C15 | The authority coin is lost with a wallet. | Each ledger keeps the last four, and tells an auditor. |
| C8, C9 | A node uses a coin key that the map does not have, or judges without one that it has. | `TestTrapC8ALaterVersionIsUsedOnlyIfItIsTheMaps`, and three named `TestTrapC9…` |
| C10 to C14 | A lineage is swapped or too long, a holder counts twice, a frame is dropped, or a successor cannot find its coin. | See the review. |
| C16, A7 | The consent comes before its level, or is forgotten. | `TestTheExpectedIssuerNeedsItsLevelAndRealKeysAndOutlivesAFounding` |
| E1 | A proof's payee or amount is altered. | The id is worked out from them. |
| E2, E3 | A lost payment, or old disks, prove something. | Only published keys count, at two sites, outside later restores' spans. |
| E4 | A replica signs for what is not confirmed. | It derives the tag, and reads its own state. |
| E5 | Proofs delay payments. | They are priced, and signed beside the loop. |
