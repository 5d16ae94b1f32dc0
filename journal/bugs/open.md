# Every open bug and limit

Current. This is the full list behind [the known issues](../../docs/known-issues.md), which give the worst for users. Keep the two in step.

The worst come first. Each number leads to the cause, and to what has been tried.
The tests that are named show an open bug, so they are expected to fail, and run only with `-tags long,findings`. The journal has [what is only suspected](../open-leads.md).

## Losses and wrong answers

A cure of each of the first five was tried, and reverted. None was tried for the rest. Signed confirmations would cure 1462, but are not built. The guarantees list [the limits that no fix removes](../../docs/guarantees.md#limits-that-no-fix-removes), such as three disks that go back, or a restore without claims.

| what can happen | what to do | test |
|---|---|---|
| A key that a wallet has forgotten pays again after `accept`, if the caller dates each repeat with the present time, and first repeats it over 30 s after `accept` ([1011](1011-key-dated-afresh.md)). | Save `keyMade` with the key. | `TestAForgottenKeyThatIsDatedAfreshPaysNoMore` |
| A false claim can revive a payment that was rejected in the lost seconds ([1462](1462-build-does-not-use-all-its-evidence.md)). | Read the claims that the plan redoes on their providers' word. | `TestAFalseClaimRevivesNoRejectedPayment` |
| A Go program has too few claims for a restore if it needs more than the two million payments or so that the default journal holds. The plan names its provider ([900](900-journal-loses-confirmations.md)). | Name a lasting directory in `Config.Journal`. | |
| A copy of a wallet forgets, and is never told of, requests that were made after its last turn. It refuses their receipts ([1000](1000-machine-is-put-back.md)). | Make the request again. | |
| A redeem that a succession has ended is listed as open for two more admission windows, or a minute if that is longer ([1802](1802-superseded-redeem-listed-open.md)). | Ask again then. | `TestARedeemIsListedAsVoidAsSoonAsASuccessionHasEndedIt` |
| After a restore that had no claims from a store, an old copy of it that starts first can pay or sell twice ([4801](4801-limits-of-turns.md)). | Send claims, and start the latest copy first. | |
| A finished list is paid again under a new key if every line is edited ([1004](1004-edited-list-under-a-new-key.md#lists-of-any-age)). | Keep each list's key. | |
| A coin that was reclaimed in lost history is not found again, even with its token ([805](805-forgotten-capture-is-called-rejected.md#cost)). | Keep a mirror on another disk. | |
| On a very busy host, test payments may be late twice running at four sites while payments settle. The status is then critical, and may say "No majority" ([150](150-false-alarm-on-a-slow-network.md)). | Ask again, and give the nodes more cores. | None: it takes a starved host. |

### Tests of the limits that no fix removes

These fail too, and always will. The arguments are in [founding once](../founding-once.md#what-has-no-cure), [what a restore cannot know](../what-a-restore-cannot-know.md) and the bugs' files.

| limit | test |
|---|---|
| three disks that go back, which [a client](1041-client-acts-on-a-ledger-that-went-back.md#what-is-left) and [a validator](1381-validator-acts-on-a-ledger-that-went-back.md#what-is-left) do not always notice, and a false `vouch`, which the status [may offer](1460-status-offers-a-word-that-a-peer-refutes.md) | `TestNoPaymentIsLostWhenThreeDisksGoBack`, `TestNoPaymentIsLostByAFalseVouch` |
| wrong memory ([1303](1303-limits-that-no-rule-removes.md)) | `TestABitThatFlipsAfterTheLastCheckChangesNoAnswer`, `TestAWrongStateNeverBecomesTheOnlyOne` |
| a restore without a provider's claims, or those of [one of its senders](902-short-file-of-claims.md#what-no-restore-can-see) | `TestARestoreLosesNoPaymentOfASilentProvider` |
| a second ledger ([1461](1461-fresh-or-very-old-bundles-found-a-second-ledger.md)) | `TestASecondStoreWithASecondOfflineFoundsNoSecondLedger` |
| a gap in a backup ([873](873-restart-drops-a-backups-log.md)) | `TestABackupThatStopsForLongerThanTheLogLastsHasNoGap` |
| a request that is called late ([850](850-late-after-a-restore.md)) | `TestAPaymentOfARequestIsNotLateOnceTheHostsHaveCaughtUp` |
| hosts that share a server or a snapshot ([1463](1463-status-overstates-spare-sites.md)) | none |
| rot that has not been read ([1012](1012-large-wallet-files.md), [1503](1503-scrub-takes-months.md)) | `TestAReplicaWhoseFileHasRottedIsNotCalledSound`, `TestRotInALargeMirrorIsFoundAtTheNextOpening` |
| an old copy of a wallet without turns ([4801](4801-limits-of-turns.md)) | none |
| a dead backup that is forgotten below level 3 ([871](871-rotation-forgets-a-dead-backup.md)) | none |
| a payment to an issuer, or to nobody's key ([834](834-former-issuer-is-paid.md)) | none |
| a corrected list, while the first is still repeated ([1821](1821-second-list-is-refused.md#cost)) | none |
| sales of earlier releases ([846](846-mirror-returns.md), [811](811-spent-coin-is-listed-as-lost.md)) | `TestAMirrorThatReturnsAfterAnEarlierReleaseHasStoodInDoesNotSellTwice`, `TestRecheckLeavesAGoodSaleOfAnEarlierReleasePaid` |

## Security

Kestrel has had no security review. **No cryptographer has audited [the vector code](../../docs/signatures.md)** that checks signatures and hashes payments, which `GODEBUG=cpu.avx512dq=off` turns off.
Validators and checkers share it, so a flaw in it passes both. [The page on security](../../docs/security.md) says what each theft allows.

**Stolen nodes and keys**

- **Replicas are trusted not to lie.** Whoever steals one, or both a validator and a checker, can steal, create or destroy money. One validator is enough before `add-checker`, and so is root on a site's only host (`TestAStolenValidatorTakesNoCoinBeforeThereAreCheckers`, `TestTheThiefOfASitesOnlyHostMakesNoMoney`).
- A coordinator's stolen leader can take a signed mint or redeem for itself, and audits balance. It can mint with a former issuer's keys until a later order has settled at level 2, or if it keeps its group from learning of that ([1090](1090-stolen-leader-mints-for-a-former-issuer.md), `TestAStolenLeaderThatHidesASuccessionCountsNoMintOfAFormerIssuer`).
- A range that a stolen coordinator has really moved cannot be moved again, and a shard that false reports removed cannot be put back ([1092](1092-forged-move-number.md), `TestARangeThatAThiefHasMovedCanBeMovedAgain`).
- A stolen validator can ignore providers' limits, and keep payments pending. It can lie to a Go client's `Audit`, unless that is under `WithTwoSites` ([1380](1380-one-validator-fools-the-client.md)).
- **No version of the coin key can be retired.** Its thief can crowd a shard's tables. Below level 2, and with about 2^64 hashes, the thief of that key or the tag key can have two payments called confirmed of which one settled ([1089](1089-two-payments-with-one-tag.md), `TestTwoPaymentsWithOneTagAreNotBothConfirmedBeforeAFinalise`).
- Orders, and payments with consents, can still make coins under a replaced coin key. So can any payment for an hour after the change or a validator's restart, and below level 2 ([1382](1382-coins-under-a-replaced-key.md), `TestNoNewCoinIsMadeUnderAReplacedCoinKeyInItsFirstHour`).

**Revocations**

- A validator that hears neither the command nor any other node admits a revoked provider. The command names it ([1120](1120-revocation-is-confirmed-too-soon.md), [1126](1126-where-a-revocation-does-not-hold.md), `TestAValidatorThatHearsNobodyServesNoRevokedProvider`).
- `refound-map --without-coordinators` can lose a revocation, and a restore can lose one of the last seconds ([1465](1465-founding-from-parts-of-sites.md)).
  If `refound-map` fails part of the way, or two run at once, the map can fork, and some forks cannot be joined ([1464](1464-fork-hides-a-revocation.md)).
- A map that 1bac1a95 has already founded again from an old version lacks the later revocations and coin key until they are set again, and keeps any dead shard ([880](880-replacing-the-authority-takes-the-map-back.md)).
- A client with no saved state believes two revoked validators until an honest site answers ([1384](1384-restarted-client-forgets-revocations.md), `TestANewClientAsksNoRevokedValidatorWhileTheSitesThatKnowAreLost`).
- A thief who holds three replaced map replicas' credentials can hinder `refound-map`, unless other nodes answer at two sites ([187](187-founding-from-the-rival-that-answers-first.md)). Until one is revoked, they also make new clients refuse honest validators ([1603](1603-replaced-map-credentials-stop-a-client.md), `TestThreeMapCredentialsKeepNoNewClientFromStarting`). A stolen map replica can ignore its own revocation.
- A renewed node's old certificate stays good until it expires ([1466](1466-renewed-certificate-stays-good.md), `TestARenewedNodesOldCertificateIsRefused`). An old copy of both wallet files brings back the service's revoked tokens, unless the revocation has reached the cluster. Even then they can read a copy that is started in an outage ([1001](1001-revoked-token-returns.md), `TestARevokedTokenCannotReadAnOldCopyInAnOutage`).
- Below level 2, the old holders can still mint at a coordinator that `issuer expect` could not reach ([1083](1083-old-holders-mint-at-a-silent-coordinator.md)). The first issuer can redeem if it is expected again, at a coordinator that has heard of no order since the succession ([1084](1084-first-issuer-redeems-again.md), `TestTheFirstIssuerRedeemsNothingAtAHomeThatHasHeardNothing`).

**Floods**

- A provider can fill the shards with coins, in 55 hours at the default limit (`TestAProviderCannotFillTheShardsTwoCoinsAtATime`). A rich customer with many keys can use up its provider's allowance of extra outputs ([1013](1013-one-owner-uses-the-ration.md), `TestARichCustomerWithManyKeysCannotStopASmallerPayroll`).
- One caller can hold 900 MiB of a validator's memory, if that has 4 GiB or more, and all together 4 GiB ([1385](1385-one-caller-fills-a-small-validator.md)). A provider can steer all its payments to one coordinator.
- A festival of gifts with many outputs uses up the default allowance in minutes, so [raise it](../../docs/operating.md#providers) beforehand. A payment that a small provider sends alone costs the validators about ten times what one in a large batch does. Programs that make a call for each payment, and send five copies of late ones, can collapse a cluster that is short of cores.
  A Go client that sends little can take minutes to learn of a revocation, if all six validators that it hears are thieves ([4500](4500-limits-of-many-providers.md)).
- A call for each payment costs a validator several times what `SubmitMany` or a stream does. Forged signatures from many providers at once double what every signature costs there ([1386](1386-forgeries-double-the-cost.md), `TestRareForgeriesLeaveOtherSignaturesTheirEquations`).
- A flood from hundreds of addresses can take a quarter of a node's processor. It can keep a provider at a new address from connecting, if that has no ticket or the flood has read it ([1383](1383-flood-from-many-addresses.md)).

**Privacy and slips**

- A backup's store is not encrypted. Whoever has its credential, and can write to the store, can forge its log. So can the thief of a retired authority, if the store ended under that or the thief can delete from it ([1467](1467-retired-authority-extends-a-store.md), `TestARetiredAuthorityAddsNothingToAStoreThatStoppedUnderIt`).
- A wallet's store that an earlier release made shows names, addresses, payees, amounts and references without the passphrase, until that is changed.
- A payee who has a provider's credential, and knows the payer's address, can guess a payment's change ([1389](1389-limits-of-the-providers-protocol.md), `TestNobodyCanGuessTheValueOfAnothersCoin`). A proof fails once its replicas' keys have changed, and `keys.json` is not signed.
- Behind address translation, a host with no nodes takes any other host's first bundle ([1048](1048-kept-bundle-puts-files-back.md)).

## Crashes and hangs

- Below level 2, a shard that stays away makes a coordinator refuse every payment once it holds 67 million outcomes, which takes 13 minutes at the peak. From level 2, that happens once such stalls have left about a million payments in doubt, in all ([1085](1085-absent-shard-stops-a-coordinator.md), `TestPaymentsGoOnBesideAnAbsentShardHoweverManyAreInDoubt`).
- A group whose running replicas are all copies of one state settles nothing until another returns ([1169](1169-logs-without-a-bound.md), `TestThreeSitesHaveAWitnessThoughTwoHaveCopiedTheThird`).
- A replica may fetch checkpoints again and again if that takes longer than eight logs last, or than one while its peers' disks are nearly full ([1162](1162-slow-replica-never-gets-ahead.md), `TestAReplicaThatLoadsForLongerThanEightLogsLastGetsAhead`). A larger `log_kept_bytes` ends that.
- A wiped replica behind a link of 220 KB a second or less may never get its checkpoint, and its fetch stalls the site's other links ([1500](1500-thin-link-changes-source.md), `TestAWipedReplicaReturnsOverALinkThatCarriedIt`).
- If four replicas each lack a file that the fifth cannot send, and that one has fallen behind their logs, none is mended ([6700](6700-damaged-replicas-drop-the-log.md)).
- While a volume of old outcomes is lost at every site, a wiped replica does not vote again, and a backup that lacks it too takes no base ([1681](1681-volume-lost-everywhere.md), `TestAWipedReplicaVotesThoughAVolumeIsLostEverywhere`).
- While a site is away, long logs may take all but a quarter of a disk. If that is under 4 GiB for each coordinator of the host, the disk can fill as they bind a volume, and its nodes restart ([6831](6831-long-logs-leave-no-room-for-a-volume.md)). Set `log_kept_bytes` there.
- A process that shares a shard's cgroup, and grows after the shard is full, can exhaust it ([1502](1502-nodes-share-a-cgroup.md)).
- A leader does not hand over if a bit has flipped in its counters ([1346](1346-flipped-timer.md), `TestAFlippedBitInTheBytesThatWaitIsPutRight`), or below level 2 if it loses only frames of over 9 KiB ([1170](1170-frames-larger-than-a-trial.md)).
- A group waits for `kestrel vouch` if three sites lose both marks and reboot. A damaged log of over 2 GiB is not mended from the peers' logs. A replica ends if `statx` becomes forbidden ([1171](1171-faults-of-replicas-that-stay-open.md), `TestAGroupGoesOnThoughThreeSitesHaveLostBothMarks`).
- On few cores, a first `kestrel status` of many nodes can cost every group its leader ([1474](1474-status-starves-a-shared-machine.md)). Over round trips of seconds it needs a longer `--timeout` ([1472](1472-jobs-and-revocations-time-out-on-slow-networks.md)).
- Below level 2, a job waits for all five nodes of a new group ([883](883-one-node-holds-up-a-job.md)).
- A program that panics hangs if its terminal is stopped, or on macOS if the reader of its log is stalled ([1166](1166-panic-waits-for-the-reader.md)).
- A hung archive holds up a node's start if it is named through a link, and mounted below the node's directory ([1161](1161-archive-that-hangs.md)).
- After a change of authority, a removed node's kept directory makes `restore retire` fail, and its records stop a plan. Each message says what to take away ([1475](1475-removed-node-under-a-new-authority.md)).
- After a restore whose store and `offline/` are both older than a coin key, questions about that key's coins get "try again" until `coin-key add` and `activate` bring in that version again ([1473](1473-small-faults-of-the-operators-tools.md)).
- A wallet [can refuse to open](../../docs/wallet.md#limits) after a move out of a closed directory, or with a failed disk still mounted ([1014](1014-wallet-refuses-to-open.md), `TestANewMirrorIsStartedThoughTheOldOnesFailedDiskIsMounted`).

## When payments wait

- **After a reboot with anchors in memory,** if a site is away and fewer than three others have kept running. Durable anchors avoid this, and `kestrel vouch` ends it.
  While all five sites must decide, the newest log must first reach all five.
- **While a returning majority fetches what it missed, and loads its data.** If its links or disks need over 30 s for that, doubt lasts as long.
  [The guarantees](../../docs/guarantees.md#5-nothing-is-guessed-and-doubt-ends-within-30-seconds) give the sum (`TestAMajorityThatHasMuchToFetchDecidesInTime`).
- **If four sites fail just after a replica was rebuilt,** before the survivor's next checkpoint, until one of them returns.
- **If three directories of a group are barred,** until an operator vouches for them. Undoing a restore at three sites does that, once the restored copies have run.
- **In a wallet,** every payment and sale waits for a [turn](../../docs/wallet.md#turns), and so for one shard besides those of its coins.
- **In a partition that comes just as a clone takes its original's place,** and leaves each with two sites ([1683](1683-partition-while-a-clone-takes-over.md), `TestOneSideGoesOnWhenALeaderAndItsCloneShareThePeers`).
- **After a start on an old disk, with two sites away,** even once the right disk is back, until `kestrel vouch` ([1685](1685-right-disk-after-an-old-one.md), `TestTheRightDiskCountsAgainAfterAStartOnAnOldOne`).
- **In a restored cluster,** until one admission window after its build.
- **In a new cluster,** until all five sites have started.
- **During the upgrade from bccdaaf2,** which takes [one restart of all nodes](../../docs/upgrading.md) and cannot be undone.

These bugs delay payments too.

| bug | what you would see | what to do | test |
|---|---|---|---|
| [75](75-scarce-processors.md) | On hosts whose processors are four fifths full, frequent short stalls cause waits of up to 3 s, and a backlog clears slowly, as after a failover. When cores are short, the cluster can collapse (see below). One remedy, a low priority for verification, does nothing between containers. | Give the nodes more cores. | `TestNoisyHostsWithScarceProcessorsCostNoLeader` |
| [63](63-one-fault-at-the-peak.md) | Draining a shard at the peak took 2.0 s, and restarting the sites on a busy host 6.1 s. A client that is simpler than ours waited up to 6.6 s when two sites were lost ([1389](1389-limits-of-the-providers-protocol.md)). At any rate, overlapping faults, thin links at two sites, a connection that hangs or a power cut that damages files have cost 2 to 11 s, for reasons that we have not all traced. | Leave the cluster room to clear a backlog, and give coordinators cores of their own. | None: it needs real processes at the peak: `kestrel-lab faults` measures it. |
| [661](661-a-group-waits-for-a-lagging-replica.md) | If two sites reboot with their anchors in memory while a third replica is fetching a checkpoint, the group waits for that fetch. At 1.5 million payments a second it took 190 s more. One cause is mended ([1163](1163-source-is-dropped-for-its-own-traffic.md)), but that run has not been repeated. | Use durable anchors. | `TestAGroupDoesNotWaitForAFetchAfterTwoRebootsWithAnchorsInMemory` |
| [1341](1341-starved-replicas-measure-nothing.md) | On hosts that are stopped for a second at a time, a failover takes up to 23 s ([696](696-hand-overs-after-a-power-cut.md)). If heartbeats alone nearly fill the processors, the lead goes round without end. | Give the nodes more cores. | `TestProcessorsThatHeartbeatsNearlyFillGoOnSettling` |
| [750](750-long-blame-breaks-the-meeting.md) | After three or more sites have lost one kind of message for over a minute, payments can wait a little over 10 s once three sites are sound. | Keep sending the payments. | `TestGroupsMeetInTimeAfterMinutesOfBlame` |
| [698](698-a-wait-at-the-end-of-a-call-off.md) | Twice on busy cores, during a new shard's call-off, payments took up to 2.7 s and the status was critical. We do not know why. | Ask again. | None: it has shown only by chance, on real processes. |
| [7200](7200-five-payments-stall-after-a-shard-is-added.md) | Once on a busy host, just after a shard was added and the map was lost, five payments had no answer after 10 s. We do not know why. | Keep sending the payments. | None: it has not come again. |
| [335](335-burst-under-a-high-rating.md) | A lasting load that `peak_payments_per_second` allows, but the links do not, costs one change of leader. | Set it no higher than the cluster can carry. | `TestALastingLoadThatOnlyTheRatingAllowsCostsNoLeader` |
| [461](461-node-hangs-at-its-start.md) | One start of a node in some thousands has hung before it logged anything. What we suspected is gone ([1165](1165-second-exec.md)), but the cause was never found. | Send it SIGQUIT, keep what it prints, and start it again. | None: nothing is known to bring it on. |
| [6600](6600-limits-of-the-large-size.md) | With billions of coins, the status takes up to 3 s, and an audit has taken 129 s through an overload and the restart of two sites. A range that grows holds up its shard for up to 16 ms. | Give `init` the number of coins, so that it chooses more ranges. | None: it takes many machines. |
| [93](93-chain-of-evictions.md) | If every site's link is too small for all the leaders, each group can lose two before they scatter, and payments wait up to 4 s. On noisy machines that has cost 10.5 s. | Leave the links room, and add shards outside the peak. | `TestFullLinksEverywhereCostNoGroupASecondLeader` |
| [180](180-leaders-lost-on-a-slow-network.md) | While all round trips take two to four seconds, the loss of the leaders leaves a payment in doubt for over 30 s. | Mend the network, and keep sending the payment. | `TestDoubtEndsInTimeThoughASlowClusterLosesItsLeaders` |
| [105](105-leaders-killed-without-pause.md) | While every new leader is killed at once, payments stay in doubt, and for about three seconds more. That can pass 30 s. | Keep sending the payments, and find what kills the leaders. | `TestDoubtEndsThoughEveryNewLeaderIsKilled` |
| [101](101-slow-hand-over.md) | A planned change of leader delays payments by up to half a second, where we aim at 250 ms. | Nothing. | `TestPlannedHandOverDelaysNoPaymentByMuch` |

These missed our bounds of time when they were last measured.

- **Below level 2, the Go client** sends each payment to two sites, which takes two thirds more processor time, and more than one machine has at the peak ([1600](1600-second-site-doubles-the-work.md)).
- **At the peak:** restarting the sites in turn has taken up to 23.5 s, and on a starved host left payments unanswered. A burst took 3.3 to 5.4 s, `add-shard` 9.6 s, and a blocked port, two sites' return or one run with no fault 2.4 s.
  In [the latest 45 runs](../runs/after-1bac1a95.md), three passed 2 s: two sites lost just after a third had restarted (3.2 s), a late leader while the host took 8 of 32 cores (2.5 s), and a cut while it took up to 20 (28 s).
  After an outage new payments go first, so those that came due in it waited 50 s (`TestPaymentsThatCameDueInAnOutageAreAnsweredInTime`). After a minute of outage they waited 172 s, where that was 109 ([3900](3900-an-outages-backlog-is-not-served-oldest-first.md)). On thin or lossy links a backlog lasts 7 s, and up to 121,000 copies were told to try again.
- **A cluster whose cores are nearly full can collapse when lost sites return,** and settle almost nothing for a minute or more. With all five sites on three cores, half the runs or more did, as they do with 1952eb96. On five cores none did. One cause, that payments with late stamps were verified again and again, has since been mended. The others are not known. Leave cores to spare ([4000](4000-late-stamps-keep-a-starved-cluster-down.md)).
- Where cores are short, a flood of questions about old outcomes [still delays payments](../old-questions.md#what-is-left). A payee's look-up takes longer than the payment, and without AVX-512 IFMA a load that is all P-256 [settles far less](../phones.md#what-stands-in-the-way).
- **Overload on too few cores loses leaders.** In one run on three crowded cores, beside faults, a client that ignores credit offered far more than they carry. Leaders changed 132 times in 200 s, payments waited 102 s, and two shards had no leader two minutes after the last fault. That run has not been traced, nor repeated since 6900 and 6950 were mended ([the run](../checking-credit-and-columns.md#what-failed)).
- **On scarce cores:** after two sites were killed, a cluster once settled almost nothing for three minutes. Doubt has lasted 40 s. A likely cause of both is mended, and two repeats of the first run kept every promise. At three times their capacity, replicas lose their leaders for up to 10 s. With spread leaders an overload has brought elections too ([501](501-one-slow-shard-moves-every-coordinator.md)).
- **A machine that loses half its time can still lead.** At the peak, one such leader in twelve took 6 s to hand over, and payments waited 3.5 s. If two sites are lost at the same moment, it can win a coordinator's election and then hand over, which cost 2.5 to 2.7 s ([the runs](../slow-leaders.md#what-is-left)).
- An election amid an overload costs 4 s ([6900](6900-a-resend-storm-follows-an-election.md)), and a faulty leader that follows two removals amid a backlog stays for 4 to 16 s ([6950](6950-each-new-leader-is-removed-before-it-clears-the-backlog.md)). A cluster that loses half of its cores keeps changing leaders ([5600](5600-builds-beside-the-independent-check.md)). The lead can return to a site that loses large packets ([4400](4400-the-lead-returns-to-a-black-hole.md)).
- At the peak on one machine, the outside check's payments waited 15 to 27 s around the loss or return of two sites. Its own relays may be the cause ([7502](7502-the-checks-peak-collapses-around-two-lost-sites.md)).
- After a power cut beside overlapping faults, leaders kept handing over, and three sound sites took 19.6 s ([7500](7500-leaders-chase-each-other-after-a-power-cut.md)).
- If every new leader is killed within 0.6 s, almost nothing settles, and doubt has lasted 36 s ([7150](7150-nothing-settles-while-each-new-leader-is-killed.md)).
- **Load can still end a leader's term,** if it fills a machine's link until heartbeats stall. On separate machines, three times the peak so moved four groups of five. And a leader that fails amid the backlog of a step from idle can stay for a minute, if it still carries half of its best. Leave the links and cores room ([the journal](../loaded-leaders.md)).
- **Slow leaders:** one whose host takes its time is not noticed if the kernel counts that time as its own, as Linux does without `CONFIG_PARAVIRT_TIME_ACCOUNTING`. One that succeeds a slow leader, and is slow at once, is kept for up to 30 s ([7051](7051-a-robbed-successor-keeps-the-lead.md)). Of leaders whose logs are late, the third in a row may be kept for 30 s, unless one of the others crashed ([1344](1344-third-slow-leader.md), `TestAThirdSlowLeaderIsReplacedInTime`). A failover just after slow links or disks, or within ten seconds of links that kept freezing, takes over 2 s ([1345](1345-slack-outlasts-slow-links.md), `TestLinksThatHaveJustStoppedFreezingDelayNoFailover`).
- **Slow disks and links:** syncs of up to 2 s at every site, with a fault, cost up to 18 s, and syncs of about 4 s pass 30 s ([1342](1342-slow-disks-spoil-elections.md), `TestDoubtEndsInTimeThoughEverySyncTakesManySeconds`). A path that jitters costs 9 s (`TestNoStepAmidLossWaitsForItsWindows`).
  At high rates, connections to most sites that are heard but not read cost up to 8 s ([1387](1387-unread-connections-at-several-sites.md)). A flooded validator tells honest providers to try again ([1389](1389-limits-of-the-providers-protocol.md), `TestAStarvedValidatorTellsNoHonestProviderToTryAgain`).
- **A slow clock beside two lost sites** can make payments too early, if its host was down for minutes, its monotonic clock is slow too, or the cluster has just been restored ([1641](1641-slow-clock-holds-time-back.md), `TestASlowClockThatRestartsBesideTwoLostSitesDoesNotHoldTimeBack`).
- **Restarts amid moves,** beside two lost sites, took up to 23 s on scarce cores ([1684](1684-restarts-amid-moves.md)). One cause is that a new host loses its links as it enters service (`TestANewHostsLinkOutlivesItsEntryIntoService`). During or just after a backlog, a client leaves a lost site half a second later than usual ([1602](1602-second-lost-site-is-left-late.md), `TestASiteThatIsLostJustAfterABacklogIsLeftInTime`).
- **Two lost sites at the peak** usually cost 1.1 to 1.3 s on a quiet machine, but have cost up to 2.2 s. One cause is mended, but a follower that is short of cores can still split the leaders between two sites ([7050](7050-one-stop-splits-the-leaders.md), [the runs](../failover-tail.md)).
- **Two lost sites beside a machine that has half its time** cost up to 1.6 s in the simulator, and 3.6 s on real processes. On separate hosts that lost half their time, they cost 1.5 to 1.7 s ([3300](3300-scarcity-collapses-the-cluster.md), [the runs](../climbing.md)).
- **On one machine whose host took up to nine of its 32 cores,** restarting the sites in turn cost 12 s, and a run that rotated the authority beside two lost sites had not ended after 85 s ([the runs](../scarcity.md#with-the-new-control)).
- **A step from idle to the peak** moved sound leaders in one simulated run of 24, which cost 1.3 s ([3301](3301-the-step-from-idle-moves-sound-leaders.md)).
- **A provider that floods** delays the others by 2 s in the simulator. On one machine it cost 6.6 s and two leaders, and an overload whose generator shared a busy machine settled about two thirds of what the links carry. One slow group slows all payments, until its leader is replaced ([3002](3002-limits-of-credit.md), `TestAProviderThatFloodsDelaysNoOther`).
  Its refused calls of `Submit` can hold up another's connection for 2 s ([5300](5300-refusals-hold-up-other-providers.md), `TestOneProvidersRefusalsHoldUpNoOthersConnection`), and its refs in `SubmitMany` escape the bound on old questions ([5301](5301-old-questions-by-other-calls.md), `TestOldQuestionsAreBoundedWhateverCallBringsThem`).
- **At the peak, the return of two lost sites** cost 2.4 s in [one run of nine](../runs/after-1bac1a95.md#with-the-fixes-up-to-2540), in which the host took 1.5 cores. That has not been traced, and has no test.
- **At the peak, a rotation of the authority** beside the loss of two sites missed two seconds in [six runs of six](../runs/after-1bac1a95.md#without-the-vector-unit), on one busy machine without the vector unit. In one, payments waited over 45 s. Only `kestrel-lab faults` shows it.
- **A path that passes small datagrams but loses large ones** holds its lanes up for a few round trips, about every five seconds. Block UDP there. Nothing shows that a link keeps to TCP, as it does if a host answers from another address than was dialled ([the journal](../datagrams-second-reading.md#what-is-left)).
- **Below level 2,** the status's pings pile up for a site that is cut off, and may stall payments at its return ([2400](2400-pings-pile-up-for-a-returning-site.md), `TestPingsDoNotPileUpBelowLevel2`).
- **After an outage,** a validator's check of the ledger can hold answers for 6 s ([1601](1601-ledger-check-holds-answers.md), `TestACheckThatWaitsForAShardOrAnArchiveHoldsUpNoOtherPayment`).

## Other limits

- **History can fill the disks** of a trial, of an upgraded or restored cluster, or of a coordinator that is added or moved, until you archive it or set a retention period ([1168](1168-all-disks-fill.md)).
  The more there is, the longer a lost archive takes to rebuild. An archive in S3 has been tried [only with SeaweedFS, and not under load](../history.md#what-stands-in-the-way).
- After three sites' clocks were far ahead, the cluster's time stays ahead for ten times as long as their error ([1303](1303-limits-that-no-rule-removes.md), `TestTheClustersTimeIsRightSoonAfterItsClocksAre`).
  Meanwhile a wallet of bccdaaf2, or one that is restored, refuses payment requests. It can still pay to their addresses.
  Outcomes are kept longer by that lead, and `issuer sign` shows the wrong end of an order.
- `issuer recover` knows only orders from after `upgrade finalise`, and a new wallet does not list a lost one's orders.
- **At a million payments a second on noisy hosts, faults and a step from idle cost up to 4.4 s, and `phones` does not hold on three sites.** A step from idle to 2.2 million took 155 s to clear, and the status takes 5 s ([the runs](../the-last-runs.md)). Give every shard's host a validator, or audits cross the network and may never finish.
- [A bank on PostgreSQL](../../docs/bank.md) has one writer, and its database keeps every record.
- **The bank's service does not carry 10,000 payments a second.** On eight cores its p99 is under 1 s up to 6,000 or 7,000. While two sites vanished, up to 0.4% of its payments took 2 to 3.3 s.
  So can a payment that waits for another's change, at any rate ([1421](1421-service-waits-for-marks.md), `TestAPaymentThatWaitsForAnothersChangeSettlesInTwoSeconds`). The rate depends on the machine, so only `BenchmarkService` shows it.
  A mirror grows by up to 1.9 KB a payment. The hourly check of the files keeps pages from being reused, so a busy store may grow fast meanwhile. The service's HTTP/2 scheduler needs the tag `http2legacy` from Go 1.27 on, which `deploy/release` gives.
- **Between two banks, a sale takes over 0.6 s and 5 ms of CPU,** and a payroll has been delivered at only 3,650 receipts a second, on three shared cores ([the runs](../delivery.md#what-stands-in-the-way)).
  Only a running service delivers. The receipts of mints, captures and payments to plain addresses must be handed over, and one that no bank takes waits for ever.
- A new list that is given no `after` reads all of its owner's earlier lists, which takes about a second for each million lines ([1004](1004-edited-list-under-a-new-key.md#lists-of-any-age)).
- Nothing reclaims a reservation by itself. A phone's key cannot make requests or merge coins. A request's life goes by its host's clock.
- Single payments can take a running list's money, which stops it until there is more (`TestAnotherPaymentLeavesAListItsMoney`). A reclaim that a wallet has forgotten does not bring its coin back.
- A program's list is refused while an identical one is unfinished, or if an unfinished one that has paid one of its addresses is not repeated within 5 s. A corrected list is paid in full if the program also sees the first through ([1821](1821-second-list-is-refused.md), `TestASecondListToTheSamePayeesIsPaidThoughTheFirstIsRepeatedLate`). A list that lacks the money can be ended by a later one that shares a line ([2240](2240-list-loses-its-place-by-the-clock.md)).
- If only two honest sites answer while the issuer mints, an `Audit` under `WithTwoSites` can end with "try again" ([2082](2082-two-site-audit-fails-while-minting.md), `TestTheOnlyTwoSitesThatAnswerAgreeOnAnAuditWhileTheIssuerMints`).
- Once a wallet has lost history, `Refund` needs `keyMade`, which callers that were written for 1bac1a95 do not send.
- A redeem that is killed before it writes its file holds its coins until it expires ([1094](1094-unsaved-redeem-holds-its-coins.md), `TestARedeemThatWasKilledBeforeItsFileMakesNoOtherVoid`). After `issuer recover`, `issuer report` needs every earlier order's file.
- A wallet's files never shrink, and the user's cache directory keeps its small notes for good.
- Below level 2, a shard's leader that has reached no peer's admin port applies its own host's memory limit, and may refuse all payments that add coins ([251](251-one-hosts-memory-limit.md)).
- A payment that is made within 3 s of a clock's step forward stays pending for as long as the step ([1434](1434-fast-clock-stays-in-the-store.md)).
- A store of an earlier release that has idled for a month, or was never used, needs up to 100 s for its first look for marks ([1428](1428-old-store-looks-back-a-day.md)). So does a new store that is first used after a reboot, or was made under a wrong clock.
- Before `upgrade finalise`, a new leader may keep outcomes too long ([903](903-longer-retention-before-a-finalise.md), `TestANewLeaderOfTheBaseLevelPrunesOnTime`).
- If 1bac1a95 changed a retention to `forever`, a later retention keeps outcomes longer by the time from then to the upgrade ([1724](1724-leads-in-the-operators-tools.md), `TestAClockOfPruningThatAnEarlierReleaseStoppedCatchesUp`).
- A new disk loses the choice of anchors, which the status reports.
- A cluster of bccdaaf2 deletes no outcomes from its upgrade until it is finalised.
- An old copy of a wallet that has revoked dozens of callers also revokes some that were not, and two in five after a hundred. Grant those again after `accept` ([5203](5203-loser-revokes-too-many.md), `TestACopyThatLosesKeepsTheCallersThatNobodyRevoked`).
- A shard keeps the turns of at most 65,536 stores, for ever, and then refuses new ones. Only its rate limit keeps one provider from using them all ([4801](4801-limits-of-turns.md)).
- The program of bccdaaf2 calls a converted wallet damaged, and advises a restore.
- A base that is interrupted copies its coins and recent outcomes afresh ([1721](1721-interrupted-base-never-ends.md)). A restore takes about a core-hour to read an hour of the peak's claims, in the plan and again in the build, and ten times the input took fifteen times as long.

## What has not been tried

- **Kestrel has never run in production, and has had no security review.** Its longest run lasted an hour, at 170,000 payments a second.
- The simulator's random runs, and the restore drill, do not use the Go client's defaults.
- The mends for starved hosts, slow disks, a slow clock, a weak leader, absent archives and the leaders' return have run only in the simulator.
- Anchors have been tried only across imitated reboots, and not in a container or on macOS. Rolling upgrades have been tried only at 100 payments a second.
- At the peak, a backup fell 29 s behind while it copied its base. The mend has been tried only on a simulated link.
- At the peak, `one-port`, `outage` and `late-return` have run only in the simulator.
- Successions, proofs and new coin keys have been tried only under light load, and the vector code has not run on Intel's processors.
  The archives for macOS and arm64 have never been run.
- The independent check cannot judge every status ([91](91-checker-passed-false-records.md), [1202](1202-check-misses-spare-sites-and-lost-writes.md)). The journal has [its latest verdict on each promise](../promises.md).
- That check tries no stolen nodes. The simulator has no TCP, TLS or HTTP, and leaves out the loads at which bounds are missed.
- A backup over round trips of more than a second has been tried only against a stand-in.
- **Some tests fail by chance:** two of the last 5,000 fresh seeds of the simulator, and one of 180 timed ones, by causes [since mended](../ci.md#five-thousand-seeds-again). So do several tests of real processes on a busy machine, one of them for no known reason ([7200](7200-five-payments-stall-after-a-shard-is-added.md)). A few hold only for their seeds, or [were eased](../changed-tests.md). Some of those have their old limits back, as expected failures:
  `TestARatedGroupTakesAStepFromNoLoadAtOnce`, `TestALinkThatThinnedALittleWhileItWasQuietIsNoticedInASecond`, `TestNoiseBetweenTheFollowersAddsNothingToTheQueue` and `TestAShardThatGetsNoOrdersMovesNoCoordinator`.
  CI's step `faults` is off, two seconds are judged only on idle cores, and some tests skip themselves without `strace`, SeaweedFS or IFMA.
