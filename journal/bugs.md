# Bugs, and what found them

2027-01-04 onwards, from de256ee. Current. Tests changed after b6a3db1 are in [changed tests](changed-tests.md), and what is not mended is in [the known issues](../docs/known-issues.md).

## Fault tests that were changed

### Up to 9b0704a

Every change to an existing fault test or to the checker, up to 9b0704a, was read by someone who did not make it.
Those not listed only added cases, moved code or tightened a condition. One limit was loosened, the gate's, by 80 ms. It has since been restored, and [the new rule](overload.md#slow-is-not-full) meets it.

| change | as strict as before? |
|---|---|
| 9f52ebb, the checker's rule for an absent coin | Yes, by cases: the same histories fail, some under another rule's name. |
| 993f7b4, damage to the log's last record counts as a rollback | **No.** That record is a stated limit, but the change spared the whole live segment whenever three sites were faulty. Now only its last two records are spared (sim: corrupt the live segment beside other faults again, short of its last records). |
| 05264f5 and 55771bd, chaos reads in batches | The same reads are made and judged. They make fewer requests, so are a little less load. |
| 41b49a4, chaos bounds the scenes that compute at once | The same rules and limits, but **a gentler burst** after an outage. Chaos does not fail for falling short of `--rate`, so judge a run's rate by its count of confirmed payments. |
| b171208, the rolling restart is timed without the race detector | The same limit, load and seeds. **It no longer runs under the detector**, where it had failed on two shared cores with waits of 11 and 20 s. Orderly stops are still among the random faults there. |
| 5729a01, `TestAPollsAnswerIsAPromise` and `TestAReplicaThatHearsNoLeaderDisturbsNobody` | Stricter. The first fails when the poll does not raise the term; we ran that. |
| 509ba63 and d20aaf4, the simulator's mix | More kinds of fault, and 10 to 100 background actions where there were 15 to 120, plus some before each fault. Old seeds now mean other runs, so `TestSeedsThatOnceFailed` no longer replays their failures. Seeds 245, 764, 5917, 12435, 20626 and 558343121 also pass with the simulator of 0aa5868 on the fixed code. |
| `TestADamagedDiskTakesANewIdentity` and `TestASourceWithDamageOfItsOwnHealsItself`, before their first commit | The originals are not in the history. As they stand, each damages a file that is in use and demands the rebuild; before, by their author's account, they could damage one that nobody would read. |
| f45e50d, the simulator corrupts the live segment again | Yes, but for its last two records. The last is the stated limit, and a power cut can make the one before it last. Both are still damaged by the fault that counts as a rollback. |
| `TestLongStallDoesNotFillMemoryWithOutcomes`, before its first commit | The original is not in the history, so we broke the rule in four ways. It fails if the group never refuses, refuses in a young stall, or never stops refusing. **It passed** when the group refused in any old stall, however few its outcomes; `TestLongStallRefusesNothingWhileOutcomesAreFew` now fails then. |
| 55b6ce1, `forgetfulC` waits 100 ms | Stricter. Trap 14's story now demands that c polls, and fails with its bug planted, as does `TestAPollWaitsForSlowAnswers`. The late pulse that the wait removes has its own story, `TestAReplicaRememberedFurtherAlongDoesNotPoll`. |
| e7357fe, chaos lets scenes under way go first | **No.** It also dropped every scene that was over a second late, which eased the load just as an outage's backlog drained. Since 8fce22e up to 200,000 start late, as many as could queue before. Runs between the two had the gentler load. |
| 8fce22e, that repair, read as a diff alone | Stricter than e7357fe at any rate under 200,000 a second: it skips less, and touches no rule, limit or seed. It skips nothing until the load is 200,000 behind, which is 100 s at 2,000 a second and 10 s at 20,000. Beyond that, **it is not shown to equal the load before e7357fe**: the bound is on a count of expected confirmations, though its name and comment say scenes. |
| 14dad1d, the test of the alert `KestrelShardFull` | Stricter for a shard that opens and closes: the old rule fails it. But it took the place of a shard that stays full, and that case is back beside it. |
| c7f3c3b, the simulator's invalid payments and stranded decisions | Yes. The five old flaws are among the nine, so each is drawn about half as often. One fault is added and none removed. |
| bb2acde, a damaged replica is not ready, and the simulator's model reads that | Narrower by the moment between a repair and its fsync, in which the disk still counts as bad, as promised. Stricter at the end, when no replica may know of damage. Seeds 1 to 300 inject 3,762 faults and give up two sites in 125 runs, with the change and without. |
| 739a5a4, `TestTheNewestLogKeepsRestarting` keeps a in the polls | Stricter. Without the fix it now fails for want of a leader, which was the bug; before, it failed only on whose log won. Given 100 other seeds, both versions elect a log without a's uncommitted end in 4, so a restart can still take a replica out of a poll. |
| eae3674, stranded decisions spare the healed sites | Yes, within the promise. Before the healing nothing changes. After it, the old fault kept every vote from the three healed coordinators while their time counted as having a majority: in seed 2023718 for 7.2 s of the 11.0. Seeds 1 to 300 meet the fault in 66 runs, and a supply that waits in 130, with the change and without. |
| fb1aa77, a replica is not ready while its bar is being written | As for bb2acde: the model counts its disk as bad for the length of one more write. The model trusts a replica's own report, so `TestAReplicaIsNotWellWhileItsBarIsBeingWritten` holds that report to account. |
| 55a0774, `TestSilenceIsNoticedOnBusyAndIdleLinks` moves behind the tag `privileged` | As strict where it runs: the test and its helper are the same line for line, and `.ci/run privileged` passed as root, under the race detector. But **`go test ./...` no longer runs it**. It had only ever run as root, and Linux 6.18 refused its socket filter to an ordinary user. Without CAP_NET_ADMIN the step prints `NOT RUN` **and still passes**, so CI must keep that capability, which root in a container often lacks. |
| 491ec21, `TestTheNewestLogKeepsRestarting` waits for a's sync before the power cut | Yes. The old test demanded an entry that was on no disk when the power went. The wait is at most 10 ms, the limits and the last demand are the same, and the test still fails when no log is passed on; we ran that. |
| 3cb4727 and 8de3246, four planted bugs follow the shard's swap at the vote | Yes. Each does the harm that it did, and the same tests catch it. But the reason for a vote now has code of its own, and **no trap's story noticed** an output in the set being called absent, nor any story a wrong count of coins in doubt. `TestOutputAlreadyInTheSetIsNoReasonToReject` and `TestSwapInDoubtIsNotCountedAmongTheCoins` now do. |
| 06e1a94, `TestAStuckLaneIsBoundedAndHoldsUpNoOther` and `awaitLink` call a renamed function | Yes. The same lanes are opened before the same load. |
| 6b44397, the client's model asks its judge only after a round trip | Yes. The older judges keep no state, and an earlier answer was thrown away. |
| acd1ee1 and 12fd4f2, the tests of the coordinator's gate and the gateway's throttle make way for the router's | **No.** A backlog was drained at twice the capacity, a stall lasted 5 s and not 10, and under twice the load a payment could stay 0.9 s and not 0.5. `TestGateRefusesOverloadButNotABacklog` is back with its old loads and times. Its bound is 0.58 s, because the stay now includes a round trip of up to 80 ms; the gate holds it to 0.57. The throttle's demands are all still made: the group stays busy, no other is refused, nothing refused is verified, and refusals end within 3 s. |
| 3c048f7, `TestAnUnknownVersionIsNotDamage` uses version 255, and the toy machine may keep an archive | Yes. Version 2 is now the present one. The older tests have no archive, and save the same blobs as before. |
| 9b60d16, that return of the gate's test, read by a third person | The same loads and times, but **the bound is weaker, and the gate fails the old one**: a payment stays 567 ms, against 500. The stay is now measured at the validator, so it does include a round trip. But the gate allows a near site as long as a far one, so the round trip does not account for it. The bound stays at 580 ms. |
| 83b548c, `runStorm` is split, and a filling replica counts as lost | Yes. The faults, limits and seeds are the same. `TestRandomFaults` has no archive, and 108 seeds give the same traces with the new condition and without. With an archive the condition is the promise's own, and seeds 0 to 299 pass without it too. |
| 83b548c and 4d896cf, `awaitFill` and the hindered fills | `awaitFill` makes the same demands. Two new tests now wait for the whole fill. One of them **dropped its limit of a minute** for the first blob; that is back. |
| `TestRandomFaultsDuringFills`, changed after it failed, before its first commit | The original is not in the history. To demand sound blobs as soon as the fills end is wrong: 16 of 300 seeds fail that, and a corrupted volume is found only by a scrub. But **the two minutes allowed for a scrub covered everything**, a slow fill or a missing blob too. Now fills must end in 30 s, and only a blob that the storm corrupted may then be unsound. Seeds 0 to 399 pass. |
| 328a261, the client's model lets in a burst by chance | **No.** It raised the burst from 80 ms to as much as 160 for three older tests. They pass with the exact limit, and have it again. The new `TestOldestPaymentsAreNotStarvedWhileTheClusterStaysFull` keeps the chance, and **fails without it**: if new payments fill the cluster and always win, only 30,750 of 60,000 old ones settle. |
| 581e3b8 and 9b0704a | Neither changes an existing test. |
| 9dd9639, 72a6845 and 40cc2e3, which tightened three of the tests above | Yes, but that 9dd9639 began its two minutes up to 30 s later. They now begin when the storm ends, as this reader prescribed. |
| 14cf886, the independent check judges recoveries on separate machines | Stricter. It relaxes nothing. |
| bd7cc3c, and the sharing of `beginRepair` and `expectWithin` among tests | Yes. The first is stricter; the others keep every load, seed and limit. |
| eae3674, read by a second person | Weaker after the healing, and rightly: the old fault struck sites that the checker counted as a healthy majority. Before the healing it is unchanged. |

