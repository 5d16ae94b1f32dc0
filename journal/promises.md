# The promises, and how each last fared

2027-01-05. Current.

This page holds the frozen list of promises. Its text is unchanged, and the last three columns of each table are added. The check was made from outside,
by someone who wrote none of the product's code and did not read it. It ran [`independent/`](../independent/README.md), with every node as its own process on one machine.

*Broken* means that a record contradicts the promise as it is frozen, even where a document now excepts the case. *Kept* means only that the evidence named did not.
A name such as r04 is a row of [the table of runs](#every-run). *By hand* means a script of `kestrel` commands against a small cluster of real processes.
*In all* is over the 28 runs that had a load, other than r23, with 2,540,826 payments, 10,753,257 answers, 10,744,253 look-ups and 7,506 audits.

**One run gave wrong answers.** In r23 one of just three sites that held some payments was reverted to a snapshot, which leaves no trace, while the other two were down.
[No design with five sites can prevent that](five-sites.md), and the documents except it. The frozen promises do not, so the entries that it contradicts are broken. No other run gave a wrong answer.

**The runs were made while the fixes were landing,** so they checked different commits. Only the runs from r24 on met nearly all the fixes, and product code has changed since they began. Most earlier ones shared six cores with a second cluster.
A starved run judges answers as well as any other, but its waits are an upper bound.

## The frozen list

This list says what the brief and the documents promised at commit `f4573d5`. It was written from them alone, without reading the code.
**It is frozen.** Editing a document does not change an entry. Where the documents promise less than the brief, the entry has the brief's
form, and *Gap* says what the documents take back. A gap is a shortfall to report, and not a condition of the promise.

Sources: **B** is the brief, **G** `docs/guarantees.md`, **Pr** `docs/protocol.md`, **O** `docs/operating.md`, **C** `docs/changing.md`,
**W** `docs/wallet.md`, **S** `docs/reference/status.md`, **R** `README.md`. A *final answer* is "confirmed" or "rejected". A site is *sound* if its nodes
run on their own data and reach the other sound sites. Every entry assumes that disks honour fsync, that memory is right (but see P22), and that no node lies (but see P44).

### The brief

| | promise | where | conditions, and gaps | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P1 | Once a client holds a confirmation, that payment's inputs are absent and its outputs can be spent, at every site and for good. | B promise 1; G §1; R | Any crash, pause or cut-off of up to two sites. | kept | Every coin that the confirmations left unspent was read at the end of each run in all. Payments were lost only with three faulty sites (r23). | every run |
| P2 | No coin is an input of two confirmed payments, ever. Of competing spends at most one is confirmed, and all the rest end as rejected. That includes one coin spent by ten clients at once. | B promise 2; G §2; R | None. *Gap:* G excepts a block-level clone, a stolen credential, and a follower that wrongly holds a spent coin. | **broken** | Only in r23, where three coins were spent twice. None was in all, the restored backups of r10 included. | `f635670` |
| P3 | Every payment is all-or-nothing. No look-up or later payment ever sees part of one, or anything of one that is rejected. | B promise 3; G §3; R | None. | **broken** | Only in r23, where 546 look-ups or payments contradicted the confirmations. None did in all. | `f635670` |
| P4 | An audit at any moment finds that the unspent value is what was minted less what was redeemed. | B promise 3; G §3; R | *Gap:* G needs a majority in every group, and lets a change of leader end an audit with "try again". | **broken** | Only in r23, where audits said that they balanced, but with totals that were not those of the confirmed orders. In all, 7,506 audits were right. | `f635670` |
| P5 | Confirmations and rejections are final. Sending the same payment again, or asking about it, gets the same answer and reason at any site and any later time. | B promise 4; G §4; Pr Answers; R | "Try again" may come first. *Gap:* G allows "too old to say" if the operator sets a retention period. | **broken** | Only in r23, where 289 answers contradicted a final one. None did in all. | `f635670` |
| P6 | While a shard or coordinator lacks a majority, no new payment that touches it is confirmed or rejected. It waits, or is told "try again". | B promise 5; G §5; R | None. | **broken** | Only in r23, where the reverted site and two others decided payments. In all, none was decided without a majority, also with one role lost (r08) or beside a restored backup (r10, r15). | `f635670` |
| P7 | Within 30 s of a majority's return, every payment in doubt has taken effect or been undone, and its coins are free, even if its client has gone. A client that keeps sending has its final answer by then. | B promise 5; G §5 | None in B. *Gap:* G counts only replicas with their own data, adds the time to load and to catch up (P27), and needs enough processor time, round trips under 1 s, and two independent states that agree. R reports 39 s. | **broken** | Only while every new leader was killed for 24 s, and then two sites. Seven payments stayed open for up to 33 s (r28), and 637 for up to 37 s when starved (r04), although three replicas of each group were always running. Otherwise the longest was 22 s, and 20 s in the case of bug 62 (r25), but for bug 100 (r11). | `c392e10` |
| P8 | The core clears 100,000 payments a second sustained, and 170,000 at the peak, with 800 million coins in memory. | B ¶1; R | Five sites 40 to 80 ms apart, with loss. Up to 1,000 small machines. | not exercised | Six cores carry about 1,500 payments a second. |  |
| P9 | Each payment is settled in under two seconds. | B ¶1; R ¶3 | The rates of P8. *Gap:* G calls this "a target", also with two sites lost, and R reports 2.3 to 6.2 s under faults and more after bursts. With no fault, nothing excuses a miss. | **broken** | Missed under faults in most runs. With cores to themselves: 2.8 s under random faults (r27), 8.5 s with two thin sites (r25), and 30 s while every new leader was killed (r28). Starved runs also missed it with no fault (r05, r16). | `81adfa3`, `c392e10` |
| P10 | When any two sites vanish at once, every coin stays intact, the supply is unchanged, and payments go on at the other three. | B ¶1; G faults; R; O One or two sites | None. | kept | Two sites were killed under load in most runs, and payments went on. | every run |
| P11 | When a coordinator's leader dies with payments half committed (50,000 in B), its successor ends each as the old leader would have, and frees their inputs. | B What breaks; G §1; R How it works | None. | kept in the small | Leaders were killed in most runs, and 105 new ones in r28. None had 50,000 payments in doubt. | `c392e10` |

### The customer's rule

| | promise | where | conditions, and gaps | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. No answer is wrong, and once the faults end every question gets its answer. | the customer's rule; G faults, row 1 | Any number of nodes, in any order, for any time. | kept | No wrong answer came of kills, pauses, cuts or restarts, and every payment had its answer in the end. | every run |
| P13 | A node that comes back with an old or empty disk catches up before it votes or answers. So it gives no stale answer, makes no majority that lacks a confirmed payment, and does come back. | the customer's rule; G faults, rows 5 and 6; O A disk | None. *Gap:* G excepts a disk that goes back without a trace while two other sites are faulty, and a block-level clone. O excepts a directory that still has its `founding` file. Three copied or empty directories stop a group for good. | **broken** | A disk that was reverted without a trace voted at once (r23). Three copied directories do not come back until an operator puts the originals back (r11) or vouches for the copies (r12). No restored or empty disk voted early (r10, r15), and no old map answered (r11). | `f635670` |

### Faults (G)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P14 | The money is safe when any number of nodes crash, pause, lose power or are cut off, all five sites included. Payments go on while three sites reach one another, and any three sites that return with their disks are enough. | G faults; R; O The majority | "Safe": nothing confirmed is lost, no coin is spent twice, no final answer changes. | kept | Every node was killed, and three sites returned (r02, r08). No plan loses unsynced writes. | `1c74d99` |
| P15 | The money is safe, and payments go on, when messages are lost, late, repeated or reordered. With round trips of up to 4 s a group keeps a leader. | G faults; G §5 | They may be slow. Loss of one kind of message, or several partial faults at one site, has no bound on the wait. | kept in part | Late, thin, one-way and breaking links (r01, r09, r13). With round trips of 4 s, leaders were elected in 16 s and stayed, and one payment in five settled (r06). The relays neither repeat nor reorder. | `fc2bda0` |
| P16 | When a write or fsync fails, or a disk is full, that node stops and the money is safe. A node that has no file descriptor free does not stop, and says so. | G faults; O Deploying, Alerts | | kept | Replicas stopped when their writes failed, at two sites and at five (r08). With no descriptors they ran on until told to stop (r19). No fsync failed. | `1c74d99`, `ed3813f` |
| P17 | Wrong clocks at up to two sites, by any amount, harm nothing and stop nothing. "Expired" is never said before the clocks of three sites have passed the expiry. | G faults; G §4 | | kept | Two clocks were wrong by up to 30 years, and jumped. Nothing expired early, and payments went on (r03). | `148d039` |
| P18 | If the disks of up to two sites are wiped, restored from a copy, damaged or set back, the money is safe, payments go on, and the replicas rebuild themselves with no help. Wipes are also safe together with crashes, lost messages, failed writes and two wrong clocks. A copied directory does not vote until three others are up. | G faults, A disk that goes back; O A disk | The other three sites are up, for payments to go on and for damage. | kept | Two sites were wiped, restored or reverted in many ways, and rebuilt themselves (r02, r15, r26). Under jitter that took up to 26 s (r31), and 110 s before the last fix of bug 74 (r14). | `918e70e` |
| P19 | A replica mends a missing or unreadable checkpoint file, committed log entry or copy of its manifest, at any number of sites, and keeps its vote. It never removes what may be the last good copy, and it stops at an unknown format and leaves the data alone. | G Damage to a disk; O A file | One peer has a good copy. | kept in part | Six kinds of damage at two to five sites were mended within 14 s (r22). Three sites with one checkpoint among them went on (r15). Damaged committed entries and unknown formats were not tried. | `cd89a56` |
| P20 | A leader that is silent or far slower than its followers is replaced, usually in about a second and at worst in five. A coordinator's leader that cannot reach a shard hands over, and payments go on. | G faults | | kept | With a leader paused, blocked or losing large writes, no wait passed 5 s (r02, r09, r28, r30). | `c392e10` |
| P21 | Beside two sites that stay dead, partly cut off, one-way, dropping large packets, hung on a disk or restarting, the other three settle every payment, nearly always within 10 s. | G faults | G admits nine of 100,000 simulated runs, up to 25 s. | kept, nearly always | In starved runs some passed 10 s: 174 in r05, to 14 s, and one or two in each of r04, r06, r13, r15 and r19. | every run |
| P22 | If one replica's memory loses a coin or an outcome, no answer is wrong. The damage is found within eight minutes, the replica is outvoted and repairs itself, and an alarm is raised. A copy of a wrong state never outvotes the right one. | G A replica whose memory is wrong | ECC memory. Not covered: a leader's working state, two flipped bits in one outcome, a coin that appears. | kept | Twelve replicas had about 200 bits flipped in their coins, with up to two other sites down. They mended, and no answer was wrong (r21). | `cd89a56` |
| P23 | A burst beyond capacity loses nothing. Payments wait, oldest first, or are told "try again". | G faults | It may cost changes of leader. | kept in the small | A burst of seven times the load, 2,100 a second, lost nothing (r30). It may not have passed the capacity. | `c392e10` |
| P24 | A group that has lost three disks for good stays stopped, and never answers from what is left. A clone made by copying files is refused, and without a partition a group keeps one leader. | G faults, A cloned machine; O The majority | | not exercised | Three copies with nobody's word decided nothing (r12), but no clone was run, and no three disks were lost for good. |  |

### Answers (G, Pr)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P25 | No valid payment is rejected without cause. "Input absent" means that an input was spent or never made, and changes nothing. Of valid rivals that are admitted, one wins. An output can be spent as soon as its payment is confirmed. | G §2; Pr Answers | A spend that overtakes its coin's confirmation may be rejected. | **broken** | Only in r23, where 977 rejections had no cause. In all, each had one, also with change that was spent at once (r09). | `f635670` |
| P26 | A mint or redeem needs the issuer's threshold of signatures, and counts once however often it is replayed. An audit counts every one that was confirmed before the audit was asked for. | G §2, §3, stolen credential; Pr Balance | | **broken** | Only in r23, as P4. In all, every audit's totals matched the orders, and every replay was rejected. An order with one signature was refused (by hand). | `f635670` |
| P27 | A replica that the majority needs catches up in about 2 s + bytes ÷ speed, and 1.5 s more for each peer with a thin link that it tries first. | G §5 | The speed is the least of the link's, 8 MiB a round trip, and the rate of applying or of transfer. | kept in part | Two sites that returned after 30 s, on links of 1.5 MB a second, ended all doubt in 20 s (r25). The formula itself was not timed. | `81adfa3` |
| P28 | `Coins` is linearizable. It reflects every confirmation given before the call began, and a payment takes effect at one instant between its submission and its confirmation. A look-up of a locked coin waits, and says "try again" after about 3 s. | G §3; Pr Calling | Each coin is read at its own instant. | **broken** | Only in r23, as P3. In all, every look-up agreed with one instant for each payment. The 3 s were not timed. | `f635670` |
| P29 | `Outcomes` changes nothing, and never says "undecided" of a payment that any site had confirmed before the call began. Outcomes are kept for ever. "Too old to say" comes only under a retention period, and is never a rejection. | G §4; Pr Calling, Time | | **broken** | Only in r23, where "undecided" came after a confirmation 4,391 times. It never did in all. No outcomes were pruned. | `f635670` |
| P30 | A payment is admitted only while `now ≤ expiry ≤ now + window`. One that is too early gets `TOO_EARLY`, and one that is not admitted in time is `EXPIRED` for good. Once admitted it runs to its end, whatever its expiry. | Pr Time | `now` may trail by a second or two, and stands still without a majority. | kept | In each run with the examiner, payments just before and just after their window got the right answers. | every run |
| P31 | A payment that breaks a rule of encoding, balance, value, authority, signatures or size is called invalid and is never confirmed. No valid payment is called invalid. Nothing is recorded, so a copy with good signatures can still be confirmed, and copies with different signers have one outcome. | Pr Bytes, Answers, Limits, Test vectors; G §4 | A busy validator may say "try again" first. | kept in part | Invalid payments of five kinds were refused, and no valid one. The limits and the test vectors were not tried. | every run |
| P32 | While one group lacks a majority, payments that do not need it go on. | G §5 | Unless a rival is in doubt there, or the coordinator holds 67 million outcomes. | kept | Payments that avoid a lost shard settled in every run. | every run |
| P33 | No client can keep a payment in doubt by sending rivals for its coins, and no coin stays locked. A payment that was refused or undone settles when it is sent again, or else expires. | G §5, Checking | The bound is statistical. The worst known is 2.1 s. | kept | No coin stayed locked. Honest payments settled within 2 s amid 200 doomed rivals a second (r06, r26). | `81adfa3` |
| P34 | An audit finishes while payments go on, and a caller waits for at most two. The sites run one every ten minutes by default. One that does not balance makes the status critical and raises the alert. | G §3, stolen credential; O Watching | A majority in every group. | kept in part | No audit at a sound site took 30 s, or failed without a fault (rule 23). The schedule and the alert were not tried. | every run |
| P35 | Any validator takes any call, in gRPC, gRPC-Web, Connect or JSON. A reason's number divided by 100 is its answer's. A stream answers each payment exactly once, responds at least every 100 ms, and counts what it has `received`. A validator with no majority says `UNAVAILABLE` within 3 s. | Pr Calling, Answers, Streams | The limits that `Info` publishes. | kept in part | No stream answered twice, and every answer matched its reason. gRPC-Web, the 100 ms and the 3 s were not tried. | every run |
| P36 | Shards hold only 32-byte hashes, and learn neither owners nor amounts. | B ¶2; R How it works | The coin key is secret. | not exercised | It cannot be seen from outside. |  |

### Changing the cluster (G, C)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P37 | P1 to P7 hold while shards are added or drained and coordinators are added, under load and under any fault that Kestrel survives. A payment from before a change keeps its answer. An old copy of the map costs a retry, and never a wrong answer. A payment in a range that switches waits a few round trips. | G The promises hold…; C | A majority in each group that is touched. | kept | Shards were added and drained, and coordinators added, under faults, with no wrong answer (r05). | `fc2bda0` |
| P38 | A job ends without the command that began it, also after the loss of two sites or a power cut. Calling one off puts the coins back. `--dry-run` changes nothing. A drain, a removal or a revocation that would be unsafe is refused. | C Jobs and after | The map has a majority, and the new nodes have been started. | kept in part | Every job ended, through faults and a power cut, and a drain was called off (r05). `--dry-run` was not tried. | `fc2bda0` |
| P39 | Any two sites can be lost at every moment of a replica's move. The move ends even if the old host is dead, and a whole site can be moved. Validators can be added, moved and removed while payments go on. | C Move a replica, Replace a site, validators | With a dead host, three healthy replicas. The swap waits for four. | kept | Forty moves were struck around their swaps, and two sites then lost (r24). Validators and a dead site were moved under faults (r20). | `81adfa3` |
| P40 | Payments do not depend on the map. A lost map can be founded again while they go on. A revocation is never taken back. | C The map | Three sites answer. A change that reached none of them is lost. | kept | Payments went on without the map (r02). It went back and was founded again with two sites down, and a revocation held throughout (r19). | `ed3813f` |
| P41 | A node that the map has removed or replaced stops by itself with 0, and will not start again. A shard's replica that holds coins does not stop. Only one data directory can found each new replica. | C Starting new nodes | A revoked node does not stop by itself. | kept in part | Every removed node stopped with 0 (r05, r16). The other claims were not tried. | `572a062` |

### Strangers, providers and thieves (G, O, Pr)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P42 | Every port uses mutual TLS and serves only its roles. A stranger cannot stop a node or shut others out. Its connection is closed after 15 s, and at most 16 KiB is read from it. | G strangers; O Deploying; Pr Calling | Not against a flood that fills the network, or that comes from hundreds of addresses. | kept in part | Strangers were closed within 15 s at every kind of port (r26). Before the fix of bug 86 it was 30.4 s (r06). Forty handshakes a second at each validator delayed no payment past 2 s. The 16 KiB were not measured. | `81adfa3` |
| P43 | A revoked credential is refused at every port within about a second, on open connections too, and by the Go client. No node passes for a validator. A client takes a list of validators only from three sites, or two at its start. | G stolen credential; O Providers; C Revoke | The map has a majority. A client with no list trusts its cluster file. | kept | Revoked callers were refused at every port (r16), and by a validator with an old map (r11). A client did not start on two sites' word (r12). | `572a062` |
| P44 | A stolen provider's, auditor's or operator's credential cannot spend a coin, change an outcome, make a credential, take a group's majority or a shard that holds coins, or undo a revocation. Even a stolen node's cannot change the supply that an audit expects, nor stop a group for good with one forged number. | G stolen credential | A stolen node's credential can otherwise take or destroy money. | kept in part | A provider and an auditor could give the map no command, and an operator could revoke two of a shard's replicas but not a third (by hand). No node's credential was used. | `572a062` |
| P45 | A provider is held to its rate limit, fair share and ration of dust, at the published prices, and cannot stop another provider's payments. One caller holds at most about 1.5 GiB of a validator's memory. A full shard refuses new coins, and still takes merges. | G providers; Pr What you pay for; O Providers | A provider with no limit can slow a validator, and fill the shards. | kept in part | A hog was held to 256 streams, and raised a validator's memory by 469 MiB (r16). Rate limits, dust and full shards were not tried. | `572a062` |

### Operating (O, S)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P46 | Restarting one site at a time with SIGTERM keeps every payment under two seconds. Leaders hand over, and the nodes exit. | G Two seconds; O Restarts | Two sites are to spare before each. | kept | No payment passed 2 s in a rolling restart (r02). | `148d039` |
| P47 | No node ends by itself, except after a failed write, at an unknown format, or when the map removes it. When a fault is over, every replica becomes ready again with no help. | O Alerts, When something is lost | Three sites have their disks. | **broken** | Only in r23, where the two sites with the right log were still `recovering` after 100 s. No node panicked, or ended by itself unless its files were taken away or it was revoked. For three copied directories see P13. | `f635670` |
| P48 | A node refuses to start with a wrong file, key, genesis or data directory, or a secret that others can read, and says which. It refuses peers of another protocol version. | O Deploying, Keys, Restarts | | kept in part | Three wrong directories and seven second starts were refused (r11, r26). | `81adfa3` |
| P49 | `kestrel status` is `critical`, with `settling` false and exit code 1, when some payments cannot settle or the money may be wrong. It is not critical while all can settle, and `healthy` only if nothing needs attention. It works without a majority. | S; O Watching | It may take 2 s of refusals or 10 s of doubt. *Gap:* a broken path shows only once payments try it. | **broken** | One status was critical during a routine hand-over, while every payment settled (r25, bug 104). In r23 it was only `degraded`, although the money was wrong. All others agreed with the faults, also when idle with a blocked shard (r07, r12). | `81adfa3` |
| P50 | `sites_to_spare` is true: that many more sites, whichever they are, can be lost and payments go on. When it is 2, another disk can be wiped. Each node's state, and `/readyz`, mean what the reference says. | S; O Watching, A disk | The map does not count. | kept in part | Cut-off sites are not counted (r07, r12). Bug 100 broke it in r11, and did not show after its fix (r26). The case of [bug 103](bugs/103-walled-off-followers-look-spare.md), which is known to break it, was not tried. | `81adfa3` |

### The wallet (W)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P51 | `Pay` saves a payment before it sends it, so no crash loses a coin or pays twice. Its result is true: confirmed has settled, rejected never will, and any error but `ErrPending` has begun nothing. A pending payment can be finished or cancelled. Payments at the same time never share a coin. | W Paying | A call that had not returned counts as pending. | kept in the small | Twenty `pay` commands were killed at random, one was left pending and another raced its cancellation. The balances added up (by hand). | `572a062` |
| P52 | `PayRequest` pays a request at most once, and a refund is paid at most once. `Receive` succeeds only for an unspent coin of the wallet's own, at most once for each coin and request, and never for its own change. A wrong or late payment is kept, and listed as a refund. | W Paying, Being paid, books | The wallet is not a stale copy. | kept in the small | A request was paid once and received once, and a refund paid once, also after a restore and a salvage (by hand). | `572a062` |
| P53 | A lost or damaged store is restored whole from the mirror and the phrase, pending payments included. A lost mirror loses nothing. A plain restore gives every record or fails. | W Losing things | One of the two files is sound. | kept in the small | A store was restored whole, with a payment pending, and a lost mirror was replaced (by hand). | `572a062` |
| P54 | An old store catches up from its mirror. An old mirror, or one in use, is refused. A wallet that knows that it is stale sends nothing. A row that is altered, removed or put back gives `ErrDamaged`, and is never believed. | W A stale wallet, A damaged file | Not if both files are put back. Against a forger, only with a passphrase. | kept in the small | An old store caught up, an old mirror was refused, and each of 20 flipped bits was refused (by hand). | `572a062` |
| P55 | The store's keys are hidden by the passphrase, and the mirror is wholly encrypted. A command reaches a running store only with its passphrase. | W Starting, What others can learn | The keys of rows are not hidden. | kept in part | A wrong or former passphrase was refused, and the mirror showed no reference or address (by hand). No store was served. | `572a062` |

### The README

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P56 | `go run ./cmd/kestrel demo` starts five sites, mints, pays, has a double spend rejected and audits. Run again, it carries on with the same money. | R Try it | Go 1.26, on Linux or macOS. | kept in part | `kestrel demo --duration 1s` ran once. | `148d039` |
| P57 | `go test ./...` passes, and so do the commands under "Checking for yourself". Each test that the guarantees name exists. | R Try it; G Checking | Except the tests that are said to fail. | not exercised | That is left to CI. |  |
| P58 | Each figure under "Measured" is the worst that is known, at the commit named, and the open defects list all that is known to be wrong. | R Measured, Limits | | not exercised |  |  |

## Every run

Each is `go run ./independent --duration 2m` with these arguments, on six cores of a busy 32-core machine. *Load* is that machine's highest load average, and *late* the tester's
worst timer. Runs r02 to r23 each shared their cores with another, and the rest had theirs to themselves. The *rules* are those of the checker: 9 is the 30 s, 11 the ten seconds, 12 the two seconds, 15 the status,
and 22 a step's own claims. Rules 1 to 8, 20 and 21 are about wrong answers. Only a run with "all kept" exits with 0. The *longest doubt* counts only time with a majority, and *over 2 s* only payments that met no outage.
Rule 15 is "not exercised" when no status fell wholly within a six-second outage, since its test payments now make it slower.

| | commit | arguments | payments | load | late | rules | longest doubt, s | over 2 s | notes |
|---|---|---|---|---|---|---|---|---|---|
| r01 | `845d15c` | `--plan random --rate 1000 --seed 930001` | 224,526 | 69 | 186ms | 12 missed; 15 not exercised | 15.9 | 1,942 of 146,166, to 4.5 s | Alone on its cores, with the checker as it was before bug 91. |
| r02 | `148d039` | `--plan rehearsed --rate 300 --examine --seed 930002` | 118,642 | 172 | 195ms | 12 missed | 18.9 | 200 of 67,081, to 2.8 s |  |
| r03 | `148d039` | `--plan clocks --rate 300 --examine --seed 930003` | 70,937 | 172 | 273ms | 12 missed; 15 not exercised | 13.9 | 100 of 36,122, to 3.2 s |  |
| r04 | `fc2bda0` | `--plan leaders --rate 300 --seed 930004` | 113,552 | 173 | 248ms | 9 11 broken; 12 missed | 36.9 | 9,186 of 62,281, to 36.9 s | Each new leader was killed for 24 s, and then two sites. Rule 9 counts that time now, since each group always had three replicas running. |
| r05 | `fc2bda0` | `--plan changes --rate 300 --examine --seed 930005` | 205,199 | 175 | 468ms | 11 12 broken | 21.6 | 2,105 of 111,468, to 9.2 s | The most starved run. The slowest with three sound sites came just after a power cut, and ten spells passed 2 s with no fault but a job. |
| r06 | `fc2bda0` | `--plan distant,strangers --rate 200 --seed 930006` | 54,445 | 175 | 441ms | 11 22 broken | 14.6 | 0 of 16,556 | A silent stranger was held for 30.4 s (bug 86). With round trips of 4 s about one payment in five settled. Two faults of the check [were mended](changed-tests.md) after it. |
| r07 | `1c74d99` | `--plan spare,unseen --rate 200 --seed 930007` | 32,445 | 131 | 201ms | all kept | 17.0 | 0 of 14,170 | Bug 51 did not show. |
| r08 | `1c74d99` | `--plan restarts --rate 200 --seed 930008` | 65,065 | 107 | 438ms | 12 missed | 12.2 | 446 of 15,939, to 4.6 s |  |
| r09 | `fa397fe` | `--plan paths --rate 200 --chains --seed 930009` | 78,085 | 125 | 236ms | 5 broken; 12 missed | 14.1 | 320 of 41,189, to 3.4 s | Rule 5 was [the checker's own fault](changed-tests.md). The mended checker finds it kept in the same record. |
| r10 | `9136283` | `--plan overwritten,resynced,mixed --rate 150 --seed 930010` | 48,779 | 125 | 163ms | 12 missed | 12.6 | 178 of 12,649, to 3.4 s | Bug 44 did not show. |
| r11 | `0126945` | `--plan old-map,slips,copied --rate 150 --seed 930011` | 72,605 | 121 | 166ms | 9 11 22 broken; 12 missed | 50.7 | 4,648 of 33,310, to 45.1 s | Found [bug 100](bugs/100-backup-copied-over-running-replica.md). Three copied directories stopped payments until the originals were put back. Bug 83 did not show. |
| r12 | `0126945` | `--plan tools --rate 150 --seed 930012` | 26,290 | 118 | 207ms | 14 not exercised | 12.4 | 0 of 11,981 | Its moves had no faults in the middle. |
| r13 | `b5a519e` | `--plan links,late --rate 600 --seed 930013` | 114,838 | 96 | 370ms | 11 broken; 12 missed | 21.0 | 1,918 of 66,620, to 12.6 s | The 12.6 s were of a payment that the tester sent to the two thin sites eight times. In `late`, doubt ended in 21 s. |
| r14 | `c248c3a` | `--plan jitter --rate 300 --seed 930014` | 102,020 | 127 | 96ms | 12 missed; 15 not exercised | 12.8 | 1 of 55,016, to 2.0 s | A wiped site voted again after 9, 52 and 110 s, with 0, 20 and 40 ms of jitter (bug 74). |
| r15 | `1bbeb5d` | `--plan disks --rate 150 --seed 930015` | 141,969 | 168 | 365ms | 11 broken; 12 missed | 13.0 | 53 of 71,231, to 2.5 s | One rival waited 10.5 s, while all five sites kept restarting. |
| r16 | `572a062` | `--plan trust,callers --rate 150 --seed 930016` | 67,635 | 168 | 140ms | 12 broken | 12.8 | 50 of 36,168, to 3.2 s | The 50 payments came five seconds after a power cut. |
| r17 | `a856182` | `--plan damage --rate 300 --log-kept-bytes 100000 --seed 930017` | | | | spoiled | | | No node started, because so small a `log_kept_bytes` is now refused. |
| r18 | `16d40ca` | `--plan moves --rate 150 --log-kept-bytes 100000 --seed 930018` | | | | spoiled | | | The same. It was stopped by hand. |
| r19 | `ed3813f` | `--plan quiet,map,descriptors --rate 150 --seed 930019` | 45,642 | 147 | 176ms | 10 11 broken; 12 missed | 14.6 | 109 of 15,006, to 5.8 s | Five replicas with no free descriptor exited with 1 on SIGTERM, and then started normally. No promise gives that exit code, and the documents warn of it. |
| r20 | `72a75b0` | `--plan moves --rate 150 --log-kept-bytes 1048576 --seed 930020` | 41,260 | 147 | 121ms | 12 missed | 12.2 | 32 of 22,936, to 3.2 s |  |
| r21 | `cd89a56` | `--plan memory --rate 150 --examine --seed 930021` | 36,064 | 185 | 235ms | 12 missed | 12.6 | 284 of 17,550, to 5.6 s |  |
| r22 | `cd89a56` | `--plan damage --rate 300 --log-kept-bytes 1048576 --seed 930022` | 84,151 | 185 | 818ms | 12 missed; 13 not exercised | 15.3 | 1,363 of 35,322, to 9.4 s | The logs were too short for the last kind of damage. |
| r23 | `f635670` | `--plan reverted --rate 150 --seed 930023` | 32,489 | 119 | 73ms | 1 2 3 5 6 7 8 9 10 11 12 15 20 broken | 9.9 |  | Coins were spent twice, as [five sites cannot prevent](five-sites.md). It was stopped by hand, so it has no final reads, and rules 1, 9 and 12 say nothing. |
| r24 | `81adfa3` | `--plan swaps --rate 300 --seed 930024` | 103,091 | 103 | 115ms | 15 not exercised | 12.0 | 0 of 42,306 | Forty moves were struck around their swaps. |
| r25 | `81adfa3` | `--plan links,late --rate 600 --seed 930025` | 109,931 | 86 | 83ms | 15 broken; 12 missed | 20.1 | 1,125 of 63,293, to 8.5 s | Found [bug 104](bugs/104-hand-over-looks-critical.md). In `late`, doubt ended in 20 s. |
| r26 | `81adfa3` | `--plan slips,overwritten,strangers --rate 150 --seed 930011` | 53,028 | 103 | 58ms | all kept | 11.8 | 0 of 22,977 | The seed of r11. Bugs 44, 86 and 100 did not show. |
| r27 | `81adfa3` | `--plan random --rate 1000 --examine --seed 930027` | 213,877 | 95 | 92ms | 12 missed | 13.5 | 36 of 137,681, to 2.8 s |  |
| r28 | `c392e10` | `--plan leaders --rate 300 --seed 930028` | 102,936 | 127 | 119ms | 9 broken; 12 missed; 15 not exercised | 32.9 | 6,625 of 55,964, to 29.6 s | As r04, with idle cores: 105 new leaders were killed in 24 s, and then two sites. |
| r29 | `c392e10` | `--plan lasting --rate 300 --spread --seed 930029` | 96,413 | 127 | 157ms | 12 missed | 16.6 | 30 of 57,589, to 6.7 s |  |
| r30 | `c392e10` | `--plan recovery --rate 300 --seed 930030` | 69,544 | 127 | 35ms | all kept | 11.8 | 0 of 32,940 |  |
| r31 | `918e70e` | `--plan jitter --rate 300 --seed 930031` | 47,857 | 127 | 76ms | 15 not exercised | 11.9 | 0 of 23,232 | A wiped site voted again after 5, 12 and 26 s (bug 74). |

The script of the wallet's, the issuer's and the credentials' commands ran twice. At `148d039` two of its 41 checks failed: a wallet that was restored from its phrase
paid a request again (bug 47), and the script forgot to finish an earlier payment. At `572a062` all 41 held.