### From d15d0f1 on

Someone who wrote none of these changes compared each test with its old form, and each reproduction of a defect of d15d0f1
with what it became. Those not listed were renamed, ported to new types or tightened, with the same faults, limits and seeds.
"Restored" means that the stricter form is back, and passes.

| change | verdict | was the old test wrong? |
|---|---|---|
| `TestAbusiveProviderDoesNotStopAnother` was eased after it failed | **Weaker; restored.** It has 2,000 slow bodies again, and every honest payment must be confirmed at the first try. One honest caller shares the attacker's address, and another connects during each attack. | Its rig was. The attacker shared a process with the relay between sites, and on two cores starved every link. The nodes now dial one another directly, and it passes on two cores under the race detector. Nor can a *new* connection from the attacker's own address be told from the flood. |
| The default ranking began with site c, not b | **Weaker, unnoticed; restored.** The flood of idle connections and the forged orders had come to hit a follower. They now ask who leads. | No. |
| The coordinator's bounds grew fourfold | **Weaker, unnoticed; restored.** The attacks in `TestDoomedPaymentsKeepNoValidOneInDoubt` no longer sent enough to fill its queues. They are four times as large. | No. |
| The tests of a slow leader accepted any successor, any number of elections, and a return within a minute | **Weaker; restored:** the second-ranked site, one election, and 41 s. | No. |
| Their slow processor takes 40 ms for an entry, not 10, and its site may lead again after 10 s of health, not 30 | Weaker, and rightly. Five other kinds of slowness were added. | It held a rule that is gone. A leader that commits on time is no longer replaced. |
| `TestAnOverloadOutlastsALullButNotACalm` went with the old rule, though the new one also remembers | **Weaker; restored** as `TestAVerdictOutlastsALullButNotACalm`. | No. |
| The simulator ignored frames from nodes that a map lacks | **Weaker; restored** for the runs in which the cluster does not change. | For the others, yes: maps arrive late. |
| The planted bug `any-nonce-vouches` fired one entry sooner | **Easier to catch; restored.** The three tests written for such bugs still fail with them, and the bugs now name them. | No. |
| `TestALateHeartbeatDoesNotTakeAHolderOutOfThePoll` | As strict. Three rules now each save its entry, and it fails with all three broken; a planted bug does that. | No. |
| `TestALeaderWithALongQueueStays` | Reversed, and rightly. Queues that grow everywhere must still unseat nobody. | Yes. It demanded that a leader two seconds behind keep its place. |
| The test of a cloned machine | Weaker, and rightly. It now records a limit, beside two clones that are refused. | Yes. The clone's side sees exactly what three survivors would, and they must go on. |
| The tests that demanded a new identity after damage now demand the old one | As strict. The limits are the same or shorter, and two also need the mended replica to be one of just three. | Yes. They demanded the step that destroyed the last good copy. |
| The test of two sites that stay faulty, the gate's tests, the flipped bit and the manifest's fuzzer | Stricter: 10 s and not 31; 500 ms and not 580; the last record and the second copy too. | No. |
| Trap 13 leaves one follower deaf to the others, trap 14 also drops offered logs, and trap 5 and the lost Resolve deliver one more Prepare | As strict. Each still fails with its bug planted; we ran that. | Their scenes could no longer arise as written. |
| `TestBatchLeftInDoubt` | Weaker in 7 of 48 cases, where a payment that nobody waits for is now undone, as promise 5 allows. Stricter by 48 cases with a waiting validator, which must all confirm. | It held a design that is gone. |
| An output that is already a coin draws "absent", in a story and in the shard's model | Weaker in just that case. A new story shows that an honest payment's late copy is never rejected. | Yes. It demanded a doubt without end. |
| `tamper` and `lock` in the stories, and misrouted requests | As strict. The same harms must unbalance the audit, and a misrouted request must have no effect. | The old forgeries are now refused, and stale maps are ordinary. |
| `TestOnlyTheGroupThatFallsBehindIsSpared` | Another scene, with the same bound. **The old scene fails**: nothing is refused. | Yes. Half of its payments were answered at once and half never, which is a stalled shard. Refusing the other half would not help. |
| The transport's standing links, and frames that wait for ever | Weaker for idle peers, and rightly. A failover under load must still need no new connection. Frames now have a bound in time too. | Yes. They demanded a full mesh, and a queue with no bound in time. |
| The attack with a limited provider, and the benchmark of doomed payments | Stricter. The first could never pass and the second never fail. Its 900 s became 40, which is eight times its bound. | Yes. |
| Weak issuer keys; the wallet's own change; an unknown key version | As strict or stricter. Each weak key is now tried alone. | Two needed the defect for their set-up, and the third demanded it. |
| The wallet's failed saves and stale copies | Stricter: four commits, each lost or landed. **Its fuzzer is weaker**, since it now covers only the old format. The database's pages get random damage in one test. | The format is gone. |
| The theft by a stolen validator, and a stolen shard's votes | Reversed, to record a limit. The forged mint is stricter: status must show it. | No. The defects remain. |
| `TestCallerWhoNeverReadsIsCutOff` has a higher rate limit, and the forger of numbers skips a heartbeat's padding | As strict. The first attacker is only faster, and nothing reads the padding. | No, only slow. |
| The chaos test and the simulator moved to one workload | As strict: the same checker and limits, and more faults. Old seeds mean other runs. The simulator's bound on frames doubled, as heartbeats did. | No. |
| The benchmark's wrong answers may come in any order, and a forgery may be called invalid for any reason | Slightly weaker, and rightly. The checker finds two broken rules in one of the lies, and the gateway's tests hold the reason. | No. |
| The simulator's model of damage: a file counts until its removal is durable, a running replica forgets nothing, and a replica may be unable to read its identity | As strict. Each applies only to a disk that a fault has harmed. | Yes. They were false alarms. |
| The simulator switched off faulty sites before the final reads | **Weaker; restored** ([how](earlier-leader-rules.md#going-on-beside-two-faulty-sites)). | Only in that its auditor gave up after 6 s. |
| The simulator no longer loses one kind of frame for good | **Weaker**, with cause. With every lasting fault of that sort, 3 of 300 seeds miss the 10 s, because a leader whose orders or answers are lost stays. | No network can do it, since kinds share encrypted connections. A fault in a node could. |
| A shard with a backlog of 5,000 bytes gets small bursts | Weaker, with cause. | Yes. It offered more than that limit can settle in 10 s. |
| The simulator's last audit waits for other sites when one fails | As strict. It must still be answered within 30 s. | Its auditor gave up sooner than the check does. |
| Package `scale` had one range for a while, and so one busy shard | **Weaker, unnoticed; restored** by its finder. The attacks pass with eight shards. | No. |
| The test of a drain that is called off pauses the coordinator meanwhile | Stricter. A range has now moved, and must come back. | Yes. The drain could end first. |
| The independent check | As strict for rules 1 to 10. A new rule reports a wait of over two seconds under a fault, but **does not fail the run**. | No. |

### The last changes, and that reader's own

A second reader, who wrote no other change of this round, judged the changes below. The late fixes to elections, polls,
audits and moves only added tests, and the benchmark's choice of threads leaves the default as it was.

| change | verdict |
|---|---|
| b1995d8, which restored the stricter forms, and e4e74a5, which attacks with coins of 10 and 999 | Stricter. Each bound is the same or tighter, each attack the same or larger, and the other cases are new. |
| fdb8c5c, `TestAbusiveProviderDoesNotStopAnother` runs without the relay between sites, after it failed | As strict on the system, since that relay was set to add no delay or fault. The rig was wrong: during the slow bodies, one byte took 0.2 to 1 s to cross a socket and return inside the test's process, where the relay runs. On three shared cores, that attack failed the test in 9 of 14 runs with the relay, and in none of 12 without. |
| In that test, the caller who connects during an attack has another address than the attacker | **Weaker than its first form, and not restored.** From the attacker's address, the new connection was closed in our one run. The guarantees state that limit. |
| 15517f3, `TestDustIsRationedAndOnlyWhatIsMadeCounts` replaced a step with three | **Weaker; restored.** Nothing showed any longer that a payment of 400 coins of 10 may settle, so the test passed when nearly all coins in bulk counted, and not half. It now fails then. It also fails when the threshold of dust moves by one, either way. |
| afa6469, the independent check gave up on an audit after 10 s, not 5 minutes | **Weaker; restored** for every plan but `lasting`, whose last faults are never repaired. An audit that waits through an outage can take longer, and its answer would not have been judged. The default plan then kept rules 1 to 11, at 300 payments a second with seed 1, and missed two seconds once, after the power cut. |
| afa6469 and ed05bb0, the rest of the independent check | Stricter. The nine faults last as long as before, two are added, and a recovery now needs every node to be ready. Only the new plans can excuse doubt for want of three sound sites. They count a site as unsound if any one of its nodes is down, so they excuse some time in which every group had a majority. |
| 3a0d5f3, two tests that forge a record of a newer format compute its checksum in the new way | As strict. Their demands are unchanged, and so is `FuzzSegment`, which found the bug. But `TestANewerLogFormatIsRefused` also passed with a wrong checksum, so it now demands that all five replicas refuse the version, and fails then. |

## Bugs

| what was wrong | found by | fixed by |
|---|---|---|
| A client whose every tick came late never took its payments off a silent site. | review, then a unit test | client: watch for silent sites even when every tick is late |
| An order could be reported as rejected when another of its copies had been confirmed. | review, then a unit test | wallet: never report as rejected an order of which another copy settled |
| After a shard's outage the client's backlog crowded out payments that never touched the shard. | bench, with replicas paused | client: drain a long backlog only with the cluster's spare capacity |
| With no usable connection, every question in the client opened its own. After an outage the handshakes held the cluster at about 50 payments a second, and doubt lasted up to 77 s. | chaos, seeds 3, 4 and 5 | client: share one connection among the questions to a validator |
| Every look-up and status question was a request of its own, sent to all five sites when late, so an outage at 20,000 payments a second left tens of thousands of requests open. | chaos, seed 6 | client: let questions share requests once many are waiting |
| A follower served from the leader's disk trailed by the length of the leader's memory for ever. | the replica's random test | replica: let a pull reach into the tail, and never drop its answer for lack of room |
| A candidate that heard of a commit gave up, so most hand-overs needed a second election. | a story | replica: keep a candidate standing when it hears of a commit |
| With frames lost and reordered, a new replica never caught up. | a story | replica: keep frames of entries that arrive early |
| Two replicas that were far behind chose each other as the source of a checkpoint. | a story, run against a planted bug | replica: fetch only from a source that the leader's log can follow on from |
| A replica reported itself well before its disk said so. After a crash it was barred again, or the group forgot a swap, and with two more disks lost it never recovered. | the replica's random test (seeds 860 and 2047) | replica: report a seat or a recovery only once the disk knows of it |
| A replica took its own stall for the leader's silence, and a leader its long queue for a lost majority. | bench, on a starved machine | replica: do not take a stall of our own for the others' silence |
| One late frame could split the vote of three survivors, which took an election to 1.8 s. | timing elections in the simulated world | replica: give way to a better-ranked candidate, so that votes do not split |
| At 1% loss, lost keep-alive probes on any idle stripe broke its whole link. | link trial on separate machines, by the kernel's counters | transport: put rival designs of link on trial |
| With BBR a write could block on a full send buffer, so the link never added stripes. | link trial on separate machines | transport: keep each stripe within its send buffer |
| A group stopped for good if a voter restarted during a swap of identities while another site's disk was empty. Three replicas had recovered, so it never polled, but one of the three had no seat among the old members. | simulator, 7 of the first 3,000 seeds | replica: poll when a swap's old members cannot elect without us |
| A new identity reported itself ready before its disk knew that the swap was complete. After a restart, with two other sites lost, the group stopped. | simulator, seed 5917; the replica's own tests too | replica: report a seat or a recovery only once the disk knows of it |
| Requests for votes were sent once. With three sites up each lost frame cost a round, and rounds double: 10 s without a leader at 1% loss. | simulator, seed 12435 | replica: repeat a candidate's requests for votes |
| A replica that the majority needed waited 6 s for a dead source of a checkpoint, and without end for one that kept restarting. | simulator, seeds 20626, 22893 and 558343121 | replica: leave a source that sends nothing, sooner if little is at stake |
| A client took the time from the first site that answered. If that site's clock was hours slow, all the client's payments were rejected as expired; if fast, refused as too early. The simulator's clients ask no site for the time. | review | client: do not take the time from one site's wrong clock |
| A mint or redeem order was reported as expired while an earlier copy was in doubt and could still confirm. | review | wallet: settle every copy of an order that is in doubt before reporting it rejected |
| Sending one payment n times, and asking about it n times, cost a validator's loop n² allocations: 4 million for n = 2,000. | review | router: answer any number of copies of a payment in linear time |
| A successor could take a lost Resolve for delivered, if its predecessor had resolved other shares of the batch. A confirmed payment's coins then stayed locked until an unrelated stalled shard returned. | review | coordinator: bound what a stall or large payments can cost the rest |
| Payments in flight were bounded only in number, which allowed 8 GB of the largest. | review | the same |
| One payment in doubt kept every later bucket from being sealed, so a shard's long outage filled the memory of all five coordinator replicas. Now the group refuses payments first; sealing out of order would be better. | review | the same |
| A shard was judged full by the most memory that its set had ever taken, so no merging ended the refusal of payments that add coins, anywhere, until its replicas restarted. | review | shard: let merges make room in a full shard |
| A damaged file that had been replaced with a peer's copy could come back after a power cut. | the simulator (seed 392), once replicas scrubbed | replica: make a repair durable |
| Nothing kept a shard's garbage within the memory reserved beside its set. | review | node: keep a shard's heap within the memory reserved for it |
| A replica that had found damage in its log gave up its identity even after compaction had removed the damage. With two other disks damaged at that moment, the group stopped for good. | simulator, seed 14419 | replica: keep an identity whose damage has been compacted away |
| A group stopped for good if its leader's log was damaged where two lagging followers needed it, and the other two had restarted. The leader waited for an heir that kept up, and the followers for its log. | simulator, seeds 1053324 and 1057480 | replica: stop offering a damaged log when there is no heir |
| A replica that knew of damage on its disk reported itself ready. A power cut came just before its repair was durable, and two more sites were then given up on the strength of that report. The stop that followed is a stated limit; the report was the bug. | simulator, seed 1068623 | health: do not report a replica ready while it knows of damage |
| A replica that had the newest log and restarted every second was in every poll, and seldom up for long enough to win. The three steady ones waited 12 s, and could have waited for ever. | simulator, seed 1108892 | replica: let one that cannot stand pass its log on to those who poll |
| Once round trips passed a second, fixed timeouts unseated every leader, so a slow cluster all but stopped. Payments stayed open for up to 50 s. | the independent check, run 3 | replica: stretch the election timeouts while round trips are long |
| A rolled-back replica recovered while its bar was still on the way to a slow disk, and reported itself ready. It was stopped before it could lift the bar, and two more disks were wiped on the strength of that report. The stop that followed is a stated limit; the report was the bug. With the fix the seed's run is the same until that stop, which the fault model then forbids. | simulator, seed 2025571 | replica: do not report a replica ready while its bar is being written |
| A bug in the simulator: a fault aimed at a site that had been given up dropped every vote for the three healed coordinators too, for 7.2 s that were counted as time with a majority. The payments settled 2 s after it ended, at the next resend, and so after 11.0 s in all. Without the stray drops the seed's longest doubt is 2.5 s. | simulator, seed 2023718 | sim: do not strand the decisions of the healed sites |
| A source that sent no pieces was kept for as long as it made new checkpoints, because each offer counted as progress. | `TestASmallTransferSoonLeavesASourceThatSendsNothing`, once sites saved in turn | replica: leave a source that makes offers and sends nothing |
| A filling replica counted every pause of 1.5 s as a peer's failure, and after four began another volume from nothing. Over a link that kept stalling, or at a transfer rate under a piece in 1.5 s, it never finished one, and its site stayed lost for good. | review, then a replica test | replica: do not begin a volume again because its source paused |
| The dashboard counted a replica that was filling as a site to spare, so it showed two while `kestrel status` said to wipe no other disk. | review, then a test of the rules | deploy: a replica that is filling is no site to spare on the dashboard |
| The client retried an overload's newest payments first, so while the cluster stayed full the oldest waited over 30 s. | chaos on 83b1ef4, seed 21, on too few cores: [15,451 payments](overload.md#twice-what-the-cluster-can-take) | client: an overload's oldest payments get most of the retries, and cannot starve |
| After that fix, a thousand payments that were always refused as overloaded took every retry. Another that had been refused once waited for as long as their trouble lasted, which can be a shard's whole outage. | review, then the client's model | client: payments that are always refused do not take every retry |
| A wallet took the change of its own pending payment as a payment from someone else, and then counted it twice. The tests only offered it receipts that an honest payer had made. | `TestWalletDoesNotTakeItsOwnChangeAsAPayment` | wallet: count each coin once, and report no settled order as rejected |
| A wallet opened through a symbolic link took a second lock and replaced the link with a file of its own. The tests used one path for each wallet. | `TestSymlinkDoesNotForkAWallet` | the same |
| Once an order's outcome was pruned, submitting it again sent a later copy, and reported that copy's rejection. Pruning was tested for transfers, but not for orders. | `TestSettledOrderIsNotReportedRejectedAfterRetention` | the same |
| If the last step of a save failed, `Pay` reported a plain error though the payment was in the file, and the next `Resume` sent it. The only failed save in the tests failed at its first step. | review, then `TestFailedWriteNeverHidesOrSendsAnUnsavedPayment` | the same |
| A validator said "absent" of a coin whose key version it lacked, on which a wallet gives the coin up. A test demanded that answer, since there was only one version. | review | the same |
| A replica skipped a log entry of a kind that it did not know, and so would have come to differ from a newer release without a word. No test mixed releases. | review, then `TestAnEntryOfAnUnknownKindStopsTheProcess` | replica: stop at a log entry of an unknown kind or version |
| A validator's credential could mint, and the audit balanced. The tests gave coordinators only amounts from honest validators. | an attack | coordinator: count only the mints and redeems that the issuer signed, and audit by default |
| One forged horizon, audit marker, batch, vote or output [stopped a group or all audits for good](stolen-credentials.md). The tests checked who may send a frame, but never what its numbers could do. | an attack, review and stories | coordinator, shard: get past forged horizons, batches and audit markers |
| One heartbeat with the largest term left a group no term for an election. The fuzzers checked that such a frame causes no panic, but not that the group goes on. | a story | replica: let one frame raise the term by a bounded step |
| After a delay of a second, an audit [read the rest of a shard from another site](audits.md), four times as slowly. Callers each waited for an audit of their own. The simulator has too few coins for either to show. | trials under load, then a model | audit: share audits among callers, and read views within four sites |
| A client could keep its own valid payments in doubt for ever, by keeping their coins locked with doomed ones. That held up all sealing, and could shut out every large payment. Each test of rivals sent a fixed set of them, so chance always found a gap in the end. | `TestDoomedPaymentsKeepNoValidOneInDoubt` | coordinator, shard: give the oldest payment its turn at a contested hash |
| A chain of payments that each spent the last one's unconfirmed output took a round for each link. The tests' chains were short, or waited for each confirmation. | review, then `TestChainOfUnconfirmedSpendsEndsInFewRounds` | the same |
| Idle connections to the admin port used up a replica's file descriptors, and it stopped; 8,300 of them shut a validator's API. No test opened a connection without a credential and kept it. | `TestStrangersCannotUseUpAReplicasDescriptors`, `TestStrangersCannotShutTheAPI` | gateway: bound the API's connections, and have providers pay for what they cost |
| A revoked provider that never read its refusals held a goroutine for each, and a limited one could fill the cores with decoding. The tests' callers were all well-behaved HTTP clients, and the bounds applied only after the checks that these attacks never passed. | `TestRevokedProviderCannotFillMemory`, `TestLimitedProviderCannotFillTheCores` | the same |
| Limits counted payments, so 1,024 outputs cost as much as one, and dust could fill the shards. The tests of limits used only purchases. | `TestDustCannotFillTheShards` | the same |
| The client took any node's certificate for a validator's, if it named the right host. Its tests used a certificate with no role. | review, then `TestNoOtherNodePassesForAValidator` | client: accept only a validator's certificate |
| `init` accepted issuer keys for which anyone can sign. Every test generated its keys properly. | `TestWeakIssuerKeysAreRefused` | cluster: refuse issuer keys that no private key could have made |
| Any damage found at a start cost a replica its identity, so a missing file or one passing read error at each of three sites stopped the group for good. The tests damaged at most two disks, and no read ever failed. | `TestThreeSitesThatEachLackAnOldFileGoOn`, `TestOnePassingReadErrorAtThreeSitesStopsNothing` | replica: keep the last good copy, and fetch every file in one way |
| A replica with a wrong state served its checkpoint to two others, and the two sound ones then erased themselves. The tests of a difference had no replica that needed a checkpoint. | `TestADivergedReplicaIsNoSource` | the same |
| A record of a newer format was cut off as a torn tail, and so was a zeroed page of many records. The tests flipped one bit at a time, and knew one format. | `TestANewerLogFormatIsRefused`, `TestAZeroedPageOfManyRecordsIsDamage` | the same |
| After a failed fsync, the next process read the lost record from the kernel's cache and built on it. The simulated disk dropped such a write from its cache, which Linux does not. | `TestAFailedFsyncIsAsACrash`, `TestNothingIsBuiltOnARecordWhoseSyncFailed` | the same |
| A bad sector in the log stopped the node at every start. Only reads of checkpoints had been made to fail. | `TestABadSectorInTheLogDoesNotPreventAStart` | the same |
| A wiped replica fetched from the leader whenever it heard the leader first. No test looked at who served. | review, then `TestTheLeaderServesNoFilesWhileAFollowerCan` | directory: wait for a follower to fetch from |
| A restarted replica that heard three peers took them for a quorum that did not need it, and never polled, though they could not reach one another. Every test healed all links before it asked for progress. | `TestARestartBesideAHalfCutSiteDoesNotStopTheGroup` | replica: split into consensus, leadership and rejoin, and judge a leader by its progress |
| A half-cut site with the newest log held up every poll, because it counted whom it heard and not who heard it. The same gap in the tests. | `TestThreeSoundSitesGoOnWhileTwoStayFaulty` | the same |
| A leader whose entries were lost, or whose majority included a hung disk, stayed for ever, because its heartbeats arrived. No test lost one kind of message for good. | `TestALeaderWhoseEntriesAreLostIsReplaced`, `TestAHungFollowerDoesNotPropUpALeader` | the same |
| A late heartbeat from a replica's earlier life took a valid answer out of its poll, and a committed entry was lost with two faulty sites. Late frames were random, and never coincided with a rollback. | `TestALateHeartbeatDoesNotTakeAHolderOutOfThePoll` | the same |
| A poll ignored a holder that was a copy or had a slow disk. That was a choice, made for progress, and no test put the only good log there. | `TestAPollCountsAHolderThatIsACopy` | the same |
| A new identity reported that it was leading, and so ready, before its swap was complete. An operator could then lose two more sites and stop the group. It rarely led so soon. | `TestThreeSoundSitesGoOnWhileTwoStayFaulty`, seed 815 | the same |
| Under a capped link a follower that fell behind never caught up, because the leader sent a whole chunk again for each heartbeat. No test limited a link. | `kestrel-lab bench --fault mute --site-mbit` | the same |
| A block-level clone in a partition makes a second leader. It cannot be detected, and the guarantees now say so. No test ran two processes from one disk. | `TestLimitABlockLevelCloneInAPartitionMakesASecondLeader` | not fixed |
| A link judged once that its path was short, and then carried a fraction of the log when the path became long. On one machine every path looks short to the kernel. | separate machines, then `TestConnectionsFollowThePathAndTheTraffic` | transport: let connections follow the traffic and the path |
| Strangers who held 1,024 handshakes open shut peers out of a node. No test opened more than a few. | review, then `TestStrangersCannotCrowdOutPeers` | the same |
| A notice that was cut in two at the end of a window was refused, which ended its link. The tests sent notices only into empty windows. | review, then `TestANoticeIsNotCutInTwo` | transport: never cut a notice in two, and dial slowly a peer that hangs up |
| A coordinator called a sealed file damaged that a save had just bound into a volume. Nothing checked that a sound disk raises no alarm. | the simulator's invariants, 3 of 2,000 seeds | coordinator: raise no alarm for a sealed file that a save has just bound into a volume |
| One coordinator's retries filled a shard's backlog, and shut out the orders of another that would have released their coins. The simulator had too few payments to fill a backlog. | the simulator, 1 of 2,000 seeds | shard: give each coordinator its own share of the backlog |
| A named successor spun for ever when the Raft library refused to start its election. Only hand-overs at rare moments reach it, and it has no test of its own. | the simulator hung, once hand-overs became common | replica: do not spin when the library refuses a successor's election |
| A validator sent its backlog to a new leader, and then again when each payment was a second old, while the leader was still working it off. No test counted the copies. | reading | route: send the backlog to a candidate, and refuse at once what cannot reach a majority |
| If a leader died between the copies of a probe, the client took the farther validators for slow, and resent all their payments. The tests began each outage with no probe in flight. | review, then `TestProbeThatStraddlesALeadersDeathMovesNothing` | client: do not leave a validator because a leader died between a probe's copies |
| With hundreds of batches open, horizons filled a shard's backlog, and the orders that it dropped kept payments in doubt for up to 16 s. It takes a plan with batches of one payment and a tiny backlog. | the simulator, 2 of 5,000 seeds | protocol: write a horizon's open batches as sets |
| A leader that lost only large packets kept its place while its own entries were small, though requests or answers could not pass. Every earlier test of that fault had large entries, or healed it. | the simulator, with two sites faulty for good; `TestALeaderThatLosesLargePacketsIsReplaced` | replica: judge links by full packets, and fill each gap once |
| Each successor of a slow leader was evicted while it worked off the backlog, and payments waited for over 20 s. The replica's tests had no backlog on a limited link. | `sim --fault thin`; `TestALeaderThatDrainsABacklogStays` | leadership: tell a busy leader from a slow one |
| After one lost message a leader sent its whole window again for each refusal, 1,114 messages for 200 entries, and a follower threw away any resend that began before its commit index. No test counted messages after a loss. | `sim --fault thin`; `TestOneLostMessageIsMadeGoodOnce` | replica: judge links by full packets, and fill each gap once |
| A path of over 450 ms was taken for an overload, and the cluster refused half its load with idle machines. The gate's model had no path, only a queue. | `late` on separate machines, then `TestGateRefusesNothingOnALongPath` | overload: refuse only when the wait and the queue both keep rising |
| The first form of that rule forgot its verdict at each election or stall, which an overload itself causes. No model has elections. | an overload of replicas that shared one core | overload: let a verdict outlast a stall, an election and a lull |
| After three leaders in a row had failed, followers complained of nobody for 30 s. A leader behind a choked link then kept its place by heartbeats that had queued for 13 s. No test made a leader slow while the group was patient. | the simulator, 1 of 1,500 seeds; `TestBackingOffDoesNotKeepALeaderWhoseLinkIsChoked` | leadership: excuse no leader that takes as long as the commit timeout |
| A leader on a thin link was judged by heartbeats that had waited in the same link, and kept its place for up to 1.2 s. The replica's tests allowed 1.5 s, and had no backlog to work off afterwards. | `sim --fault thin`, which CI now runs | leadership: allow for the age of a leader's heartbeat, and for a backlog that comes late |
| A replica offered a peer one chunk from the peer's commit index. If their logs parted beyond that chunk, it offered the same one for ever, and a poll then passed over a sound holder of the newest log. No test had more than a chunk of shared entries that were not known to be committed. | [review](protocol-review.md), then a unit test | consensus: offer a log up to where the peer's ends |
| After a peer had been silent for a second, a late heartbeat of its own replaced its newer answer to a poll, which then expired up to a second early. The test of late heartbeats had only peers that kept answering. | [review](protocol-review.md), then a unit test | rejoin: keep the newest answer in the poll |
| If a read of the log failed while a checkpoint was being saved, the compaction that followed removed sound segments beyond that checkpoint. The tests of damage never compacted in between. | [review](protocol-review.md), then a unit test | storage: compact no entry that a read error made the log forget |
| A forged log could have a confirmed mint counted again, by calling it the retry of a payment with another expiry. Only the leader compared the expiries, and the tests forged a log only by copying or damaging it. | [review](protocol-review.md), then a unit test | coordinator: count an order only if it has no outcome yet |
| A running replica that opened its log again to fetch a checkpoint could cut off a damaged last record as torn, and keep its vote without recovering. The tests damaged the end of a log only while its process was down. | [review](protocol-review.md), then a test of a group | replica: begin a new life if the reopened log has gone back |
| A site whose links went up and down several times a second kept the leadership, and lost half of its orders and votes. It was never silent or late for long. The replica's tests judged only commits. | the simulator, 5 of 2,500 seeds; `TestALeaderWhoseLinksKeepDroppingIsReplaced` | replica, coordinator: do not rely on a link that keeps losing frames |
| A replica fetched a checkpoint from such a site for 10 s, since each piece that arrived counted as progress. The tests of fetching had sources that were dead or slow, and none that was lossy beside a good one. | the simulator; `TestASourceWhoseLinkKeepsDroppingIsGivenUp` | the same |
| Lost orders were repeated as rarely as every 3.5 s, though the shard was answering. Stories check that orders are repeated, and not when. | the simulator; `TestLostPrepareIsRepeatedWithoutBackingOffWhileTheShardAnswers` | the same |
| `kestrel bundle` read the map from a follower, missed the job that had just begun, and wrote no credential for the new host. It was new code, and needs the two commands to be milliseconds apart. | one run in three of `TestAReplicaMovesWithItsFilesAndItsOldHostIsShutOut` | clustermap: keep the nodes, providers and jobs in a replicated map that every node follows |
| A shard that had given half of its ranges away kept their memory, as images that waited for a checkpoint. The table's test saw only the table, and simulated shards are too small. | the resident memory of a real replica during `--change add-shard` | shard: save soon after dropping ranges, so that their memory and disk come back |
| Removing `validator-0` ended the scheduled audits, which only it ran. No test had removed a validator and then waited for one. | reading the gateway for uses of a node's number; `TestAClientOutlivesEveryValidatorThatItWasToldOf` | clustermap: never replace a sound replica without a copy, and keep auditing when the first validator goes |
| A copy of a wallet that was one payment old showed its old balance, and then dropped the coins that were gone without a word. The only test of such a copy demanded just that. | an attack, then `TestStaleCopySaysSoAndKeepsEveryRecord` | wallet: keep many owners in an embedded database, with a recovery phrase and a mirror |
| A validator's credential can take every coin while the audit balances, a shard's can forge votes, and neither can be revoked. No test had a node that lied. | the two `TestKnownLimit` attacks | not fixed; the guarantees say so |
| Eleven planted bugs passed the tests, the simulator or both. One acknowledged entries before syncing them. The simulator judged only what clients saw, which changes only if further faults follow at just the right moment. | planting bugs | sim: check the rules of replication after every event, and use the named faults |
| Dust was rationed, but coins of 10 units filled the shards in the same way. The attack's test made only coins of 1. | review, then `TestDustCannotFillTheShards` | gateway: document and attack the ration of small coins made in bulk |
| A leader that could not reach one sound replica kept its place, and that replica never recovered. The simulator switched faulty sites off before it waited for the others to come to rest. | the simulator, 2 of 2,100 seeds; `TestALeaderThatCannotReachAFollowerMakesWayForOneThatCan` | leadership: make way for a follower that is in touch with more replicas |
| A move never finished beside a site that lost large packets. Each repeat went to that site, and each acknowledgement of a small chunk turned the sender back to the site before it. Stories had no sites, and 5,500 earlier seeds never lined it up. | the simulator, seed 255120437034465; `TestACopyThatMakesNoProgressTriesEverySite` | shard: try every site while a copy makes no progress |
| A leader whose last two writes were close together did not tell followers of the second, so their answers came late. Every test wrote at an even pace. | `TestVotesComeFromTheCoordinatorsOwnSiteFirst`, once shards logged orders as they came | consensus: tell followers of a leader's write within 12 ms, whatever follows it |
| Once ranges were parts, the clusters of package `scale` had one range, so one shard held every coin. No test there looked at where the coins went. | `BenchmarkGroups`, whose frames fell by half | scale: give every shard some ranges |
| With leaders spread, a replica that restarted after a coordinator was added ranked the sites differently from its peers, and a bare majority then elected nobody for up to 26 s. That is within the chaos test's 30 s, so it passed. | reading the longest wait of a passing chaos run; `TestAddingCoordinatorsChangesNoGroupsRanking` | cluster: give a group's replicas one ranking, whenever each started |
| Two sites whose entries were lost led in turn for up to 14 s while a third polled, because each forgot its failure when it restarted, and its newer log held the others back. The replica's random test gives each faulty site only one lasting fault. | the simulator, 1 of 300 seeds with another mix; `TestTwoSitesWhoseEntriesAreLostDoNotLeadInTurn` | leadership: do not let two sites that cannot deliver entries lead in turn during a poll |
| A site that was wiped five times a second raised the term in each of its lives, so no election finished. A replica that knew no members yet found them too few, and polled at once. It needs the other four to answer and have no leader, which few of the random test's seeds arrange. | `TestThreeSoundSitesGoOnWhileTwoStayFaulty`, 1 of 4,000 seeds; `TestASiteThatIsWipedAgainAndAgainSpoilsNoElection` | rejoin: do not let a new identity poll at once |
| A coordinator's leader that reached its own group but no shard kept its place for good, because its log committed. Lasting cuts were between whole sites, never between roles. | review, then `TestCoordinatorThatReachesNoShardMakesWay` | server: have a coordinator that reaches no shard hand over |
| A validator panicked if a step came exactly 750 ms after the last, since rounding left its rate of departures below zero. The unit tests stepped every 50 ms. | the simulator, 3 of 32,000 seeds; `TestAPeriodInWhichNothingLeftIsNotJudged` | overload: do not divide by zero after a period in which nothing left |
| A restarted replica that won an election by the others' votes counted as recovered while the end of its log was only in memory. No entry was lost. It takes a slow write just after entries from a peer. | the simulator, 1 of 31,000 seeds; `TestALeaderRecoversOnlyOnceItsLogIsOnItsDisk` | rejoin: let a new leader recover only once its log is on its disk |
| An auditor at a flapping site made just enough progress to hold up all other audits for over 30 s. Tests had auditors that finished or died. | the simulator, 2 of 63,000 seeds; `TestASlowAuditorHoldsUpOthersForOneTurn` | coordinator: cut short an audit that keeps the next one waiting |
| Followers that were polling could not complain, so a leader whose entries were lost kept its place for 3.5 s, and could be elected again. One such leader is within the bound. | the simulator, seed 7108300971; `TestFollowersThatPollEvictALeaderWhoseEntriesAreLost` | replica: wait less for leaders, sources and relays at faulty sites |
| A replica with a hung disk stood before sound ones that had once been evicted. No test evicted three leaders first. | the simulator, seed 7108500143; `TestAHungDiskStandsAfterThoseThatHaveFailedAsTheLeader` | replica: wait less for leaders, sources and relays at faulty sites |
| A flapping leader did not count as lossy if two of its peers were silent. Tests gave a site one fault. | the simulator, seed 7108301318; `TestAFlappingLeaderThatHearsOnlyTwoPeersMakesWay` | replica: wait less for leaders, sources and relays at faulty sites |
| A leader that could not reach a sound replica stayed, because only its own frequent heartbeats kept it in touch with a flapping one. The test had no second fault. | the simulator, seed 7108501759; `TestAFlappingPeerDoesNotHideOneThatTheLeaderCannotReach` | replica: wait less for leaders, sources and relays at faulty sites |
| A follower that the group needed pulled for 5.5 s from a hung disk before it fetched a checkpoint. That alone is within the bound. | the simulator, seeds 7108502042 and 7108602960; `TestANeededFollowerSoonStopsPullingFromAHungDisk` | replica: wait less for leaders, sources and relays at faulty sites |
| A checkpoint was fetched from a slow disk, or from a replica that kept restarting, and after an outage a silent source was given 6 s. Tests had sources that were well or silent from the start. | the simulator, seeds 129004498582456, 7383000354 and 7108300865; `TestACheckpointIsNotFetchedFromASlowDisk`, `TestASourceThatKeepsRestartingIsGivenUp`, `TestAnOutageDoesNotLengthenTheWaitForASilentSource` | replica: wait less for leaders, sources and relays at faulty sites |
| A coordinator that was cut off from a shard's leader kept relaying through a follower that lost large packets, since probes got through. It takes two particular faults. | the simulator, seed 7387003501; `TestAFollowerThatLosesLargePacketsIsNoWayToTheLeader` | replica: wait less for leaders, sources and relays at faulty sites |
| A candidate that had yielded for a second to one rival no longer yielded to a better one, and the vote was split when a poll let all stand at once. The old timing happened to avoid it. | `TestTwoSitesWhoseEntriesAreLostDoNotLeadInTurn`, once evictions came sooner | replica: wait less for leaders, sources and relays at faulty sites |
| A polling replica that ignored a stuck leader's pre-vote could not vote for it when others let it stand, and so could not help it to commit. That repeated for 23 s. It takes a flapping site that polls too. | the simulator, 1 of 22,000 seeds; `TestAPollApprovesACandidateWhosePreVoteIsIgnored` | replica: let a poll judge a candidate whose pre-vote is ignored |
| After an eviction, the preferred replica and one with a slightly newer log both stood, neither yielded, and the split vote took a payment past two seconds. Only about one timed run in 200 showed it. | the simulator, `--fault late --seed 9100012`; `TestTheFirstCandidateYieldsToOneAsFitWithANewerLog` | leadership: yield to a candidate as fit as we are whose log is newer |
| Ranges were paused with hundreds of chunks of changes left to send, and payments on them waited for ten seconds. It takes a burst just before the pause, and chunks of one hash. | the simulator, 1 of 13,000 seeds; `TestRangesAreNotReadyToPauseWhileManyChangesWait` | shard: pause ranges only when few of their changes are left to send |
| Two candidates that could not hear each other stood at the same moment in every round, and split the vote for 16 s. It takes a third site down, and each voter nearer to a different one. | the simulator, seed 7685000086; `TestCandidatesThatCannotHearEachOtherDoNotSplitEveryVote` | leadership: stagger candidates by rank after two split votes |
| A replica that learned of a commit during its pre-vote became a follower and forgot the answers, which cost an election up to 600 ms. It usually asked again after 50 ms, so only a slow old leader showed it. | the simulator, `--fault each --seed 9000382`; `TestNewsOfACommitDoesNotEndAPreVote` | consensus: do not let news of a commit end a pre-vote |
| A shard panicked on a checkpoint that listed fewer votes than shares, where it should have reported damage. The conversion to one style of encoding went on reading after a failed check. | `FuzzCheckpoint` | shard: refuse a checkpoint with fewer votes than shares |
| An offer of log carried no commit index. A replica could hold a whole swap of identities and stand under the members from before it, so two entries were committed at one index. No test ran two hosts for one replica. | outside trials, finding 26; `TestAReplacedIdentityCommitsNothing` | consensus: send the commit index with an offered log |
| A change of members with an unknown step was skipped in silence. The test of unknown entries tried only an unknown kind. The trials' test stops at the leader, since the Raft library turns its proposal into an empty entry, which is now caught too. `TestAFollowerStopsAtAnUnknownChangeOfMembers` reaches the follower. | outside trials, finding 31; `TestAnUnknownChangeOfMembersStopsTheProcess` | the same |
| Deleting the log's empty last segment at three sites stopped a group for good. A unit test demanded that this count as damage, and no test did it at three sites. | outside trials, finding 31; `TestAnyOneFileHarmedAtThreeSites` | storage: make a missing empty segment again, and wait for descriptors |
| A replica with no free file descriptor exited, and blamed its disk. The tests only tried to use up descriptors from outside, which fails. | outside trials, finding 31; `TestShortageOfDescriptorsStopsNoReplica` | the same |
| An outvoted replica forgot the verdict at a restart or at the next equal digest, and served its state again. Every test of a wrong state kept that replica running, with a digest that stayed wrong. | outside trials, finding 25; `TestOneWrongStateNeverReplacesAllTheRightOnes` | directory: keep a verdict until the state is replaced, and install only confirmed checkpoints |
| A panic on a node's loop raced with the end of the process, which usually exited with 0 and printed nothing. No test looked at a failed node's exit status. | finding 31 | map: remove a shard only when it says that it owns nothing, and exit with an error after a panic |
| A drain removed a shard on the coordinators' word, and the shard's replicas then exited with its coins. The tests' coordinators always told the truth, and no test damaged `map.json`. | finding 27 | the same |
| The map took any document from an operator, and nodes took any version from one replica. The tests sent only what the commands send. | findings 28 and 29 | map: take checked commands, and sign each version at three sites |
| A power cut just after the grant lost the right to found a group. The test of founding cut the power only after the replica had been founded. | finding 30 | the same |
| After a move within one host was called off, the node chose the abandoned directory. The lab always names the generation, and so never ran the choice. | the trials of b6a3db1 | the same |
| A client took its list of validators from any one of them, and accepted a revoked one. No test had a validator lie. | finding 29 | client: take a list of validators only from three sites, and refuse a validator that is not on it |
| The status said HEALTHY with half of the ranges unowned, and "settling" beside a stalled shard. Its test expected the second. | findings 27 and 39 | status: check the ranges, the nodes' maps, and that payments are being confirmed |
| Two sites lost just after the map had swapped a moving replica stopped its group for good. The chaos test counted a moving replica as a lost site, and so never tried it. | outside trials, finding 30; `TestAShardSurvivesTheLossOfTwoSitesJustAfterASwap` | replica: let both hosts of a moving replica vote until their swap is complete |
| A wallet signed and mirrored whatever its store said, so two rows written into the file took all its money, and one flipped bit destroyed it. No test changed a row. | outside trials, findings 33 and 34; `wallet/harm_test.go` | wallet: seal every row, verify both files, and keep a merchant's books |
| A wallet opened a file in which a branch page's key had been made lower. Searches still worked, but bbolt's next write listed one page twice. Our check of pages asked only that keys be in order. | `FuzzChangedFilesCauseNoWrongPaymentAndNoSilentLoss`, after 18,600 inputs; `TestBranchKeyThatIsTooLowIsAnError` | wallet: require each page to begin with the key that its parent gives |
| Nothing read a wallet's mirror until it was needed, and a restore could stop short in silence. The tests restored only sound mirrors. | outside trials, finding 34; `TestRestoreNeverStopsShortInSilence` | the same |
| A wallet that knew it was stale paid a request again, and took a validator's "invalid" for the outcome of a payment that had settled. The test of stale copies stopped at the first error. | outside trials, finding 35; `TestStaleCopyDoesNotPayARequestAgain` | the same |
| A new host that was killed while it formatted its directory waited for ever for three others to do without it, since none knew of it. The tests of a move restarted the new host only after it had its copy. | `TestPromisesHoldWhileSitesNeverStopMoving`, seed 11929532266673216407; `TestAMoveOutlastsAPowerCutAtAnyWriteOfTheNewHost` | directory: let a new host give up an unreadable identity |
| A thin source of a checkpoint or of log was never left. The tests' bad sources were silent or lossy, and never merely slow. | outside trials, finding 40; `TestACheckpointThatTheGroupNeedsIsNotFetchedOverAThinLink` | replica: choose a source by its measured speed, and pull at the speed of the link |
| A restarted follower's first pull, which is not paced, was charged to its pace, and could stop its catching up for 25 s. No test had it miss more than a few kilobytes. | `TestLogIsNotPulledOverAThinLink` | source: turn to a better source at once if nothing is lost by it |
| After an outage, a client on a thin link took every validator for slow, and its resends kept the link full for good. The client's tests had no link with a limit, and payments of one byte. | outside trials, finding 38; `TestTrap42ThinUplinkRecoversFromAnOutage` | sender: bound what is on the provider's link, and take every resend from one budget |
| With scarce cores, an overload [cut the throughput to two fifths](windows.md#a-delay-that-is-not-ours): windows took everyone's wait for a core for their own queue, and clients moved payments between full validators. Simulated nodes share no cores. | a benchmark; `TestADelayThatTheFollowersShareIsNotTakenForAQueue`, `TestPaymentsStayAtTheSlowestValidatorWhileMostHaveQueues` | window: take no delay that the followers share for a queue |
| A validator that returned after more than four seconds got all its site's payments at once, since its probation had passed while it was away. The test reopened its stream at once. | separate machines; `TestTheProbationOfAValidatorThatWasAwayBeginsWhenItReturns` | sender: move nothing between full validators, and drain a small backlog sooner |
| In a long backlog of two coordinators on one link, dips ended before the queue had gone. The least round trip crept from 42 to 83 ms, and some such bursts cost an eviction. The model's queues were short enough for any dip. | the simulator, `--fault recovery --seed 7175` before 48cec83; `TestADipEmptiesALongQueue` | window: empty a queue twice as fast in a dip |
| A follower whose processor was 70% full never caught up, since it was idle while each pull made its round trip. The tests of catching up gave it a free processor. | the simulator, `--fault recovery --seed 7027` at 44ce921; `TestAFollowerWithLittleToSpareCatchesUp` | consensus: let every follower ask for more while an answer arrives |
| Validators repeated payments that were waiting for a coordinator's processor, and the copies then took half of its time. Only its queue counted as a backlog. | the simulator, `--fault burst --load 0.8 --seed 24` at 16794fb; `TestALineThatDoesNotEmptyIsABacklog` | coordinator: tell validators of payments that wait for the processor |
| Any credential could fill a validator's memory with bodies that no handler read. Only the provider's own calls had a deadline, and only those paths were attacked. | outside trials, finding 32; `TestUnreadBodiesAreBoundedForEveryCaller` | gateway: bound every call, admit by ticket, and ration added coins whatever their value |
| Small coins made among large ones were not rationed, and each copy of a payment was charged again. The tests made coins of one value, and sent each payment once. | outside trials, finding 32; `TestDustAmongLargeCoinsIsRationedToo` | the same |
| A flood kept a provider at the same address from connecting. We had eased the test that showed it, believing that the two could not be told apart. | outside trials, finding 32; `TestAbusiveProviderDoesNotShutOutItsNeighbour` | the same |
| A new host that was killed while it formatted its directory waited for ever for three others to do without it, since none knew of it. The tests of a move restarted the new host only after it had its copy. | `TestPromisesHoldWhileSitesNeverStopMoving`, seed 11929532266673216407; `TestAMoveOutlastsAPowerCutAtAnyWriteOfTheNewHost` | directory: let a new host give up an unreadable identity |
| One flipped bit at a shard's leader undid a confirmed payment, and no digest showed it. Every test of a wrong state changed it through the table's own operations, which the digest follows. | outside trials, finding 23 | coordinator, shard: act on results only when a second replica has had the same |
| One flipped bit at a coordinator's leader made it commit an entry that stopped all its followers for good. Tests applied only entries that a sound leader had written. | outside trials, finding 24 | the same |
| A follower that had lost one input of a payment confirmed a rival for the other input at its site. The stories of lost coins had one input and no rival. | the simulator, seed 22 with `flip-coin` | shard: pass on no vote, and serve no view, that a lost coin may have changed |
| The digests left out the table of owners, the goal and other small values, so a flipped bit there stopped payments with no alarm. Tests damaged only coins and outcomes. | a reviewer; `TestNoFlippedBitInASmallValueChangesAnOutcomeOrStopsPayments` | shard, coordinator: let the digest cover all that a checkpoint holds |
| A payment was called undecided after another site had confirmed it. The checkers took "undecided" for "try again", which is always allowed. | outside trials, finding 43 | coordinator, shard: have a witness for rejections, absent coins and undecided payments |
| Two sites lost just after a release cost up to 8.5 s. The tests' ranges were so small that copying them again took no time. | outside trials, finding 41 | shard: release a range only once its destination has committed all of it |
| Coordinators logged the map's hints as facts, and handed payments over to groups that did not exist. The tests' maps were stale at worst, and never wrong. | outside trials, finding 28 | coordinator, validator: learn owners and handovers from the groups, and never from the map |
| No audit finished if a range was larger than a frame. No test had a large range together with an audit. | outside trials | shard, coordinator: check memory against its sums in the background, and read a large range in pieces |
| The benchmark chose its start before it had asked every node for a report, and on a busy machine then refused to start late. | `TestTheLoadGoesOnUntilAFaultIsOver`, on a very busy machine. On a quiet one the reports take less than the 100 ms allowed. | bench: choose the start once all preparation is done |
| Three sound sites settled nothing, because two had copied an unconfirmed checkpoint that a damaged peer had made the third save. The tests of unconfirmed copies forced the checkpoint by hand. | the simulator, seed 15085; `TestAPeersRequestCostsNoConfirmedCheckpointThatOthersCanUse` | directory: keep a confirmed checkpoint unless the majority needs a newer one |
| A leader with a map from before a move gave the vote back to the old host, which later stopped, and left four voters. The tests let maps lag by half a second at most. | the simulator, with `split-by-map`; `TestAStaleMapDoesNotUndoASwap` | consensus: give no vote to a host whose map is older than its replica's last move |
| A flipped bit in a staged output stopped a shard replica, where the guarantees say that it is repaired. The tests flipped only coins that no attempt held. | real bit flips under load; `TestASwapThatCannotBeUndoneReportsDamage` | shard: report a swap that cannot be undone as damage |
| Looking for a flipped record that packing had moved could read past the end of its part, and stop the process. No test packed a damaged part. | reading the code; `TestLookingForAFlippedRecordThatWasPackedFindsNothing` | shard: report a swap that cannot be undone as damage |
| The status stayed critical after a replica had been repaired, because it read a flag that lasts as long as the process. No test asked for it after a repair. | real bit flips under load; `TestADisputeIsReportedOnlyWhileItLasts` | health: be critical only while replicas are in dispute |
| After a stall of all five replicas, followers counted the stall as the leader's delay, or as time in which they had not heard it, and evicted it in 11 of 40 seeds. The test had one seed, and passed by chance. | `TestReplicasDoNotBlameOthersForTheirOwnStall`, once timing had shifted | leadership: hold no time against the leader in which we were stalled ourselves |
| A lasting backlog of under 1,000 payments could send less than one earned resend in a tick, and so sent none. At production's least rate of resends it was gone within a second anyway, so no test saw it. | the simulator, with that rate shrunk | sender: let a small backlog send what it has earned |
| One flipped bit at the leader of a move's destination made it take itself for the source and call the move off. Its sound followers obeyed and dropped the copy, and a range had no owner. No test flipped a bit in the state of a move. | review; `TestNoFlippedBitInAMoveLosesARange` | shard: obey a shard's own order only at the source of a move |
| A shard sent a move's chunks by the detour that an earlier move in the other direction had left. If that site had failed, every move was called off. No story moved ranges both ways across a failure. | the simulator at f01562a, seeds 100129 and 102001 | server: send a move's chunks by no detour |
| Large trials and samples took up to 70% of a simulated processor after a change of leader, so that a loaded cluster never recovered. No test with scarce processors was run in CI. | `TestTheClusterRecoversFromEachNamedFault` | leadership: send large trials and samples only when they decide something, and slow a lead that goes round |
| Nothing replaced a shard's leader that got no orders, or a third leader in a row whose results found no witness. Such faults lasted only when they were named. | the simulator, with lasting narrow faults | leadership: let a coordinator ask a leader that is not delivering to make way |
| Two flipped bits in one stored outcome made a replica call a rejected payment confirmed. The story flipped one bit at a time, and the simulator hits both about once in 15,000 seeds. | the simulator, seeds 109976 at 6cd69ac and 1000267 at f4573d5 | outcome: keep confirmed and rejected tags in separate tables |
| A shard's follower lost one input of a payment, was elected, and called the other input unspent. The stories of lost coins never changed the leader before a look-up. | the simulator at f4573d5, seed 1002108 | the same |
| A table stopped the process when damage had made two records the same and its index was built again. No test made such a pair. | review | the same |
| An audit did not balance, since a replica with a flipped coin served its view. Its wrong vote was in the marker's own entry, or it had not taken over a moved range. The story had the vote in an earlier entry, and no move. | the simulator at f4573d5, seeds 1098766 and 1049243 | shard: serve a view only once its marker is borne out |
| The status said HEALTHY while an idle cluster had a blocked path, and a client that had no list trusted a revoked validator. The tests of both sent payments first, or left three sites up. | reading | status: send test payments |
| One map leader's false reports could remove a shard that held coins, or take a group's majority. The tests forged versions and commands, and never the facts in them. | review | map: a signer asks a group itself |
| Validators stayed with a leader whose probes got through and whose answers did not. No test lost one kind of frame for good. | the simulator, seeds 2004403 and 2006136 at 97d0763 | route: go round a leader that answers only probes |
| Retries kept going to two isolated validators, whose lag was capped below that of the three with long queues, and only probes could clear a failure. The tests' sound validators were quick. | the simulator, seed 2006572 at 97d0763 | the same commit |
| A drain waited for ever on an outvoted replica that two lost sites kept from being repaired. No test had all three at once. | the simulator, seed 1026691 at f4573d5 | map: an outvoted replica does not hold up a drain |
| One flipped bit in a coordinator leader's working state could make money, and others stopped payments or a drain, even after a change of leader. The tests flipped only values that we had picked by hand. | `TestNoFlippedBitInTheWorkingStateChangesAnOutcomeOrStopsWork` | coordinator, shard: guard the working state against flipped bits |
| A shard looped for ever if its count of held shares had a flipped bit. No test flipped that count. | review | the same |
| A coordinator asked another for the table of owners by the detour that the other's last request had left. That site had failed, so a change never finished. The same bug had been mended for chunks alone. | the simulator at f4573d5, seeds 1006354, 1083040, 1097527 and 1099489 | server: send no request by a detour |
| An audit or a move waited for ever for a shard's leader that got no orders. Only missing votes counted against a leader, and the tests of blocked ports all had payments under way. | the simulator, seeds 5009160 at c7a9cb3, and 7021679 and 7071894 at 44ce921 | leadership: let whoever waits in vain for a group blame its leader |
| A large payment or look-up waited for ever at a leader that got only small frames. Validators blamed nobody, and the tests of black holes also lost the padded heartbeats. | the simulator, seed 7001602 at 44ce921 | the same |
| A move never ended if the destination's leader lost large chunks, or if its ranges were empty and the direct way was blocked. The stories moved few coins, and never none. | the simulator, seeds 7110044, 7090403 and 7050671 at 44ce921 | the same |
| A coordinator's leader that could not reach a drained shard kept its open batches for ever, since followers tried only shards that own ranges. No test blocked a drained shard. | the simulator, seed 7070771 at 44ce921 | the same |
| Restarted followers did not poll beside a stuck leader that did not hear them, and it led for 7.5 s. In the test of that rule the leader heard everyone. | the simulator, seed 7030405 at 44ce921 | the same |
| The leads of a coordinator and a shard went round together for 8 s and more, because a trial was made of probes, which a fault can spare. The story of a shard without orders asked only for 10 s. | the simulator, in a build that always leaves two sites faulty | leadership: try a shard with real orders, and spend fewer turns on faulty sites |
| Payments waited 10 to 12 s at a leader whose own answers were lost, since some came by way of followers. The story of that fault ended with the first answer. | the simulator, seeds 7012462 and 7110429 at 44ce921 | the same |
| One late validator made a coordinator change its leader for ever, so that no move ended. No story had a faulty validator beside a move. | the simulator, seed 10301618 at f32cb34 | the same |
| On uniformly slow links every shard counted as silent, and leaders kept changing. The test of slow links had one group. | review | the same |
| Patience kept a leader for 4 s after it had stopped reading heartbeats. In the test of patience, the leader's echoes stayed fresh. | the simulator, in the same build | leadership: excuse no leader that has stopped hearing us |
| A restarted replica that the majority needed did not poll while stuck leaders kept handing over, or voted for itself in election after election. The tests of polls had one stuck leader, and one candidate. | the simulator, in the same build | rejoin: poll beside leaders that take turns, and stand apart from them |
| A coordinator's lead went back to a faulty site every other turn for 16 s, because only that site reached the shard that was led there. The test of that rule had one hand-over. | the simulator, seed 12703136 just after e6642d5 | leadership: do not go back to a site that has just failed |
| A stuck leader named a successor that got no entries, was not held to have failed, and won three elections. The tests of that hand-over ended with it. | the simulator, seed 12902675 just after e6642d5 | the same |
| Two needed replicas pulled for 14 s from a peer whose large frames were lost, since the small end of each answer arrived. The tests lost whole answers. | the simulator, seed 12201873 just after e6642d5 | the same |

### A test that raced with a drain

`TestShardsAreAddedThroughTheLossOfTwoSitesAndDrained` failed once on a busy machine with "nothing left to call off". The test was wrong:
it paused the coordinator only after seeing a range move, and a drain of so few coins ends within a second. Under the race detector the
command that begins the drain takes about as long to exit. Our first repair killed a majority of the map after that command, which only
narrowed the race, and failed in one of six runs. Now the coordinator is paused before the drain begins, and resumed only once the map has no
leader. The assertions and the time limit are unchanged.
| A group stopped for good when only the two hosts of a moving replica held its newest log. The tests of moves lost two sites, but never left the other two far behind. | the simulator, seed 107056 at 6cd69ac | replica: keep the log going without a state machine or a leader |
| A restarted replica that could reach every peer but the leader never recovered. The tests of cut links had a site that reached all others, to which the leader handed over. | the simulator, seeds 102209 and 102708 at 6cd69ac | the same |
| A right state was tied for good with one that it had outvoted, once its ally was wiped. No test lost a replica between a verdict and the repair. | the simulator, seed 107541 at 6cd69ac | replica: end ties by going back to a confirmed checkpoint |
| Three sites were up with one witness between them, because a damaged replica had made its source give up a confirmed checkpoint. The test of that rule had two undamaged peers beside the damaged one. | the simulator, seed 1098491 at f4573d5 | replica: keep confirmed checkpoints, pass on a silent leader's entries, and choose sources in one place |
| No leader was elected while a replica that could not lead held a silent leader's last entries. In the tests, all followers agreed on whether the leader had stepped down. | the simulator, seed 1095633 at f4573d5 | the same |
| A move was called off after its new host had the vote, because that host had missed one poll. The test took one missing report for a lost host. | the simulator, seed 1097559 at f4573d5 | the same |
| The new host of a moving replica gave up its identity after a passing read error, and a replica that lacked file descriptors ignored SIGTERM. No test combined those. | reading the code | the same |
| A move never ended while its source's leader could not reach the destination's port. Requests between groups tried each site, but always left from the leader's. The tests blocked only coordinators' ports. | the simulator, with narrow faults that last | shard: send requests between groups by a second way |
| Coins stayed locked for 13 s at a shard's leader that got small Prepares and no large Resolves. Only missing votes counted against a leader. | the same | the same |
| A flipped bit in a leader's table of owners made it log a batch for a shard that does not exist, which no successor could finish. We had taken every wrong guess at an owner to be harmless. | `TestNoFlippedBitInTheWorkingStateChangesAnOutcomeOrStopsWork` | coordinator: guard the guesses at the owners |
| A flipped bit in a follower's lock freed a staged coin, and one in its view unbalanced an audit. No test flipped either. | reading; the same story | hot: give each key a parity bit, so that a flip frees no lock |
| A replica that the majority needed kept a source whose link was so thin that its heartbeats came too late, because pieces still trickled in. In the tests of thin links, the source stayed in touch. | the simulator, seed 309 at 80376ef | directory: judge the speed of a source that is out of touch |
| `kestrel status` said CRITICAL while validators were being removed, because they stopped in the middle of their test payments. No test asked for the status just then. | the independent check, plan `moves`, seed 11223 | admin: survey again when a test payment has failed |
| `kestrel status` said CRITICAL while two sites were cut off and payments settled through the other three. Its tests had no site that was cut off and yet answered. | the independent check, plan `rehearsed`, seed 53755 | health: take sites that are cut off for lost |
| An idle group never gave a damaged replica a checkpoint. Each peer held an older save that awaited a check, and only that save's own urgency could ask for one. In the scripted cases, commands kept checks coming. | the simulator, seed 7050908 at 44ce921 | directory: ask for a check when the next save waits behind a held one |
| A flipped bit in the set of sites that wait for a shard's votes spoiled every repeat of the order, so its payments stayed in doubt. The story of flips seldom loses the first copy of that very order. | the simulator, seed 7010796 at 44ce921 | coordinator: guard the sites that wait for a participant's votes |
| One caller could make a validator hold gigabytes: small calls took over the buffers of large ones, idle streams kept theirs, and headers were not counted. The tests counted what callers sent, and not what the library kept. | [a second attack](second-attack.md#a-callers-memory) | gateway: give each call buffers of its own, and count them |
| A group without a leader never elected one, because offers of a large entry filled its links. Each was repeated for every heartbeat. Until the simulator had long logs, its entries were small. | the simulator, seeds 9800602, 9801538, 10001318 and 10201101 at f32cb34 | consensus: repeat a large offer later than a small one |
| One false report let the map remove an empty shard that a move still named, and no range ever moved again. The earlier fault falsified a report only while the shard owned ranges. | the simulator, seeds 9800838 and 9902167 at f32cb34 | coordinator: end a move whose shard has been removed |
| Change that was spent at once reached its shard before the Resolve that frees it, so up to one payment in twenty was retried and the p99 doubled. The simulated benchmarks spent no change. | [runs on separate machines](runs/scale.md#change-that-is-spent-at-once) | coordinator, shard: let change that is spent at once find its coin free |
| A coordinator's report whose count of what was left read as zero ended a drain. The shard was empty, but was removed while ranges were still bound for it, and the coordinator never reached its goal. No coin was lost. | the simulator, seed 4076235940 at 0677c2a | clustermap: end a job only on the digest of its goal |
| A client probed with a late payment only once. After an outage its last payment could thus wait three seconds at a cut-off validator, and then at a second. That explained 18 of the 40 longest doubts of a sweep. With the mend switched on at the healing, 4 of 31 such seeds took over 7 s, against 9 with only their random choices disturbed. | the simulator's longest doubts | sender: probe again with a payment that is still late |
| A replica that the group needed forgot its source's silence in each election, and chose the same source six times. Payments waited 11.3 s. | the simulator, beside a site that lost one lane | directory: leave a silent source, and a leader that cannot fetch a file |
| A leader that could not fetch a damaged file of old outcomes stayed for over 30 s, and could not answer for those payments. It counted as unfit only after four rounds of asking, each twice as long as the last. | the simulator, beside a site that lost the frames of files | the same |
| A coordinator's leader whose answers were lost stayed until an audit had ended, since its replies to the auditors passed for answers. The stories asked for one thing at a time. | the simulator, four seeds of 8.5 to 11.4 s | dispatch: let no audit hide that a leader's answers are lost |
| A coordinator's leader that woke from a stop called a shard silent before it had read the votes that were waiting, and so made way under noise. Ten runs of `noisy` had 11 such verdicts, and now have none. | the simulator, seeds 12602149 and 13103349 | roles: judge no shard straight after a stall of our own |
| Orders that waited for other coordinators' were dropped when the shard's leader handed over. If their coordinator handed over too, its payments needed a retry, and took 342 ms where they now take 213. | `TestPlannedHandOverDelaysNoPaymentByMuch` | shard: log the orders that wait for company before a hand-over |
| With the leader's own tally gone, a hand-over of the shards cost the leading site's providers 277 ms, where the test allows 250. That test is a long one, and had not been run before the merge. | `TestPlannedHandOverDelaysNoPaymentByMuch` | coordinator: let a leader answer from its own site's votes just after a change of leader |
