# The promises, and how each last fared

2027-01-10. Current.

This page holds the promises made since `f4573d5`, and the frozen list of the earlier ones. That list's text is unchanged, and the last three columns of each table are added. The check was made from outside,
by someone who wrote none of the product's code, and took the promises and the plans from the documents. It ran [`independent/`](../independent/README.md), with every node as its own process on one machine.

## The check of `d130febf`

**This is the latest check of the core, the upgrades and the banks, and is of the final code.** It has the ids of the check of `1bac1a95`, and [its own page](checking-the-final-code.md#the-second-pass) has the 26 runs.
Two of them judged 44 million payments to the end, at up to 170,000 a second, on relays. **No run lost a confirmed payment, spent a coin twice or changed a final answer.**

| promises | verdict | note |
|---|---|---|
| B1 to B7, S1 to S10, S12, F1, F2, F9, W7, A1, A2, C1, C7, U1, U2, RS1, RS9, RT4 | kept | |
| B8, W8, U3, U4, SV1, SV6, RT1 | kept in part | An overload on links that were too small left 179 payments unanswered. |
| B9, W3 | **broken** once | That run, at the peak, met a bug of the check and was ended by hand. The others took up to 28.4 s (bug 7150). |
| W1, W2 | **broken** | Up to 27 s at the peak (bug 7502), and 19.6 s after a power cut (bug 7500). Two seconds were missed in four more runs. |
| W4 | **broken** beside other faults | Bug 7500. Power cuts alone cost up to 5.9 s. |
| all others | not tried, or not judged by their ids | No run had 800 million coins, or datagrams at the peak. |

## The check of `e835be8f`

It came before the last fixes. It has the ids of the check of `1bac1a95`, and [its own page](checking-the-final-code.md) has the runs.
They had real packets and questions on streams, at a few thousand payments a second or less, on shared cores. **No run lost a confirmed payment, spent a coin twice or changed a final answer.**

| promises | verdict | note |
|---|---|---|
| B1 to B7, S1 to S8, S10, S12, F1, F2, F9, C1, U1, U2, RS1, RS9, RT4 | kept | |
| W8, F5, U3, U4, SV1, SV6 | kept in part | |
| B9, W3 | **broken** | Bug 7150, and four runs that collapsed on too few cores. |
| W1, W2, W4 | **broken** on shared cores | Up to 22.8 s. The robbed faults cost under a second on free ones. |
| C7, W7, A2 | **missed** on shared cores | One drain outlasted four minutes, and a status was critical with no fault. |
| all others | not tried | B8 and B10 are among them. |

## The check of `4736fa4f`

**This is the latest check of all three parts.** It came before the fixes numbered from 2340 on, and has the ids of the check of `1bac1a95`. Three outside tests made nine finds: five in the wallet and its service, four in the operator's tools, and none in the core.
One paid a key twice, from a machine that was put back after its marks had failed to cross a slow link. One destroyed an authority's key.

The core's record has about 50 random plans of changes beside kills, pauses, cuts, wipes and power cuts, at 8 to 40 stories a second, at level 2 and with mixed releases.
**No checked run lost a confirmed payment, spent a coin twice or changed a final answer.** Four runs were spoilt by the rig and not checked, among them the one of revocations. The machine's load passed 300, so few bounds of time were judged.

The core's check was repeated on the final product code, b9f61d86, in eight runs with about 43,000 confirmed payments. None broke a rule of safety, and seven held wholly.
In the eighth a new replica of the map exited, since the rig was overwriting its cluster file. With the rig mended, that run **missed A2**: the status said "No majority" as two sites vanished amid a move, while payments settled within two seconds. It was not traced.

| promises | verdict | note |
|---|---|---|
| B1 to B7, B9, S1 to S9, S12, F1, F2, F4, F8, F13, W2 to W5, W7, C1, C2, A1, PR11 | kept | Real pruning gave 28,708 answers of "too old", and none early. |
| B8, C3 to C6, C7, C9, F7, F10 to F12, F14 | kept in part | No clone, and no fork of the map. |
| W1 | kept on free cores | Two payments took 2.0 and 2.6 s with three clusters on six cores. That was not traced. |
| A2 | **missed once** | On those cores the status was critical once while payments settled. That was not traced, or repeated. |
| WL1, WL4, WL6 to WL9, SV1, SV3, SV6, RT1 to RT3, RT5, I2 | kept | Separate books agreed for 1,851 keys through 19 faults. SV8 and SV9 were tried in part. |
| WL2, F9 for sales | **broken** | Bug 2463. |
| SV2, WL3 | **broken** | Bugs 2460, 2462 and 2520. |
| RS1, U2 | kept | Seven restores with claims. BK2 to BK4, RS2, RS5, RS9, U7, CT1, CT4 and SE5 were tried in part. |
| BK1, BK5, RS4, RS8, CT3, CT5 | **broken** | Bugs 2490, 2491, 2500 and 2501. |
| all others | not tried | |

## The check of `18159168`

It came before the fixes numbered from 1800 to 1803 and from 2000 on, and has the ids of the check of `1bac1a95`. Three outside tests made 15 finds: eight in the wallet and issuer, four in the core and its client, and three in the operator's tools.
Two of them paid a key twice, from a running old copy of a wallet. One stopped all payments while every archive was away.

The core's record has about 205,000 confirmed payments from 22 runs, at levels 1 and 2, mostly at 10 to 50 stories a second. Its faults included clocks that were stepped under running nodes, full disks, failed and slow system calls, rot and flipped bits, but no power cut.
**No checked run lost a confirmed payment, spent a coin twice or changed a final answer.** The checker caught planted faults. Three more runs were stopped early, and not checked.
The core's check was repeated in six runs after the fixes up to 2083. Five held. The sixth broke no rule of safety, but had waits of up to 74 s and falsely healthy statuses while other tests crowded its cores. It held after fix 2200, on nearly free cores.

About 25 restores lost no claimed confirmation, and separate books agreed with two services over about 3,100 keys.

| verdict | promises |
|---|---|
| **broken** | F13, W2 (bug 2080), PR11 (2081), W7 (2082), SE10, W8 (2083), WL3 (1801, 2102), WL2, SV1, SV2 (2103, 2160), U2 (2140), BK1, BK2, BK5 (2180, 2181) |
| in doubt | W1 took 2.24 s once, on shared cores, and otherwise about a second. |
| kept | B1 to B7, B9, S1 to S8, S12, W3 to W5, F1 to F4, F7, F8, C1, C3, C7, A4, PR1, PR5, PR6, PR8, PR9, BK3, RS1, RS5, RS6, RS8, RS9, CT3, CT5, WL1, WL4 to WL6, WL8, WL9, WL11, WL14, SV3, SV6, SV8, SV10, RT1, RT3, RT5, RT6, RT8, I2, I7 |
| kept in part | B8, S9 to S11, F6, F9 to F12, C2, C5, C6, C9, A3, A5 to A8, PR2, PR10, PR12, BK4, BK6, RS2 to RS4, RS7, U1, U3 to U7, CT2, CT4, CT6, SE5, WL7, WL10, WL15, SV5, SV7, SV9, RT2, I8, N3 |
| not tried | All others. |

## The check of `9b5b5c7c`

It came before the fixes from number 1600 on, and has the ids of the check of `1bac1a95`. Three outside tests made 15 finds: eleven in the clients, two in the operator's tools, and two false messages of the status.

The core's record has about 57,000 confirmed payments from 12 runs, at 10 to 50 a second, some through the default Go client. Its faults included upgrades, wipes, old copies, 44 random plans of partial faults, and power cuts that dropped unsynced writes on one shared ext4 image.
**No run lost a confirmed payment, spent a coin twice or changed a final answer.** The checker's planted faults were not run again. About 15 restores with claims lost no confirmation, and separate books agreed with two services over 2,171 keys.

| verdict | promises |
|---|---|
| **broken** | A2, BK2, BK5, RS2, U3, U6, WL2, WL3, WL4, SV1, SV3, RT3, I2, I5. Those of wallets needed an old copy, two releases or a low limit, but for I5. |
| in doubt | W1 took 1.01 s on free cores, and 2.85 s on shared ones. PR11: `Dial` gives up early. |
| kept | B1 to B5, B7, B9, S1 to S3, S5 to S7, S12, W2 to W4, W7, F1, F2, F4, F9, F14, C1, C3, C7, A1, U2, U4, PR1, BK1, BK3, BK4, RS1, RS5, RS9, CT1, CT3, WL1, WL6 to WL9, WL12, SV2, SV6, RT1, RT5, N4 |
| kept in part | S4, S8, F13, C2, C4, C5, C9, SE5, U7, RS3, RS7, CT4 to CT6, PR2 to PR5, PR7, PR12, WL10, WL13, SV4, SV8, SV10, RT2, RT4, RT7, I1, I3, I4, I6 |
| not tried | All others. |

## The check of `b908cb09`

It came before the fixes from number 1300 on, and has the ids of the check of `1bac1a95`. Three outside tests made 27 finds.
That of the clients made 14, among them lists and sales that were paid twice (bugs 1426 to 1434, and 1388). That of the operator's tools made nine, which broke RT1, RT2, S8, A1, A2, A4, SE5, C3 and C7 (bugs 1302, 887, 1469 to 1471, and 1475).
The rest of this section is that of the core.

Over 20 recorded runs of 25 to 50 real processes, with about 60,000 confirmed payments, mostly at 5 to 20 a second and once at 400.
The checker caught planted faults. **No run lost a confirmed payment, spent a coin twice or changed a final answer.**
The data was in memory, so no fault lost unsynced writes. No clock was wrong. The load average was up to 220, so short waits were not judged.

The *storm* is random kills, wipes, reverts, overlays, damaged files, failed writes, lack of descriptors, reboots, pauses and thin, slow or lossy links at two sites, with logs of 1 MiB.
The *long run* had a whole shard away for 19 minutes, until one coordinator held 67 million outcomes (nearly all rejections) and sealed around the payments in doubt, as bug 1085's fix does.
Its three replicas were all killed before and after the sealing, two returned from far behind, and two were wiped. One in 10,000 of that flood was recorded, and all other payments.

| promise | verdict | evidence |
|---|---|---|
| B1, B2, B3, B5, B7, S2, S3, S5, S7, PR1 | kept | Each coin's spenders were counted, all answers compared, and look-ups checked for linearizability. The audit is not the evidence. |
| B4, S6 | kept | Every audit that finished fits a prefix of the recorded orders, and each run's last fits its coins. |
| B6, S10 | kept | The long run: payments that avoid the shard took up to 1.2 s, also during the sealing, but 12.7 s as all replicas loaded 27 million outcomes. |
| B8 | kept, at a small size | Leaders were killed under load. Never 50,000 confirmable payments in doubt. |
| **B9, W2, W3** | **broken** | Bugs 1301 and 1347. Otherwise kept: after the long run all doubt had ended at the first look, 13 s on. |
| S1, F1 | kept | The storm, once beside kills, pauses and cuts at the other three sites. No power cut. |
| S4, PR7 | kept in part | Forged copies, clauses out of bounds, both formats and P-256. |
| S8 | kept | Nothing expired early, or was confirmed though first sent 3 s late. |
| S9 | kept | A retention of 40 s with the storm and a new coordinator: 3,042 "too old", none early. |
| S12 | kept | Rivals and rings. No coin stayed locked. |
| W4 | kept | Three replicas restarted with two away: 2.2 s. All coordinators rebooted with anchors in `data`. |
| W5 | kept | Silent leaders only. |
| W6 | not judged | Once a majority took over 40 s at 200 KB a second, but the checkpoint's size was not recorded. See bug 1500. |
| **W7** | **broken** | Bug 1501. With a majority everywhere, audits finished. |
| W8 | kept in part | Payments waited only for their own shards. No fairness between providers. |
| **F2** | **broken, in time only** | Bug 1500. No payment was lost in any storm, and all replicas were mended once their links were free. |
| F3, F4 | kept | Three directories put back with `cp -a` stopped their shard, and `vouch --site` did not prove one. Not rsync or tar. |
| F5 | money kept; progress in doubt | Two partitions with a clone of the leader. In one, payments stopped for the 13 s of the cut. It was seen once, and not traced. |
| F7 | kept in part | A bit of a coin was flipped at two shard replicas. Both noticed and were mended, with no wrong answer. No outcome or vote. |
| F9 | kept in part | 20% loss, and round trips of 3.8 s, at two sites. With two sites dead and a third 1 s away, payments took up to 15.6 s. |
| F10 | kept in part | Failed writes (a limit on file size) and no free descriptors. No failed fsync, full disk or stalled reader. |
| F11 | kept | Flipped, cut and removed files, also at four sites at once, and flipped logs and manifests. No unknown format. |
| F12 | kept in part | A removed manifest was back in 3 s. A removed log stopped its node, which then waited and rebuilt itself. No mount. |
| F13 | kept in part | With all archives away, old outcomes got no final answer, payments went on, and the status said so. With a volume spoilt at four sites, answers were right and back in 6 s. The status was healthy while two copies were still bad, a known issue. No hung or new archive. |
| F14 | kept in part | Checkers were lost only with their sites. |
| C1, C7 | kept | Shards added and drained, and coordinators added, under the storm, absent groups and spread leaders. No call-off was carried out. |
| **C2, C5** | **broken** | Bugs 1301 and 1347, which need a dead old host and a map without a majority. Kept if the old host is alive. No `refound-map`. |
| C3 | kept | Removed nodes exited with 0. Two replicas that missed a drain logged the error and ran on. |
| C4, C6, A3, A4 | kept in part | A shorter retention was a job that waited. A call-off and a move were refused beside unsound replicas. Scheduled audits ran. `--may-reboot` was right three times. |
| A2, A5 | level right where seen | In bug 1301 the level is rightly critical, but "No majority in coordinator-0" is false. |
| PR2, RT4 | kept in part | Each `Send` ended in an answer that fits the record. Only confirmed payments had attestations. |
| B10, B11, S11, W1, W9, F6, F8, C8, C9, A1, A6, A7, A8, and all others | not tried | |

The checker also complained of some things that its author judged to be no new bugs: the flood's made-up coin, proofs after a move (a known issue),
a status that one plan asked for too soon, the last reads of two runs whose groups had to wait as F3 says, and a drain that was half done as its run ended.

## The check of `fce72bde`

It came before the fixes from number 1000 on, and has the ids of the next. Three outside tests, of the core, the clients and the operator's tools, made 13 finds.

The first recorded 5,288 confirmed payments, 151,348 look-ups and 100 audits in three runs with spread leaders, under pauses, reboots, moves and a retention. Its data was in memory.
The second kept its own books of 1,670 keyed calls, 232 lists and 198 orders, through 25 power cuts, 19 full disks and 16 outages. The third made upgrades, rollbacks and restores, most of them once.
**No run lost a confirmed payment, spent a coin twice or changed a final answer of the cluster.** The machine was busy, so waits were hardly judged.

| verdict | ids |
|---|---|
| broken: after a pause, a capture was confirmed 24 s past its deadline | RT1, and S8 by true time |
| broken: two lists paid the same lines, a list that was given up was paid, and a settled order's repeat was refused | SV1 to SV4, RT2, WL1, I2 |
| broken: commands failed or misreported, and late archives were not taken up | BK1, BK3, CT2, C5, W4, RS7, RS9, and S9 after such a restore |
| kept, in the record | B1 to B7, B9, S2, S3, S5 to S7, S9, S12, W2, W3, W7, F1, F3, C1, C2, C7, PR1, PR2, PR7 |
| kept, as far as tried | PR4, PR5, WL2, WL4, WL6, WL7, WL14, SV6, RT3, RT6, RT8, RS1, RS3, RS5, RS8, BK2, BK4, CT1, CT3 to CT5 |
| kept in the part tried | S1, S4, A3, A4, PR10, PR12, WL3, WL8, SV5, SV7, SV9, SV10, RT4, I5, I6, I8, N3, U2, U7 |
| not tried | all others |

## The check of `1bac1a95`

It is of the release, and came before the fixes from number 800 on. Its ids are those of the 162 promises that were listed at that commit, and K and X name that list's bugs. The older checks below use other ids.

One outside test recorded 83,904 confirmed payments in 24 runs, under kills, pauses, cuts, changes and spread leaders, and judged the record with a checker of its own, which caught a planted double spend.
**No run lost a confirmed payment, spent a coin twice or changed a final answer.** It had 25 to 50 real processes on four cores, mostly at 5 to 45 payments a second, with their data in memory.

| ids | verdict | evidence |
|---|---|---|
| B1, B2, B3, B5, B7, S2, S3, S5, S7, PR1 | kept | The record: each coin's spenders are counted, all answers compared, and look-ups checked for linearizability. The audit is not the evidence. |
| B4, S6 | kept | 326 audits fit a prefix of the recorded mints and redeems, and each run's last fits its coins. `RunAudit` only, not the command. |
| B6, S10 | kept | With one of two coordinators or shards lacking a majority, about half or a fifth of one-coin payments settled. The rest got "try again". |
| B8 | kept | A leader killed in a burst of 50,000. Only 5,550 were then in doubt. All ended within 4.3 s. |
| B9, W3 | broken | Known. K84: over 55 s after a site's loss at round trips of 3.95 s, and 32.5 s at 2 s. K85: 36 s. Otherwise under 7 s on enough cores. |
| S1, F1 | kept | Kills, pauses, cuts and reboots, of up to five sites. No fault lost unsynced writes. |
| S4, PR6 | kept | 18 kinds of bad payment at five sites, forged copies, and clauses out of bounds. Not a look-up under a missing key version. |
| S8 | kept | By the agreed time, as docs/protocol.md defines `now`. By true time, 20 payments were admitted 8 s late in one run. |
| S9 | kept | With a trial's retention of 14 s: 17,493 "too old", none early, and no answer changed. |
| S12 | kept | Rivals and rings in every full load. No coin was locked at any run's end. |
| W1 | broken | Weak evidence: 2.17 and 2.24 s with spread leaders around the loss of two sites, and 3.8 s in a harsher plan. The cores were scarce (K79, K81). |
| W2, A1 | broken | A slow clock counted as spare. With right clocks and enough cores, W2's worst was 5.5 s. |
| W4 | kept | All five rebooted with anchors in `data`, and three returned: 3.4 s. All killed: 3.7 s. |
| W5 | kept | Silent leaders only. |
| W7 | broken | [Bug 914](bugs/914-audit-behind-a-stuck-move.md). |
| F2 | kept | Two sites wiped, or put back from `cp -a`, during a move, an addition and a drain. No damage was tried. |
| F3 | kept | Two away and two rebooted: payments waited, and `vouch --site` ended it. No barred replica. |
| F6 | kept | Three wiped replicas of a shard: it stayed stopped for the 20 s watched. Not the second unpacking. |
| F8 | kept | One slow clock alone (the runs of A1). Two wrong clocks only on a build with a settable clock. Not three. |
| F9 | broken | A wider K84: a step to round trips of 3.9 s alone cost both groups their leaders for over 30 s, and payments took 54 s. The money was safe, as with 5% loss. |
| F14 | kept | Checkers killed, paused and cut off. No name server. |
| C1 | kept | The five guarantees, under added, drained and called-off shards and added coordinators, with faults and spread leaders. But see bug 851, X22 and X23. |
| C2 | kept | Two sites killed, vanished or wiped, or all killed, at the swap of a move to another host. Not a whole site's move. |
| C5 | kept | Only that payments go on, and nodes restart, with no map replica. Not `refound-map`. |
| C6 | kept | Only drains and moves beside an unsound replica. |
| C7 | kept | Every job ended after its faults, and call-offs worked. One poll of the map failed on starved cores. Not `--dry-run` or the limits. |
| C9 | kept | Checkers added and removed. No new validator was started. |
| A2 | broken | Known, X35: critical while 187 payments took up to 1.03 s. |
| PR2 | kept | Each `Send` ended in a final answer that fits the record. No deadline or `Close`. |
| PR7 | kept | Both formats, P-256 keys and clauses, in the record. |
| PR9, RT7 | broken | Bugs 851 and 852. |
| RT1 | kept | The core's part: of a capture and a reclaim, never both. No wallet. |
| RT4 | kept | The core's part: only confirmed payments had attestations. |
| B10, B11, S11, W6, W8, W9 | not tried | Need other machines or other kinds of test. |
| F4, F5, F7, F10, F11, F12, F13, C3, C4, C8, A3, A4, A5, A6, A7, A8 | not tried | Some were met in passing, and not judged. |
| PR3, PR4, PR5, PR8, PR10, PR11, PR12, RT2, RT3, RT5, RT6, RT8 | not tried | The record does not judge them. |
| WL1, WL2, WL3, WL4, WL5, WL6, WL7, WL8, WL9, WL10, WL11, WL12, WL13, WL14, WL15 | not tried | Outside this record. |
| SV1, SV2, SV3, SV4, SV5, SV6, SV7, SV8, SV9, SV10 | not tried | Outside this record. |
| I1, I2, I3, I4, I5, I6, I7, I8 | not tried | Outside this record. |
| BK1, BK2, BK3, BK4, BK5, BK6 | not tried | Outside this record. |
| RS1, RS2, RS3, RS4, RS5, RS6, RS7, RS8, RS9 | not tried | Outside this record. |
| U1, U2, U3, U4, U5, U6, U7 | not tried | Outside this record. |
| CT1, CT2, CT3, CT4, CT5, CT6 | not tried | Outside this record. |
| SE1, SE2, SE3, SE4, SE5, SE6, SE7, SE8, SE9, SE10 | not tried | Outside this record. |
| N1, N2, N3, N4, N5, N6, N7, N8 | not tried | Outside this record. |

Three other outside tests judged promises by single trials. Where they differ from that table, "broken" stands.

| test of | broken | kept, as far as tried |
|---|---|---|
| disks, anchors and clocks | S1, S3, S9, B5, B9, C1, C4, F1, F3, F8, F11, F13, A1, A2, A6, A7, W4 | B1 to B4, F2, F10, F12, C2, C7 |
| clients and connectors | PR4, RS6, RS7, WL2, WL3, WL4, WL9, WL11, SV2 to SV5, SV7, SV8, SV10, RT3, RT5 | WL1, WL6, SV1, SV6, N4, PR12 |
| the operator's tools | BK1, BK2, BK5, RS2, RS9, A1, A2, A6, A7, N1, N2 | RS1, RS3, RS5, RS8, BK3, BK6, A8, CT1, CT3, I3, I6, U1, U7 |

[The open leads](open-leads.md) lists what they suspected, and had no time for.

## The check of `f496aaf8`

At the first attempt five runs finished, six were *cut* by a limit on time before their final reads, and one was not begun. Those seven then ran to their ends, with the same seeds.
One run recorded and judged 20,416,059 payments, at up to 170,000 a second. **No record shows a coin spent twice, a wrong final answer, or a loss beyond what a restore from the backup alone may have.**
The two seconds were broken. The checker also fails the restores' runs on rules 9 and 25, which we take for [its own fault](bugs/699-false-alarms-around-a-restore.md).

| verdict | promises | evidence |
|---|---|---|
| kept | P1 to P7, P10, P12 to P14, P21, P25, P26, P28 to P32, P49, P59, P61 | r203 to r206 and r214 to r219, through kills, pauses, cuts, wipes, a revert and clones. No run loses unsynced writes. |
| kept | P75, P78, P87, P89, P93, P95, P99, P100, P104 to P106, P108, P109 | r207, and r214 to r220. |
| **broken** | P9 | At the peak, 88,574 of 18,550,529 payments took over two seconds (r203): see below. Under overlapping faults, others took up to 6.6 s (r204 to r213). |
| kept in part | P8 | The rates, on one machine, with about a million coins and no lost packets (r203). |
| kept in part | P68, P69, P79, P81, P83 to P85, P88, P94, P96 to P98, P101 to P103, P107 | r207, and r214 to r220. No node or log lied. Damaged stores, S3, `--without` and an authority that has expired were not tried. |
| kept in part | P11, P15, P18 to P20, P23, P24, P27, P33 to P35, P37 to P39, P41, P47, P48, P50 to P53, P60, P63, P65, P74, P76, P86, P90 to P92 | Only what those plans touch. |
| not tried | P16, P17, P22, P36, P40, P42 to P46, P54 to P58, P62, P64, P66, P67, P70 to P73, P77, P80, P82 | |

These were the longest waits of r203. No payment that was sent to every site took over two seconds in these spells, so much of each wait may be the check's own client, which is simpler than the Go client.

| fault | rate | longest wait, s | over 2 s |
|---|---|---|---|
| none, but a shard had regained its majority five seconds before | 100,000 | 5.3 | 26,442 |
| two sites are killed, and return | 170,000 | 6.6 | 4,617 |
| the leaders are paused | 170,000 | 1.4 | 0 |
| two sites are cut off | 170,000 | 4.7 | 4 |
| two sites are wiped, and rebuild themselves in 17 s | 170,000 | 2.0 | 18 |
| two other sites are then killed, and return | 170,000 | 4.7 | 57,493 |

Each run is `go run ./independent --duration 2m` with these arguments. [An earlier table](#every-run) explains the columns. `OLD` is `bccdaaf2`, and `NEXT` is this commit with the edits of the next level.
The peak had 32 cores, though another small cluster was using one. The other ten ran side by side, on three or four cores each, while its record was judged. The load average passed 300, so their waits say little.

| | commit | arguments | payments | late | rules | longest doubt, s | three sound, s | over 2 s | notes |
|---|---|---|---|---|---|---|---|---|---|
| r203 | `f496aaf8` | `--plan payday --rate 100000 --sized-for 170000 --examine --seed 954895572` | 20,416,059 | 263ms | 12 broken | 13.0 | 9.4 | 88,574 of 18,550,529 | 170,000 a second for about 90 s. In its outages 631,920 payments were skipped for want of a free coin. |
| r204 | `f496aaf8` | `--plan storm --rate 150 --examine --chains --seed 479454407` | 28,965 | 489ms | 12 missed | 16.1 | 3.6 | 76 of 12,366 |  |
| r205 | `f496aaf8` | `--plan reverted,cloned --rate 100 --seed 289228491` | 17,982 | 297ms | 12 missed | 11.7 | 3.8 | 79 of 6,253 | The clones ran. |
| r206 | `f496aaf8` | `--plan move --small --rate 100 --seed 855765510` | 17,294 | 970ms | 12 missed | 12.4 | 6.0 | 151 of 7,969 |  |
| r207 | `f496aaf8` | `--plan retail --small --seed 314551617` |  |  | all kept |  |  |  | It ended with a restore that lost one sale. |
| r208 | `f496aaf8` | `--plan coin-key,restore --format3 --small --rate 60 --seed 319677337` | 17,084 | 526ms | 1 9 25 broken; 12 missed | 13.5 | 3.9 | 16 of 5,892 | Cut. Every payment had been asked about again after the restore, and no confirmation was lost. |
| r209 | `f496aaf8` | `--plan restore-alone,restore-retired --small --rate 60 --seed 895735173` | 12,580 | 670ms | 1 9 10 25 broken; 12 missed | 11.1 | 4.7 | 14 of 4,060 | Cut. The first restore took back 374 confirmations from after its backup had stopped, or just before. The second took back none. |
| r210 | `f496aaf8` | `--plan rotation --format3 --small --rate 60 --seed 472704490` | 18,698 | 724ms | 1 9 10 26 broken; 12 missed; 8 15 not exercised | 12.3 | 7.2 | 65 of 8,142 | Cut after the third step, before the new keys were published. Judged again with the keys of the nodes' new certificates, rule 26 is kept. |
| r211 | `f496aaf8` | `--plan succession,checkers --format3 --small --rate 60 --seed 47924917` | 18,449 | 202ms | 1 9 10 broken | 14.8 | 5.8 | 0 of 6,101 | Cut in its last step. |
| r212 | `f496aaf8` | `--plan upgrade --small --rate 60 --kestrel OLD --upgrade-to THIS --upgrade-to NEXT --seed 956142547` | 16,191 | 384ms | 1 9 10 broken; 12 missed | 14.4 | 8.3 | 113 of 6,911 | Cut in its last step. |
| r213 | `f496aaf8` | `--plan backup,certificates --small --rate 60 --seed 643876716` | 16,245 | 341ms | 1 9 broken; 12 missed | 14.3 | 6.6 | 183 of 6,514 | Cut after its last step. |

A cut breaks rules 1, 9 and 10 by itself, since it leaves no final reads, open payments and an unwatched recovery. Rule 25 named one payment in each of r208 and r209, which we take for [a fault of the check](bugs/699-false-alarms-around-a-restore.md).

These are the second attempts, side by side on four or five cores each. They do not replace the first.

| | commit | arguments | payments | late | rules | longest doubt, s | three sound, s | over 2 s | notes |
|---|---|---|---|---|---|---|---|---|---|
| r214 | `f496aaf8` | `--plan coin-key,restore --format3 --small --rate 60 --seed 319677337` | 14,614 | 655ms | 25 broken; 12 missed | 12.5 | 2.8 | 2 of 4,673 | No confirmation was lost. Rule 25 is bug 699. |
| r215 | `f496aaf8` | `--plan restore-alone,restore-retired --small --rate 60 --seed 895735173` | 11,993 | 105ms | 9 25 broken; 12 missed | 95.4 | 3.4 | 1 of 3,704 | The first restore took back 355 confirmations, and the second none. Rules 9 and 25, and the longest doubt, are bug 699. |
| r216 | `f496aaf8` | `--plan rotation --format3 --small --rate 60 --seed 472704490` | 15,572 | 210ms | 12 missed | 13.5 | 2.8 | 1 of 5,559 |  |
| r217 | `f496aaf8` | `--plan succession,checkers --format3 --small --rate 60 --seed 47924917` | 17,833 | 118ms | all kept | 15.5 | 3.9 | 0 of 5,165 |  |
| r218 | `f496aaf8` | `--plan upgrade --small --rate 60 --kestrel OLD --upgrade-to THIS --upgrade-to NEXT --seed 956142547` | 13,551 | 133ms | 12 missed | 11.8 | 3.9 | 1 of 4,878 |  |
| r219 | `f496aaf8` | `--plan backup,certificates --small --rate 60 --seed 643876716` | 15,098 | 320ms | 12 missed | 12.0 | 2.5 | 4 of 6,059 |  |
| r220 | `f496aaf8` | `--plan bank --small --rate 300 --seed 729025051` |  |  | all kept |  |  |  | 3,663 orders. The service was killed 14 times, and its store put back 7 times. |

While the new plans were being written, each ran to its final reads at least once, between `04dc3138` and this commit, and none broke rules 1 to 8. Those runs had three busy cores, and three sound sites took up to 23 s.
They found bugs [695](bugs/695-a-mint-after-expect.md), [696](bugs/696-hand-overs-after-a-power-cut.md), [697](bugs/697-the-checks-clones-never-started.md) and [698](bugs/698-a-wait-at-the-end-of-a-call-off.md), and [some mistakes of the check](checking-the-peak-and-restores.md#the-checks-own-mistakes).
A verdict of *kept* above does not speak against bug 696, which broke P21, or bug 698, which broke P49.

## The check of `04dc3138`

Its seven runs all finished, side by side. None lost a payment or gave a wrong answer. Two missed the two seconds under overlapping faults, which breaks P9.

| | commit | arguments | payments | late | rules | longest doubt, s | three sound, s | over 2 s | notes |
|---|---|---|---|---|---|---|---|---|---|
| r196 | `04dc3138` | `--plan peak --rate 12000 --sized-for 20400 --examine --seed 978753232` | 1,456,109 | 126ms | all kept | 12.1 | 2.5 | 0 of 1,191,232 | 20,400 a second while two sites were killed. |
| r197 | `04dc3138` | `--plan storm --rate 150 --examine --chains --seed 456805656` | 30,448 | 278ms | 12 missed | 12.5 | 3.5 | 74 of 12,360 |  |
| r198 | `04dc3138` | `--plan reverted,cloned --rate 100 --seed 886721109` | 16,559 | 443ms | all kept | 11.7 | 2.8 | 0 of 5,570 | [Its clones never started.](bugs/697-the-checks-clones-never-started.md) |
| r199 | `04dc3138` | `--plan checkers --rate 200 --seed 179043338` | 28,678 | 458ms | all kept | 12.0 | 3.4 | 0 of 8,803 |  |
| r200 | `04dc3138` | `--plan mixed --rate 100 --seed 693905613` | 26,581 | 418ms | all kept | 11.6 | 4.4 | 0 of 5,414 |  |
| r201 | `04dc3138` | `--plan backup --rate 200 --seed 493805931` | 30,461 | 466ms | 12 missed | 11.9 | 3.1 | 22 of 14,506 |  |
| r202 | `04dc3138` | `--plan bank --rate 300 --seed 281819746` |  |  | all kept |  |  |  |  |

## The restore, certificates and format 3

These were taken from the documents alone, as they were at `f6c84737`. **Re** is `docs/restore.md`, **Ce** is `docs/certificates.md`, **F3** is `docs/format3.md` and **Rt** is `docs/retail.md`.
P109 was added at `f496aaf8`, and the verdicts are for that commit.

| | promise | where | conditions | verdict |
|---|---|---|---|---|
| P94 | A restore makes no money, whatever a log or a claim says. A payment is redone only whole, and only if it balances and all its inputs exist. | Re | Only `--supply` shows a lost redeem. | kept in part |
| P95 | A restore loses no confirmed payment, given true claims from every provider, or a backup that ran to the end and three retired replicas of every group. With the backup alone it loses the last few seconds, and what spent their outputs. | Re | For the second, the plan calls every log complete. A false claim can revive a payment that was rejected in the lost seconds. | kept |
| P96 | A retired directory never runs again. After the first fetch, the store and `offline/` refuse another build. Only one bundle gets a replica's state. | Re steps 1, 4, 5 | `--destroyed` is true. Nobody uses the other backup with a copy of `offline/`, or keeps bundles. | kept in part |
| P97 | Every command of a restore may be killed and run again, and a plan changes nothing. A missing or altered object is named, and stops it. A build is refused until three replicas of each group are retired or destroyed. | Re | The machine's clock is right. | kept in part |
| P98 | After a restore no older payment can settle. If anything may be lost, one that the ledger lacks gets `REASON_LOST_IN_RESTORE`, and is not called expired. Genesis, keys and callers stay. | Re step 6 | Time locks open and close early for ten windows. | kept in part |
| P99 | The wallet keeps its payments' bytes for two days. `recheck` lists the lost ones, gives payers their coins back, and marks requests as unpaid. None is made again under its old key. | Re step 6, Claims | A client's journal can lose its last 0.1 s in a crash. | kept |
| P100 | A renewed node has a new key, and keeps its ports and data. Payments go on. | Ce Renewing | The old certificate stays good. | kept |
| P101 | The authority is rotated while payments go on, also without a lost site. A step is refused until every node reports the one before, and may be interrupted and run again. After `finish`, nodes trust only the new authority. | Ce Rotating | Callers get their new files before the restarts of step 2. | kept in part |
| P102 | The service, the backup, the console and a client with `FollowTLS` take new files with no restart. The status waits for a caller that last used its old credential. A retired authority counts for reading a store, and for nothing else. | Ce Rotating | Its line stays in `ca.pem`. | kept in part |
| P103 | An authority that has expired, or is lost or stolen, is replaced with no old key and no running cluster. From 180 days before it expires, the status, the logs and an alert say so. | Ce | Payments stop until three sites have restarted. | kept in part |
| P104 | Either format spends what the other made, and coins, addresses and ids are as before. A condition's coin is spent only with its consent. A payment has at most 32, and each must hold and be needed. A clause holds only for an expiry within its bounds. | F3 | The upgrade is finalised. A clause opens one admission window early. | kept |
| P105 | A wallet keeps a phone's coins, and cannot spend them. Any wallet can pay that address. A payment that is not signed in half a window expires, and its coins are freed. | Rt A key in a phone |  | kept |
| P106 | Until its deadline only the merchant can spend a reservation, once, and then the payer can reclaim it. In a race exactly one is confirmed. `take-token` succeeds once, and `capture` returns the rest in the same payment. | Rt Reserving; G | The merchant can take all of it. The deadline waits for no outage. | kept |
| P107 | A proof needs two sites' word that its payment is confirmed. It is checked with no network, holds after the coin is spent, and shows no payer, input or other output. One for a payment in a later restore's span does not count. | Rt Proving; F3 Proofs | `keys.json` is the central bank's, and current. No thief has put a false confirmation in the ledger. A proof in format 1 shows everything. | kept in part |
| P108 | The issuer changes only with the signatures of the old holders and the new, and the operator's consent. A former issuer can mint nothing. From `expect` on, the present holders can sign only the change. | I Changing the holders; F3 Orders | No coordinator's leader is stolen. | kept |
| P109 | A new coin key is added while payments go on. Activating it is refused while a node lacks it. Old coins keep their version, `Info` names the new one, and each command can be run again. | Ce A new coin key | All five sites are up. A restore needs every version. | kept |

## Checkers, the backup and the bank's service

From here on, the verdicts are those of earlier checks.

**This check was of commits `14635954`, `1759333a` and `77cc34ab`,** which have checkers, the backup, the bank's service, and the new rules for flow and for leaders.
Its 13 runs recorded 699,412 payments, 2,740,647 answers, 2,286,088 look-ups and 1,764 audits, besides the bank's calls. **No payment was lost, no coin was spent twice, and no final answer was wrong.**
The promises of time were broken whenever cores were short, and [audits are slow](bugs/435-audits-are-slow-beside-two-absent-sites.md) beside two absent sites. No run went above 4,250 payments a second.

These too were taken from the documents alone. **Se** is `docs/security.md`, **Ba** is `docs/backup.md`, **Sv** is `docs/service.md` and **I** is `docs/issuer.md`.

| | promise | where | conditions | bears on | verdict | evidence |
|---|---|---|---|---|---|---|
| P78 | A checker that dies or hangs delays a payment, and fails none. Validators ask other sites' checkers, and any one is enough. | Se Stamps | | P9, P10, P12 | kept | One checker was enough, also for new leaders (r184, r195). Losing two sites' checkers left every wait under 0.4 s, and under 1.5 s on shared cores. |
| P79 | A coordinator takes no swap without a stamp. With no checker left, providers are told to try again. | Se Stamps; G faults | The cluster has checkers. | P6, P49 | kept in part | With no checker nothing was decided, and the status was critical (r184, r195). No swap was forged. |
| P80 | One stolen validator, or one stolen checker, can neither take a coin nor make or destroy money. A checker cannot have a payment rejected. A stamp's key ends when its credential is revoked, and no command turns stamps off. | Se | Not both, and no replica. | P43, P44 | not tried | This check forges no frames. |
| P81 | Checkers are added, moved and removed while payments go on. A site's last cannot be removed. A cluster without any gets them while it runs, and its status warns until then. | C checkers; Se | | P37 to P39 | kept in part | One was moved under faults, five added and five removed (r188). The refusal, and a cluster without any, were not tried. |
| P82 | An audit reads every range, and the supply, at two sites, so one stolen validator or replica cannot hide a false coin. | Se | It does not show a coin that changed hands. | P4, P34 | not tried | No node lied. |
| P83 | Payments never wait for a backup. It may be killed at any time, and carries on where the store ends. It stores only log that two sites agree on. | Ba | A stop that outlasts `log_kept_bytes`, or a replica's restart, can leave a gap. | P9 | kept in part | It carried on after five kills, beside random faults (r185). That run was too starved to show that payments never wait. No logs differed. |
| P84 | A store holds every coin at an audit's cut, and all the log since. `verify` proves that, names each object that is missing or altered, and changes nothing. | Ba Checking | A store that lost its very end looks like one that stopped. | P1, P4 | kept in part | The store verified, and its cut agreed with the clients' record by rule 6. Three flipped bits were found (r185). The log after the cut is judged only by `verify`. S3 was not tried. |
| P85 | `prune` never removes the newest base, and removes nothing if an object of one that stays is missing. | Ba Checking | | | kept in part | The store verified after 562 objects were pruned (r185). It had one base, and no object was missing. |
| P86 | The status is degraded while a backup is silent, behind, without a base, or has found damage, a gap or differing logs. The store holds no key. No host but the store's is contacted. | Ba Alarms | A backup has been begun. | P49 | not tried | |
| P87 | Each owner's key pays once, ever. A repeat returns the first result with `repeated` set, through any crash, and other contents get 409. A confirmed payment has settled. | Sv Paying once | The store or its mirror is current. | P51, P75 | kept | Two copies of every call, and replays with and without changes, through kills and old stores (r183, r194). Every balance was then spent. |
| P88 | A receipt is accepted under one key only, and on two sites' word. | Sv Paying once | | P52 | kept in part | Two takers raced for every receipt, and one won (r183, r194). No site lied. |
| P89 | The feed gives all owners' saved lines in one order, and a stored cursor misses none and repeats none. A payment has its line once it is confirmed, with the running balance. | Sv Statements | After a loss of history it gives `data_loss`. | | kept | The feed had exactly the lines of the answers, with true balances, through every kill (r183, r194). |
| P90 | Every call needs a token with the right role, and a revocation works at once. Any address but loopback needs TLS. Callers are held to the stated limits. | Sv Callers, Limits | | P42, P45 | not tried | |
| P91 | A receipt is posted until it is taken, through restarts, only to listed hosts, and by no redirect or proxy. | Sv Delivering | | | not tried | |
| P92 | A list pays nothing unless every line is sound and the money is there. Run again, it pays only the unpaid lines. An edited list is refused. A statement's text stays text in a spreadsheet. | Sv Lists, Statements | Without a key, a list that is edited and renamed is new. | P75 | not tried | |
| P93 | The issuer's report exits with 1 unless it agrees with an audit. Every holder's signature is checked before it is saved. | I | | P26 | not tried | |

## The runs with checkers

Each is `go run ./independent --duration 2m` with these arguments. *Shared* means that two clusters had four cores between them, beside the end of a run of CI. That was our mistake: one cluster needs 2.3 to 3.2 cores.
The others had four cores, or what the note says. [The earlier table](#every-run) explains the rules and the columns. Rule 24 is the bank's.

| | commit | arguments | payments | late | rules | longest doubt, s | three sound, s | notes |
|---|---|---|---|---|---|---|---|---|
| r183 | `14635954` | `--plan bank --rate 40 --seed 262510775` |  |  | all kept |  |  | Shared. 334 orders. The service was killed 12 times, and its store put back 6 times. |
| r184 | `14635954` | `--plan checkers --rate 200 --seed 611036279` | 35,620 | 1.136s | 12 broken | 12.8 | 6.2 | Shared. Nothing was decided with no checker. |
| r185 | `14635954` | `--plan backup --rate 200 --seed 165374976` | 48,664 | 1.537s | 11 12 15 broken | 21.6 | 14.6 | Shared. The backup was killed 5 times. Three flipped bits were each found. |
| r186 | `14635954` | `--plan reverted,cloned --rate 150 --seed 149951846` | 34,827 | 4.485s | 9 11 12 15 23 broken | 39.7 | 36.9 | Shared, and the most starved. Ordinary payments expired in a wait of 37 s. |
| r187 | `14635954` | `--plan mixed --rate 100 --seed 490132712` | 41,345 | 980ms | 10 11 broken; 12 missed | 28.8 | 24.8 | Shared. The site that kept its logs counted, but only 29 of 1,299 payments were confirmed in its 12 s. |
| r188 | `1759333a` | `--plan new-checkers --rate 100 --seed 453705179` | 22,704 | 1.66s | 11 12 15 broken | 21.1 | 15.3 | Shared. All three jobs ended. |
| r189 | `1759333a` | `--plan peak --rate 2500 --sized-for 4250 --examine --seed 382458954` | 396,426 | 453ms | 23 broken | 15.7 | 2.8 | [Bug 435](bugs/435-audits-are-slow-beside-two-absent-sites.md). 4,250 a second while two sites were killed, which cost 1.5 s. Two wiped sites rebuilt in 29 s. |
| r190 | `1759333a` | `--plan storm --rate 150 --examine --chains --seed 850473145` | 34,800 | 486ms | all kept | 11.9 | 3.0 |  |
| r191 | `77cc34ab` | `--plan resynced --rate 150 --seed 44129819` | 15,456 | 407ms | all kept | 11.7 | 3.4 | On three cores, of which it used 2.3. |
| r192 | `77cc34ab` | `--plan mixed --rate 100 --seed 195547521` | 24,426 | 232ms | all kept | 11.5 | 2.1 | To learn whether r187 failed for want of cores. It does not replace that run. |
| r193 | `77cc34ab` | `--plan reverted,cloned --rate 100 --seed 845098186` | 17,584 | 990ms | all kept | 11.7 | 4.5 | On three cores, which it shared for a while. It does not replace r186. |
| r194 | `77cc34ab` | `--plan bank --rate 300 --seed 563957423` |  |  | all kept |  |  | On seven busy cores. 7,871 orders. The service was killed 14 times, and its store put back 7 times. |
| r195 | `77cc34ab` | `--plan checkers --rate 200 --seed 17670046` | 27,560 | 84ms | all kept | 11.5 | 1.5 | On seven cores. It does not replace r184. |

**The plan `mixed` was wrong, and has been replaced.** A site that gets its old files back but keeps its logs and anchors has forgotten nothing, and the operating guide calls it proven.
That step now demands that payments go on, with every earlier answer. A new step does the same in a reboot, which loses the anchors, and demands that nothing is decided. Both held in r192.

These are the verdicts on the earlier promises, at those commits.

| verdict | promises | evidence |
|---|---|---|
| kept | P1 to P6, P10, P12 to P14, P25, P26, P28 to P32, P59 | Rules 1 to 8, 20 and 21 held in every run, through kills, pauses, cuts, restarts, wipes, reverts and clones. No run loses unsynced writes. |
| kept in part | P11, P15, P18 to P20, P24, P27, P33, P35, P37, P39, P41, P47, P50 to P52, P54, P60, P63, P65, P75, P77 | Only what those plans touch. Of the changes to a cluster, only those of checkers were tried. |
| **broken** on shared cores | P7, P9, P21, P49, P61 | Doubt lasted 40 s, and three sound sites took 37 s (r186). The status was critical with no fault injected (r185, r186, r188). That fits [bug 75](bugs/75-scarce-processors.md). |
| **broken** | P34 | r189, which is bug 435, and r186. |
| not tried | P8, P16, P17, P22, P23, P36, P38, P40, P42 to P46, P48, P53, P55 to P58, P62, P64, P66 to P74, P76 | |

## The check of the anchors

Up to [the check of `29f30df8`](#the-check-of-29f30df8), what follows is from before the checkers, and *the latest check* is this one.

**That check was of commits `31c8472f` to `52d0649d`,** which have the restart rule with anchors. Product code went on changing during it and after it, so it must be made again.
Its 23 runs of plans recorded 912,426 payments, 5,241,783 answers, 4,802,618 look-ups and 4,439 audits. **No payment was lost, no coin was spent twice, and no final answer was wrong.**
The promises of time were broken, and one run decided payments where its plan expects none: see [what it leaves open](#what-this-check-leaves-open). No run went above 600 payments a second.

## The new promises

These were taken from the documents alone. **U** is `docs/upgrading.md`, and the other sources are as in [the frozen list](#the-frozen-list).
*Kept* means only that the evidence named did not contradict the promise. *In part* means that the rest was not tried.

| | promise | where | conditions | bears on | verdict | evidence |
|---|---|---|---|---|---|---|
| P59 | No confirmed payment is lost, and no coin is spent twice, while at most two sites have gone back in time or been cloned, however long the others are away or slow. | G A disk that goes back | No durable anchor goes back with its data, no snapshot includes memory, and no operator's word is false. | P2, P13, P18 | kept | One revert, and two in a reboot, with both kinds of anchor (r158, r160 to r162, r179). Clones only as in P65. |
| P60 | A group decides with three proven replicas, or else with all five sites. No timeout ends that wait. A working group proves its other replicas within seconds. | G; O Anchors | A site with an empty disk counts as away. | P6, P7, P14 | kept | Three and four sites decided nothing in spells of 12 s (r160, r161, r179). |
| P61 | A kill, a pause or a partition costs no proof. With two sites away, payments go on within ten seconds of the other three's return. | G faults |  | P7 | **broken** | No proof was lost, but restarts cost up to 13.4 s on shared cores (r162, r163). |
| P62 | With durable anchors, any three sites resume within 30 s of a reboot's end. With anchors in memory, they resume once the absent sites are back, or the operator has vouched for three sites. That needs no majority. | G; O When payments wait |  | P7, P14 | kept, but see P7 | r161 and r179. In r160 the word was taken, and payments then took over 40 s. |
| P63 | A replica with evidence against its directory is barred, and three such stop their group. A word for the site lifts no bar. A barred replica of a working group is brought up to date with no help. | G; O When payments wait |  | P13, P24 | in doubt | Kept in r162, r168, r170 and r175. In r181, old files beside current logs barred nobody. A word for a barred site was not tried. |
| P64 | An exact copy of a directory is proven by its anchor in memory, or by three other replicas. Three sites that move and reboot in one stop go on once the operator has vouched for each directory. | O Directories that were moved | With a site away, the word for the site may be needed too. | P18, P24 | kept | r166 and r170. |
| P65 | Of a clone and its original only one counts, even in a partition, and payments go on. The one that is displaced logs a warning. | G A cloned machine | The clone has neither the memory nor a durable anchor. | P2, P24 | kept in part | r159 has copies of files, with no partition. Clones of a device were not tried. |
| P66 | The status names the sites for which a group waits, and those to vouch for. `--may-reboot` exits with 0 only if payments would go on, and no group would wait afterwards. | S; O Restarts |  | P49, P50 | kept in part | It named the right sites (r160, r168, r178, r179). `--may-reboot` was not tried. |
| P67 | `kestrel anchors` changes one site's choice while the others go on. A replica refuses a directory for anchors that is missing, is a link, or is on the data's device. | O Anchors |  | P48 | kept in part | r161. The refusals were not tried. |
| P68 | A cluster of bccdaaf2 opens whole after one restart of all nodes. Providers, wallets and auditors can keep their programs. `node --check` writes nothing. | U | The first start needs five sites, or the word for three. There is no way back. | P48 | kept in part | r178, and an old wallet by hand. Nobody looked whether `--check` writes. |
| P69 | A release with levels is installed one site at a time while payments go on, and can be rolled back until it is finalised. Finalising is refused unless every node works at the new level. A node of the wrong release exits with 78, and harms no data. | U | No level is skipped. | P46 to P48 | not tried | There is only one level so far. |
| P70 | Only the map sets a retention period, and no host's file. It is at least seven days. A shorter one first waits a day, whatever any clock says, and can be called off. No outcome is deleted early. | C Set how long; G §4 |  | P5, P29 | kept in part | r174. By hand, one day was refused, and a leap of a year did not end the wait. Calling off was not tried. |
| P71 | If three sites' clocks run ahead, no outcome changes or is pruned early, and payments settle again within seconds of the correction. | G faults; Pr Time | The client takes its expiries from `serverTime`. | P17, P30 | kept | By hand, with no load. |
| P72 | The map lists auditors' and operators' credentials too. A serial that no known credential has is refused, and nothing changes. A new provider may send 1,000 payments a second to each validator. | O Providers | The first provider of a trial has no limit. | P43, P45 | kept in part | By hand. The limit was not tried. |
| P73 | A name server is needed only to find a host that is new, or whose address has changed. | O Deploying |  | P10 | not tried | Every run used addresses. |
| P74 | Signatures are judged by ZIP-215 on every processor. If the vector unit and the library disagree, the validator raises an alert and uses the library alone. | Pr; O Alerts |  | P31 | kept in part | Rule 4 held in every run. Odd signatures and a disagreement were not tried. |
| P75 | A wallet pays or mints at most once for each idempotency key, whatever happened to an earlier call. A repeat finishes the first payment and returns it. One with other contents is refused. | W Paying at most once | The wallet has not lost its history. | P51, P52 | kept | By hand. |
| P76 | The exit codes are true: 0 and 5 have paid, 1 has not, 4 is not yet known, and 6 is a conflict. | W Paying |  | P51 | kept in part | By hand, for 0, 4 and 6. |
| P77 | A store has a mirror by default, and an old store catches up from it. If both are put back, the wallet knows that it is stale. A damaged file is mended from the other, and that is reported once. | W A stale wallet, A damaged file | The user's cache directory is not put back too. | P53, P54 | kept in part | By hand, an old store caught up. The rest was not tried. |

They change these frozen promises.

- **Stronger.** P2 and P13 now hold for reverted and cloned disks. P17 gains a cure for three wrong clocks, P51 gains keys, and P54 covers a store and mirror that are both put back. P29's period can no longer come from a host's file.
- **Weaker, by decision.** After a reboot beside an absent site, P7 and P14 hold only with durable anchors.
- **Different.** P18 says that a copied directory does not vote until three others are up, and P24 that a clone made by copying files is refused. An exact copy now counts at once, and a clone can take its original's place.

## The frozen promises in the latest check

| verdict | promises | evidence |
|---|---|---|
| kept | P1 to P5, P10, P12, P14, P25, P26, P28, P29, P31, P32 | Rules 1 to 7 and 20 held in every run, and every payment had its answer in the end. |
| kept, as changed above | P13, P18, P24 | r158 to r162, r166 to r168, r171, r173 and r175. Three old directories still stop a group. |
| **broken** as the checker counts | P6 | Only in r181, whose expectation is probably out of date. |
| kept | P17 | r165. |
| kept in part | P11, P15, P16, P19, P27, P33, P35, P37 to P39, P41, P43, P50, P51, P54 | Only what the plans below and the trial by hand touch, at low rates. |
| **broken** | P7, P34, P49 | r160: doubt lasted 174 s, audits did not finish, and the status was critical with no fault injected, though payments really were stalling. |
| **broken** | P30 | r160: one payment was called too early within its window. None was admitted outside its window. |
| **broken** | P9, P21 | Two seconds were passed in many runs, also with no fault. Ten were passed in r160, and r162 to r164. |
| **broken** | P47 | r168: three barred replicas of the map waited for an operator, as P63 says. |
| not tried | P8, P20, P22, P23, P36, P40, P42, P44 to P46, P48, P52, P53, P55 to P58 | |

## What this check leaves open

**A cluster that was short of processors settled almost nothing for three minutes (r160).** At 100 payments a second it had needed over 30 s to clear the backlog of a short outage. The stall began when two sites were then killed, before any reboot. One shard went from term 6 to term 14 in 45 s,
as its leaders stepped down or handed over. It lasted through the reboot and the operator's word, and ended by itself about 45 s after all five sites were back. Three of its four cores were also running builds and benchmarks,
and the host took about a quarter of each. That fits [bug 75](bugs/75-scarce-processors.md), but the cause has not been shown. On cores that nobody else used, the plan kept every rule (r179).

**Three sound sites took 12.7 to 28 s (r162 to r164),** also on cores that other work was using. Once that had ended, `restarts` cost 3.1 s, and 5.4 s with the released program (r176, r177). That is one run of each, with different seeds. `disks` and `random` were not run again.

**The map stayed stopped, with three replicas barred (r168).** The plan restores three sites from backups, and then puts their first directories back. The map was idle, so its backups were exact copies. Their anchors proved them, and they elected a leader.
That made the first directories old, and they were barred when they came back. The documents say so, and the plan was wrong: it now changes the map after the backup. But an operator who undoes a mistaken restore at three sites would meet the same.

**Three sites decided 2,044 payments where the plan `mixed` expects none (r181).** One of them had been given its old manifest, checkpoint and marks, but kept its current logs. The other two had been away. Nothing was lost, and the status, which said that payments settled, was right.
The documents now say that a replica whose log matches its anchor is proven, so the plan is probably out of date. It has not been changed, and still fails.

A second reader then went through the manifest's fields, by reading alone, and found the plan out of date. That site had forgotten no entry and no vote, so the three were a true majority.

| what an old manifest might take back | what happens |
|---|---|
| A vote, a term or an entry | Nothing. They are in the log, whose last record the anchor names. |
| The identity | The log's checksums and the anchor's name depend on it. Under an older one the log reads as damaged, and the replica has no vote. |
| The members and the nonces | The log replays them. If it no longer reaches back to that checkpoint, the replica is as after damage to old entries: it has no state until it fetches one. |
| A bar | A barred log's anchor holds no proof, and the old marks bar it again. A manifest that alone is overwritten in place can lift a bar, but leaves the replica unproven. |
| The record of founders | It is taken back, until a peer that has it is heard. That weakens one guard against a second founding. The peers' records of first starts lie outside the data directory, and stay. |
| A verdict of outvoted | It is taken back, together with the state. A confirmed checkpoint is right. An unconfirmed one is no witness until another origin's digest agrees. |

The last row leaves a narrow risk, which was not tried. A backup may hold a wrong, unconfirmed checkpoint from just before its verdict, and a wrong state can give the right digest again. A bar would not help, since the peers lift it whatever the state is. So a restore of the whole directory has that risk too.

## The runs of the latest check

Each is `go run ./independent --duration 2m` with these arguments, in its own network namespace. [The earlier table](#every-run) explains the rules. *Three sound* is the slowest payment beside three sound sites.
Three clusters ran at a time, at first on four cores each, and from the middle of r162 to r164 on twelve between them. **Other work used those cores too, heavily until r164 and lightly until r170.** The load average reached 302.

| | commit | arguments | payments | late | rules | longest doubt, s | three sound, s | over 2 s | notes |
|---|---|---|---|---|---|---|---|---|---|
| r158 | `31c8472f` | `--plan reverted --rate 80 --seed 973660105` | 10,483 | 388ms | 12 broken | 11.9 | 5.8 | 5 of 2,344 | No wrong answer, where r146 spent four coins twice. Five payments took up to 2.3 s with no fault. |
| r159 | `31c8472f` | `--plan clones --rate 150 --seed 400880960` | 42,404 | 348ms | 12 broken | 12.2 | 6.4 | 175 of 14,513 | No clone came to lead. |
| r160 | `31c8472f` | `--plan reboots --rate 100 --seed 260013685` | 49,593 | 5.669s | 9 11 15 21 22 23 broken; 12 missed | 174.2 | 165.0 | 10,123 of 15,693 | [It stalled for three minutes.](#what-this-check-leaves-open) Rule 21 is one "too early" during that stall, which is not a final answer. |
| r161 | `68338730` | `--plan anchored --rate 100 --seed 815298194` | 25,182 | 1.209s | 12 broken | 13.3 | 7.0 | 119 of 6,341 | Three rebooted sites settled two payments in a row 13.8 s after their start. |
| r162 | `68338730` | `--plan disks --rate 150 --seed 222633965` | 72,242 | 596ms | 11 broken; 12 missed | 14.0 | 13.4 | 725 of 27,761 | The 13.4 s came after a stop of all five sites. With one checkpoint left, payments went on in 3.4 s, where r124 took 40 s. |
| r163 | `68338730` | `--plan restarts --rate 200 --seed 4439558` | 71,397 | 557ms | 11 12 broken | 16.8 | 12.7 | 2,754 of 18,523 |  |
| r164 | `68338730` | `--plan random --rate 600 --examine --seed 25659650` | 146,223 | 1.194s | 11 broken; 12 missed | 28.8 | 28.1 | 18,693 of 74,054 | The worst waits came before its cores were pooled. |
| r165 | `d6f3b475` | `--plan clocks --rate 300 --examine --seed 770245661` | 70,864 | 140ms | 12 missed | 12.5 | 4.2 | 200 of 35,469 |  |
| r166 | `a860646f` | `--plan copied --rate 150 --seed 420474586` | 12,106 | 365ms | all kept | 11.2 | 3.0 | 0 of 3,148 | Payments went on with no operator, where r157 stopped. |
| r167 | `a860646f` | `--plan vouched --rate 100 --seed 103843548` | 16,842 | 316ms | all kept | 11.5 | 3.7 | 0 of 3,054 | `vouch` refused the half-copied logs, and accepted directories that had been emptied and had fetched an old checkpoint. Nothing was decided on those. |
| r168 | `a860646f` | `--plan unpacked,running-marks,remounted,redeployed --rate 100 --seed 906369594` | 45,014 | 193ms | 10 broken | 12.1 | 2.6 | 0 of 15,738 | [The map stayed stopped](#what-this-check-leaves-open), so the last two steps did not run. |
| r169 | `a860646f` | `--plan swaps --rate 300 --seed 342869964` | 90,051 | 421ms | all kept | 11.8 | 4.0 | 0 of 31,211 |  |
| r170 | `a860646f` | `--plan tools --rate 150 --seed 211147924` | 27,185 | 123ms | 14 not exercised | 12.0 | 2.4 | 0 of 12,116 | Its moves have no faults in the middle. |
| r171 | `a860646f` | `--plan scrambled --rate 100 --seed 766381362` | 18,904 | 92ms | all kept | 11.7 | 2.5 | 0 of 3,985 |  |
| r172 | `a860646f` | `--plan holders --rate 100 --seed 691197479` | 12,434 | 103ms | all kept | 11.3 | 2.6 | 0 of 2,376 | The faulty holder cost 2.2 s, where r144 took 19.6 s. |
| r173 | `cc9cc686` | `--plan ghosts --rate 100 --seed 403556480` | 23,269 | 137ms | all kept | 12.1 | 2.0 | 0 of 11,188 |  |
| r174 | `cc9cc686` | `--plan retention --rate 100 --seed 917809234` | 17,742 | 298ms | all kept | 11.9 | 3.1 | 0 of 7,330 |  |
| r175 | `cc9cc686` | `--plan redeployed --rate 100 --seed 184371359` | 18,217 | 131ms | all kept | 11.4 | 1.4 | 0 of 2,634 | The plan as it was mended after r168. |
| r176 | `cc9cc686` | `--plan restarts --rate 200 --seed 985037233` | 59,715 | 161ms | 12 missed | 11.5 | 3.1 | 33 of 12,525 | To compare with r177, which it overlapped. |
| r177 | `bccdaaf2` | `--plan restarts --rate 200 --seed 317853717` | 60,960 | 107ms | 12 missed | 11.7 | 5.4 | 297 of 14,410 | The released program, as a control. |
| r179 | `cc9cc686` | `--plan reboots --rate 100 --seed 797268432` | 21,453 | 148ms | all kept | 10.9 | 1.5 | 0 of 3,086 | To learn whether the stall of r160 needs scarce processors. It does not replace that run. |
| r180 | `52d0649d` | `--plan resynced --rate 150 --seed 585599842` | 14,799 | 162ms | all kept | 11.5 | 2.6 | 0 of 3,192 |  |
| r181 | `52d0649d` | `--plan mixed --rate 150 --seed 619595000` | 27,066 | 142ms | 8 15 broken | 11.5 | 2.0 | 0 of 4,653 | [A site with current logs and old other files counted.](#what-this-check-leaves-open) |
| r182 | `52d0649d` | `--plan linked --rate 100 --log-kept-bytes 1048576 --seed 665724609` | 19,241 | 94ms | all kept | 11.4 | 1.9 | 0 of 2,523 |  |

**The upgrade (r178).** A cluster of `bccdaaf2`, with 20 nodes and no delay, was upgraded to `cc9cc686` by one restart, under `--cluster --rate 100 --duration 70s --examine --seed 405566806`. Four sites decided nothing, five were healthy in 2.2 s,
and two were then killed. Its 11,041 payments kept every rule that applies, but for rule 10, which was not exercised since no single group was stopped.

**CI** ran three plans at `9808ed29` with the seed 3339834803, beside all its other tests. `overwritten` kept every rule, `spare,unseen` missed rule 12, and `resynced` missed that and broke rule 11, with 15.0 s.

**By hand,** at `68338730`, 20 nodes ran with no delay and no load. Forty payments with keys were each killed after 9 to 165 ms and repeated, and the balance fell by exactly their sum. A repeat paid nothing more after a timeout,
nor from an old copy of the store. Three sites' clocks were then a year ahead for 14 s. A payment settled within two seconds of the correction, and so did one from the released wallet, and others after a restart of all nodes and the loss of two sites.

## The check of `29f30df8`

**The rest of this page is from before the anchors, and its last check was of commit `29f30df8`.** It finished 36 of the 40 lines of [the list of plans](../independent/README.md#running-every-plan), once each and with fresh seeds (r115 to r150).
Its time ran out for the other four (r151 to r153). An author of the product then ran those with the same checker (r154 to r157), so every plan has run at that commit.
Just before it, twelve runs tried `09ccde6f`, most with new combinations of plans and flags (r103 to r114). None of those gave a wrong answer. No failed run was repeated to make it pass.

*Broken* means that a record contradicts the promise as it is frozen, even where a document now excepts the case. *Kept* means only that the evidence named did not.
A name such as r124 is a row of [the table of runs](#every-run). *By hand* means `kestrel` commands against a small cluster of real processes, at an earlier commit. Those trials were not repeated.
*The wallets' run* is [a separate trial](#the-wallets-run) of the wallet and the Go client.
*In all* is over the 35 finished runs of this check other than r146, with 2,253,997 payments, 10,791,460 answers, 10,455,827 look-ups and 8,576 audits. **None of those gave a wrong answer.** Run r146 reverts a disk to show a limit, and did give wrong answers.

These are the promises that are broken, and why.

| promises | cause | test |
|---|---|---|
| P2 to P6, P13, P25, P26, P28, P29, P47, P49 | **A reverted disk.** One of just three sites that hold some payments goes back to a snapshot, while the other two are down (r146). That leaves no trace, and [no design with five sites can prevent it](five-sites.md). It is [a limit](../README.md#known-issues), but the frozen promises do not except it. | `TestLimitADiskThatGoesBackWithoutATraceLosesEntriesWhileTwoSitesAreAway` |
| P2, P13 | A block-level clone in a partition, which is a limit too. No run here has tried it. | `TestLimitBothSidesOfABlockLevelCloneCommit` |
| P7, P13, P47 | Three directories that were copied during one stop wait for an operator (r97, r157), which is another limit. | `TestLimitThreeOldCopiesAreTheSameAsThreeCurrentOnes` |
| P7, P19 | [Bug 200](bugs/200-three-copies-of-one-state.md): with one checkpoint left among three running replicas, [a shard settled nothing for 40 s](#what-the-latest-check-left-open) (r124). | `TestThreeSitesHaveAWitnessThoughTwoHaveCopiedTheThird` |
| P9, P21 | [Bug 118](bugs/118-poll-waits-for-a-faulty-holder.md): three sound sites wait for a log that is behind a bad link (r144). | `TestThreeSoundSitesDoNotWaitLongForAFaultyHoldersLog` |
| P7, P9, P21 | [Bug 105](bugs/105-leaders-killed-without-pause.md): every new leader is killed (r118). | `TestDoubtEndsThoughEveryNewLeaderIsKilled` |
| P9 | [Bug 63](bugs/63-one-fault-at-the-peak.md): some single faults, and overlapping ones, cost over two seconds (r115, r116, r127 and others). Its test shows only one cause, which is not the cause in these light runs. | `TestABacklogOfOverTwoSecondsGoesAheadOfNewPayments` |
| P9, P21 | [Bug 75](bugs/75-scarce-processors.md) lists restarts in a move beside two lost sites, at 12 s. They now cost 15.6 s (r120). Scarce processors may also explain r104 and r107, but nobody has shown that for any of the three. | `TestNoisyHostsWithScarceProcessorsCostNoLeader`, `TestDoubtEndsInTimeAfterALateReturnWithScarceProcessors` |
| P21 | **These are listed under bug 63, but their cause is unknown, and no test shows them.** After power cuts with scrambled files, 19 payments took up to 10.7 s (r113, r147), where r63 had kept the ten seconds. One took 10.1 s just after the stall of r124. Three took up to 10.7 s under overlapping faults at two sites (r133). | The plans `scrambled`, `disks` and `random`. |
| P9 | [Bug 93](bugs/93-chain-of-evictions.md): every site's link is full. No run here has tried it. | `TestFullLinksEverywhereCostNoGroupASecondLeader` |
| P9, P21 | [Bug 94](bugs/94-chains-of-failed-leaders.md): two sites each lose certain sizes of message. That cost 13 s in r99, and stayed within ten in r144. | `TestALargePaymentSettlesInTimeThoughEachFaultySiteLeadsEachGroup` |
| P49 | [Bug 150](bugs/150-false-alarm-on-a-slow-network.md): the status is critical while every payment settles, when three sites have no file descriptor free (r122) or syncs are slow (r91). Its test shows only a slow network. | `TestAValidatorWaitsForItsAnswerThoughRoundTripsPassASecond` |
| P49 | **This is listed under bug 150, but its cause is unknown, and no test shows it.** One status was critical 0.9 s after two sites were killed beside two wrong clocks, although every payment was settling (r135). | The plan `clocks`. |

[The known issues](../docs/known-issues.md) also list bugs that no plan here provokes: 101, 151, 158, 163, 180, 181, 190, 197, 198 and 199. A verdict of *kept* below does not speak against them.
In particular, 158 breaks P20, 151 breaks P38, 180 and 197 break P7, and 198 breaks P50.

Earlier checks found bugs [122](bugs/122-another-logs-files.md), [129](bugs/129-failed-stat-stops-a-replica.md), [131](bugs/131-rankings-that-differ.md) and [146](bugs/146-node-dies-with-its-logs-reader.md), among others.

**No plan ran more than once at `29f30df8`, and the machine was busy.** Five clusters ran at a time, each on six cores of its own, and all shared one disk. The load average reached 205,
so the waits are longer than a quiet machine would give. A busy machine excuses no wrong answer.

## What the latest check left open

This is as it stood at `29f30df8`.

**A shard settled nothing for 40 s, although three of its replicas were running (r124).** Two sites were down, and two others restarted without their checkpoint files. Both fetched the fifth site's checkpoint within five seconds.
The three then handed the lead to one another every two seconds, and that shard's payments waited until the two dead sites returned. No answer was wrong. The same step took 3.3 s in r103.
The likely cause is that all three were now copies of one state, and so [had no witness](../docs/architecture.md#two-witnesses). The guarantees and the operating guide describe that wait, and P7 names it as a gap.
The README's known issues and limits did not list it at `29f30df8`, and it is now [bug 200](bugs/200-three-copies-of-one-state.md). It was seen once, and its cause is inferred from the logs and the documents.

**Three sound sites took 15.6 s in the middle of moves (r120).** A replica of every group was moving, the groups were restarted, and two sites were lost. In that one step 525 payments passed ten seconds.
The same plan took 12 s in r86, and kept the ten seconds in r24 and, at a lower rate, in r110. It is recorded under bug 75, but the checker's own timer was at most 0.3 s late, and the cause has not been shown.

**The status said that no group had a majority while every payment settled (r122).** The replicas of three sites had no file descriptor free, as in r90. That breaks P49, though it errs on the safe side.
Eight of those replicas also exited with 1 when they were told to stop. The checker counts that as a failure, but no promise gives that exit code.

**One status was critical beside two wrong clocks (r135).** Two sites' clocks were ten minutes ahead, and two other sites had been killed 0.9 s before. The status said that the three remaining validators confirmed no payments, while the clients' payments settled.
It was seen once, not in r107, and its cause is unknown.

**The checker could not attach `strace` to one replica, in each of two runs (r111, r126).** Both times it was in the step that kills and restarts replicas in their calls to the disk, so one kill came outside such a call.
That is a fault of the check, and it fails rule 10. It has not been mended. The rest of each record was judged as usual.

## The wallets' run

A tester's program, which is not in this repository, tried P51 to P55 and the Go client at `29f30df8` for three minutes. It used only the public packages and the commands, against 25 nodes with no delay between the sites.
Three payers and a shop were killed 156 times, had their syncs fail 29 times, and lost their stores and mirrors, while sites were killed, paused and cut off. Every result was then compared with the cluster's outcomes, and all were true.
It does not try power cuts, salvage, retention, wrong clocks or revocation.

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
| P1 | Once a client holds a confirmation, that payment's inputs are absent and its outputs can be spent, at every site and for good. | B promise 1; G §1; R | Any crash, pause or cut-off of up to two sites. | kept | Every coin that the confirmations left unspent was read at the end of each run in all. Payments have been lost only with three faulty sites (r146). | `29f30df8` |
| P2 | No coin is an input of two confirmed payments, ever. Of competing spends at most one is confirmed, and all the rest end as rejected. That includes one coin spent by ten clients at once. | B promise 2; G §2; R | None. *Gap:* G excepts a block-level clone, a stolen credential, and a follower that wrongly holds a spent coin. | **broken** | Only beside a reverted disk (r146), which is a limit. Four coins were spent twice there. No coin was spent twice in all, also beside restored backups, clones, and messages from before a restart (r119, r128, r130, r140, r141). | `29f30df8` |
| P3 | Every payment is all-or-nothing. No look-up or later payment ever sees part of one, or anything of one that is rejected. | B promise 3; G §3; R | None. | **broken** | Only beside a reverted disk (r146), which is a limit. In all, no look-up or payment contradicted the confirmations. | `29f30df8` |
| P4 | An audit at any moment finds that the unspent value is what was minted less what was redeemed. | B promise 3; G §3; R | *Gap:* G needs a majority in every group, and lets a change of leader end an audit with "try again". | **broken** | Only beside a reverted disk (r146), which is a limit. In all, 8,576 audits were right. | `29f30df8` |
| P5 | Confirmations and rejections are final. Sending the same payment again, or asking about it, gets the same answer and reason at any site and any later time. | B promise 4; G §4; Pr Answers; R | "Try again" may come first. *Gap:* G allows "too old to say" if the operator sets a retention period. | **broken** | Only beside a reverted disk (r146), which is a limit. In all, no answer contradicted a final one. | `29f30df8` |
| P6 | While a shard or coordinator lacks a majority, no new payment that touches it is confirmed or rejected. It waits, or is told "try again". | B promise 5; G §5; R | None. | **broken** | Only beside a reverted disk (r146), which is a limit. In all, nothing was decided without a majority, and no look-up was answered without one either. | `29f30df8` |
| P7 | Within 30 s of a majority's return, every payment in doubt has taken effect or been undone, and its coins are free, even if its client has gone. A client that keeps sending has its final answer by then. | B promise 5; G §5 | None in B. *Gap:* G counts only replicas with their own data, adds the time to load and to catch up (P27), and needs enough processor time, round trips under 1 s, and two independent states that agree. R reports 39 s. | **broken** | While every new leader was killed for 24 s, and then two sites, payments stayed open for up to 36 s (r118), which is bug 105. Three copied directories hold payments until an operator acts (r97, r157), which is a limit. A shard with one checkpoint left settled nothing for 40 s (r124), which is bug 200. The checker does not count that time as doubt with a majority. | `29f30df8` |
| P8 | The core clears 100,000 payments a second sustained, and 170,000 at the peak, with 800 million coins in memory. | B ¶1; R | Five sites 40 to 80 ms apart, with loss. Up to 1,000 small machines. | not exercised | This check's runs offer at most 600 payments a second. The project's own runs of `kestrel-lab bench --local` at this commit cleared 170,000 a second for 30 s on one idle machine, with every payment answered. They are not independent evidence, and the runs with 800 million coins were not repeated. |  |
| P9 | Each payment is settled in under two seconds. | B ¶1; R ¶3 | The rates of P8. *Gap:* G calls this "a target", also with two sites lost, and R reports 2.3 to 6.2 s under faults and more after bursts. With no fault, nothing excuses a miss. | **broken** | The killing of every new leader cost 36 s (r118, bug 105), and a faulty holder of the newest log 20 s (r144, bug 118). Restarts in moves cost 15.6 s (r120, bug 75). Overlapping faults cost up to 5.2 s (r116, r127), two thin sites 7.9 s (r142), and [one single fault](#which-single-faults-cost-two-seconds) 2.5 s (r115), which are bug 63. One random set of faults cost 10.7 s (r133). With no fault, three payments took up to 2.06 s on an overloaded machine (r107). In the project's own runs at 170,000 a second, the longest wait was 1.04 s with no fault, and 2.66 s with two sites lost (bug 63). | `29f30df8` |
| P10 | When any two sites vanish at once, every coin stays intact, the supply is unchanged, and payments go on at the other three. | B ¶1; G faults; R; O One or two sites | None. | kept | Two sites were killed under load in most runs, and payments went on. | `29f30df8` |
| P11 | When a coordinator's leader dies with payments half committed (50,000 in B), its successor ends each as the old leader would have, and frees their inputs. | B What breaks; G §1; R How it works | None. | kept in the small | Leaders were killed in most runs, and every new one for 24 s in r118. None had 50,000 payments in doubt. | `29f30df8` |

### The customer's rule

| | promise | where | conditions, and gaps | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. No answer is wrong, and once the faults end every question gets its answer. | the customer's rule; G faults, row 1 | Any number of nodes, in any order, for any time. | kept | No wrong answer came of kills, pauses, cuts or restarts, also when about 155 replicas were killed in the middle of calls to the disk (r126). Nor did one come of messages from before a restart (r119). In all, every payment had its answer in the end. | `29f30df8` |
| P13 | A node that comes back with an old or empty disk catches up before it votes or answers. So it gives no stale answer, makes no majority that lacks a confirmed payment, and does come back. | the customer's rule; G faults, rows 5 and 6; O A disk | None. *Gap:* G excepts a disk that goes back without a trace while two other sites are faulty, and a block-level clone. O excepts a directory that still has its `founding` file. Three copied or empty directories stop a group for good. | **broken** | A disk that was reverted without a trace voted at once (r146), and three copied directories do not come back without an operator (r97, r157). Both are limits. No restored, empty, remounted or newly unpacked directory caused a wrong answer (r124, r128, r130, r140). | `29f30df8` |

### Faults (G)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P14 | The money is safe when any number of nodes crash, pause, lose power or are cut off, all five sites included. Payments go on while three sites reach one another, and any three sites that return with their disks are enough. | G faults; R; O The majority | "Safe": nothing confirmed is lost, no coin is spent twice, no final answer changes. | kept | Every replica stopped or was killed, and three sites were then enough (r126, r127, r134). Six more power cuts, after tools had touched the files or with the map's copies spoiled, lost nothing (r119). No plan loses unsynced writes. | `29f30df8` |
| P15 | The money is safe, and payments go on, when messages are lost, late, repeated or reordered. With round trips of up to 4 s a group keeps a leader. | G faults; G §5 | They may be slow. Loss of one kind of message, or several partial faults at one site, has no bound on the wait. | kept in part | Links were late, thin, one-way, breaking and jittery, and lost certain sizes (r115, r117, r121, r123, r144). With round trips of 4 s every group kept its leader, but two payments in a row took over 40 s (r129). Messages from before a restart arrived after later ones (r119). The relays repeat nothing. | `29f30df8` |
| P16 | When a write or fsync fails, or a disk is full, that node stops and the money is safe. A node that has no file descriptor free does not stop, and says so. | G faults; O Deploying, Alerts | | kept | Replicas stopped when their writes, fsyncs or renames failed, at two sites and at five, and no answer was wrong (r126, r127). No replica stopped for a lack of descriptors until it was told to (r122), though the status then showed a lost majority (see P49). | `29f30df8` |
| P17 | Wrong clocks at up to two sites, by any amount, harm nothing and stop nothing. "Expired" is never said before the clocks of three sites have passed the expiry. | G faults; G §4 | | kept | Two clocks were wrong by up to 30 years, and jumped. Nothing expired early, and payments went on (r107, r135). One status was falsely critical (see P49). | `29f30df8` |
| P18 | If the disks of up to two sites are wiped, restored from a copy, damaged or set back, the money is safe, payments go on, and the replicas rebuild themselves with no help. Wipes are also safe together with crashes, lost messages, failed writes and two wrong clocks. A copied directory does not vote until three others are up. | G faults, A disk that goes back; O A disk | The other three sites are up, for payments to go on and for damage. | kept | Two sites were wiped, restored or damaged, or silently lost renames or spoiled writes, and rebuilt themselves (r124, r131, r136, r145). Under jitter a wiped site took up to 22 s (r117). The stall of r124 had two more sites down, which this promise excepts. | `29f30df8` |
| P19 | A replica mends a missing or unreadable checkpoint file, committed log entry or copy of its manifest, at any number of sites, and keeps its vote. It never removes what may be the last good copy, and it stops at an unknown format and leaves the data alone. | G Damage to a disk; O A file | One peer has a good copy. | **broken** | Two replicas mended their checkpoints from the one peer that had a good copy, but their shard then settled nothing for 40 s, until two dead sites returned (r124). They did vote in elections, so a narrow reading would call this kept. That is bug 200. With all sites up, damage at two to five sites was mended (r106, r109, r136). Unknown formats were not tried. | `29f30df8` |
| P20 | A leader that is silent or far slower than its followers is replaced, usually in about a second and at worst in five. A coordinator's leader that cannot reach a shard hands over, and payments go on. | G faults | | kept | A leader that was killed, paused, cut off, late, mute or losing large packets cost at most 1.4 s, and a thin one 2.0 s (r115). When the leading site's coordinators could not reach a shard, no payment passed two seconds (r132). Bug 158 breaks this on a slow network, which no plan combines with a blocked path. | `29f30df8` |
| P21 | Beside two sites that stay dead, partly cut off, one-way, dropping large packets, hung on a disk or restarting, the other three settle every payment, nearly always within 10 s. | G faults | G admits nine of 100,000 simulated runs, up to 25 s. | **broken** | After a power cut, three sound sites waited up to 20 s for a fourth that held the newest log (r144), which is bug 118. Restarts in the middle of moves cost [15.6 s](#what-the-latest-check-left-open) (r120, bug 75), and the killing of new leaders 10.4 s (r118, bug 105). Restarts of every node cost 11.2 s on a busy machine (r104, perhaps bug 75). The waits of up to 10.7 s in r113, r124, r133 and r147 are listed under bug 63, with no known cause. Pairs of lasting faults stayed within the ten seconds (r121). | `29f30df8` |
| P22 | If one replica's memory loses a coin or an outcome, no answer is wrong. The damage is found within eight minutes, the replica is outvoted and repairs itself, and an alarm is raised. A copy of a wrong state never outvotes the right one. | G A replica whose memory is wrong | ECC memory. Not covered: a leader's working state, two flipped bits in one outcome, a coin that appears. | kept | Bits were flipped in the coins of one site's shards, with up to two other sites down. They mended, and no answer was wrong (r111, r148). | `29f30df8` |
| P23 | A burst beyond capacity loses nothing. Payments wait, oldest first, or are told "try again". | G faults | It may cost changes of leader. | kept in the small | A burst of seven times the load, about 2,000 a second, lost nothing (r132). It may not have passed the capacity. | `29f30df8` |
| P24 | A group that has lost three disks for good stays stopped, and never answers from what is left. A clone made by copying files is refused, and without a partition a group keeps one leader. | G faults, A cloned machine; O The majority | | kept | With three sites restored, unpacked again or installed again, nothing was decided (r128). Beside clones no term had two leaders, and with three disks emptied nothing was decided (r141). | `29f30df8` |

### Answers (G, Pr)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P25 | No valid payment is rejected without cause. "Input absent" means that an input was spent or never made, and changes nothing. Of valid rivals that are admitted, one wins. An output can be spent as soon as its payment is confirmed. | G §2; Pr Answers | A spend that overtakes its coin's confirmation may be rejected. | **broken** | Only beside a reverted disk (r146), which is a limit. In all, each rejection had a cause. | `29f30df8` |
| P26 | A mint or redeem needs the issuer's threshold of signatures, and counts once however often it is replayed. An audit counts every one that was confirmed before the audit was asked for. | G §2, §3, stolen credential; Pr Balance | | **broken** | Only as P4. In all, every audit's totals matched the orders, and every replay was rejected. An order with one signature was refused, and one that was submitted twice counted once (by hand). | `29f30df8` |
| P27 | A replica that the majority needs catches up in about 2 s + bytes ÷ speed, and 1.5 s more for each peer with a thin link that it tries first. | G §5 | The speed is the least of the link's, 8 MiB a round trip, and the rate of applying or of transfer. | kept in part | Two sites that returned after 30 s, on links that carried four times the usual traffic, ended all doubt within 19 s (r142). The formula itself was not timed. | `29f30df8` |
| P28 | `Coins` is linearizable. It reflects every confirmation given before the call began, and a payment takes effect at one instant between its submission and its confirmation. A look-up of a locked coin waits, and says "try again" after about 3 s. | G §3; Pr Calling | Each coin is read at its own instant. | **broken** | Only as P3. In all, every look-up agreed with one instant for each payment. A look-up of locked coins said "try again" after about 3 s (r138). | `29f30df8` |
| P29 | `Outcomes` changes nothing, and never says "undecided" of a payment that any site had confirmed before the call began. Outcomes are kept for ever. "Too old to say" comes only under a retention period, and is never a rejection. | G §4; Pr Calling, Time | | **broken** | Only beside a reverted disk (r146), which is a limit. In all, "undecided" never came after a confirmation. "Too old to say" came only under a retention period, and only after it had passed (r71, not repeated). | `29f30df8` |
| P30 | A payment is admitted only while `now ≤ expiry ≤ now + window`. One that is too early gets `TOO_EARLY`, and one that is not admitted in time is `EXPIRED` for good. Once admitted it runs to its end, whatever its expiry. | Pr Time | `now` may trail by a second or two, and stands still without a majority. | kept | In each run with the examiner, payments just before and just after their window got the right answers. | `29f30df8` |
| P31 | A payment that breaks a rule of encoding, balance, value, authority, signatures or size is called invalid and is never confirmed. No valid payment is called invalid. Nothing is recorded, so a copy with good signatures can still be confirmed, and copies with different signers have one outcome. | Pr Bytes, Answers, Limits, Test vectors; G §4 | A busy validator may say "try again" first. | kept | Payments at each limit were confirmed, and those just beyond were invalid (r138). All 30 invalid test vectors got their reasons, once signed again for the cluster's network (by hand). A validator with an edited genesis does not start, since the fix of [bug 111](bugs/111-validator-with-a-wrong-genesis.md) (by hand). | `29f30df8` |
| P32 | While one group lacks a majority, payments that do not need it go on. | G §5 | Unless a rival is in doubt there, or the coordinator holds 67 million outcomes. | kept | Payments that avoid a lost shard settled in every run. | `29f30df8` |
| P33 | No client can keep a payment in doubt by sending rivals for its coins, and no coin stays locked. A payment that was refused or undone settles when it is sent again, or else expires. | G §5, Checking | The bound is statistical. The worst known is 2.1 s. | kept | No coin stayed locked. Honest payments settled within 2 s amid a flood of doomed rivals (r129). | `29f30df8` |
| P34 | An audit finishes while payments go on, and a caller waits for at most two. The sites run one every ten minutes by default. One that does not balance makes the status critical and raises the alert. | G §3, stolen credential; O Watching | A majority in every group. | kept in part | In all, no audit at a sound site took 30 s, or failed without a fault. The sites took turns at the set interval (by hand). No audit was made to fail, so the alert was not tried. | `29f30df8` |
| P35 | Any validator takes any call, in gRPC, gRPC-Web, Connect or JSON. A reason's number divided by 100 is its answer's. A stream answers each payment exactly once, responds at least every 100 ms, and counts what it has `received`. A validator with no majority says `UNAVAILABLE` within 3 s. | Pr Calling, Answers, Streams | The limits that `Info` publishes. | kept in part | Every validator answered `Info` in gRPC, gRPC-Web, Connect and JSON. A stream counted what it had received. Its responses arrived at most 106 ms apart, which the checker allows on a busy machine, so the 100 ms were not shown. With no majority, each validator said `UNAVAILABLE` within 0.5 s (r138). No stream answered twice. | `29f30df8` |
| P36 | Shards hold only 32-byte hashes, and learn neither owners nor amounts. | B ¶2; R How it works | The coin key is secret. | kept in the small | A new owner's key and amounts occurred nowhere in the leading shards' files and memory (r138). That does not test the hash itself. | `29f30df8` |

### Changing the cluster (G, C)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P37 | P1 to P7 hold while shards are added or drained and coordinators are added, under load and under any fault that Kestrel survives. A payment from before a change keeps its answer. An old copy of the map costs a retry, and never a wrong answer. A payment in a range that switches waits a few round trips. | G The promises hold…; C | A majority in each group that is touched. | kept | Shards were added and drained, and coordinators added, under faults, with no wrong answer (r105, r116). | `29f30df8` |
| P38 | A job ends without the command that began it, also after the loss of two sites or a power cut. Calling one off puts the coins back. `--dry-run` changes nothing. A drain, a removal or a revocation that would be unsafe is refused. | C Jobs and after | The map has a majority, and the new nodes have been started. | kept | Four jobs ended under faults and a power cut, and one of them was called off (r116). Seven commands with `--dry-run` left the map as it was. An unsafe drain, removal and revocation were refused (by hand). Bug 151 breaks this on a slow network, which no plan combines with a drain. | `29f30df8` |
| P39 | Any two sites can be lost at every moment of a replica's move. The move ends even if the old host is dead, and a whole site can be moved. Validators can be added, moved and removed while payments go on. | C Move a replica, Replace a site, validators | With a dead host, three healthy replicas. The swap waits for four. | kept | Replicas, validators and a dead site were moved under faults (r109, r137). Moves ended while two other sites were lost (r125), and so did those that were struck around their swaps, though payments then waited (r120). | `29f30df8` |
| P40 | Payments do not depend on the map. A lost map can be founded again while they go on. A revocation is never taken back. | C The map | Three sites answer. A change that reached none of them is lost. | kept | Payments went on without the map (r134). In r122 it went back and was founded again with two sites down, and a revocation held throughout. No plan makes a founding fail halfway, as bug 198 needs. | `29f30df8` |
| P41 | A node that the map has removed or replaced stops by itself with 0, and will not start again. A shard's replica that holds coins does not stop. Only one data directory can found each new replica. | C Starting new nodes | A revoked node does not stop by itself. | kept in part | A replica that had been moved stopped with 0, and did so again when it was restarted (by hand). Two founders of one new replica, and a removed shard that holds coins, were not tried. | `7f55f37` |

### Strangers, providers and thieves (G, O, Pr)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P42 | Every port uses mutual TLS and serves only its roles. A stranger cannot stop a node or shut others out. Its connection is closed after 15 s, and at most 16 KiB is read from it. | G strangers; O Deploying; Pr Calling | Not against a flood that fills the network, or that comes from hundreds of addresses. | kept | No stranger was held for over 15 s, and a flood of handshakes delayed no payment beyond two seconds (r129). Five credentials were tried at five calls, and each was served only in its role. At most 16,384 bytes were read from a stranger at each kind of port (by hand). | `29f30df8` |
| P43 | A revoked credential is refused at every port within about a second, on open connections too, and by the Go client. No node passes for a validator. A client takes a list of validators only from three sites, or two at its start. | G stolen credential; O Providers; C Revoke | The map has a majority. A client with no list trusts its cluster file. | kept | Revoked callers were refused at every port, also after a power cut with the map down (r125), and so was the wallet (by hand). A validator with an old map served no revoked provider (r131). A client started with three sites' validators, and not with two (r143). | `29f30df8` |
| P44 | A stolen provider's, auditor's or operator's credential cannot spend a coin, change an outcome, make a credential, take a group's majority or a shard that holds coins, or undo a revocation. Even a stolen node's cannot change the supply that an audit expects, nor stop a group for good with one forged number. | G stolen credential | A stolen node's credential can otherwise take or destroy money. | kept in part | A provider and an auditor were refused at the admin port, and an operator could not revoke a replica that the majority needed, or make a credential (by hand). Nothing was forged with a node's credential. | `7f55f37` |
| P45 | A provider is held to its rate limit, fair share and ration of dust, at the published prices, and cannot stop another provider's payments. One caller holds at most about 1.5 GiB of a validator's memory. A full shard refuses new coins, and still takes merges. | G providers; Pr What you pay for; O Providers | A provider with no limit can slow a validator, and fill the shards. | kept in part | A provider with a limit of 30 a second had 187 payments confirmed in 5.3 s, and one with a ration of 3,000 added 2,700 coins of dust. Full shards refused a split and took a merge (r138). A hog raised a validator's memory to 554 MiB (r125). | `29f30df8` |

### Operating (O, S)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P46 | Restarting one site at a time with SIGTERM keeps every payment under two seconds. Leaders hand over, and the nodes exit. | G Two seconds; O Restarts | Two sites are to spare before each. | kept | No payment passed 2 s in a rolling restart (r134). | `29f30df8` |
| P47 | No node ends by itself, except after a failed write, at an unknown format, or when the map removes it. When a fault is over, every replica becomes ready again with no help. | O Alerts, When something is lost | Three sites have their disks. | **broken** | Beside a reverted disk, the two sites with the right log did not vote again (r146). For three copied directories see P13. Both are limits. In all, no node ended by itself without a cause that this promise allows, also when its standard error or its sockets failed (r139), or tools touched its files (r119). | `29f30df8` |
| P48 | A node refuses to start with a wrong file, key, genesis or data directory, or a secret that others can read, and says which. It refuses peers of another protocol version. | O Deploying, Keys, Restarts | | kept | A second start of a node, and swapped directories, were refused by name (r131). Wrong keys, credentials, authorities, fields and modes were refused too, and so was a peer of another version (by hand, r41). Another group's log counts as damage and is replaced (r112). | `29f30df8`, `09ccde6f` |
| P49 | `kestrel status` is `critical`, with `settling` false and exit code 1, when some payments cannot settle or the money may be wrong. It is not critical while all can settle, and `healthy` only if nothing needs attention. It works without a majority. | S; O Watching | It may take 2 s of refusals or 10 s of doubt. *Gap:* a broken path shows only once payments try it. | **broken** | Beside a reverted disk the status was not critical, although the money was wrong (r146), which is a limit. It was critical while every payment settled, when three sites had [no descriptor free](#what-the-latest-check-left-open) (r122), which is under bug 150. It was also critical once beside two wrong clocks and two lost sites (r135), which is listed there too. | `29f30df8` |
| P50 | `sites_to_spare` is true: that many more sites, whichever they are, can be lost and payments go on. When it is 2, another disk can be wiped. Each node's state, and `/readyz`, mean what the reference says. | S; O Watching, A disk | The map does not count. | kept in part | In all, no status counted a site that was dead, paused or cut off (see r117). When two were to spare after a wipe or a restore, two could be lost (r124). Replicas that only their own group can reach were not tried, and nor was bug 198. | `29f30df8` |

### The wallet (W)

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P51 | `Pay` saves a payment before it sends it, so no crash loses a coin or pays twice. Its result is true: confirmed has settled, rejected never will, and any error but `ErrPending` has begun nothing. A pending payment can be finished or cancelled. Payments at the same time never share a coin. | W Paying | A call that had not returned counts as pending. | kept | In the wallets' run, 5,544 confirmed and 291 rejected results were true, and 256 calls were killed after their payment was saved. Cancellations beat 307 pending payments. Every balance was exact, and was then spent. | `29f30df8` |
| P52 | `PayRequest` pays a request at most once, and a refund is paid at most once. `Receive` succeeds only for an unspent coin of the wallet's own, at most once for each coin and request, and never for its own change. A wrong or late payment is kept, and listed as a refund. | W Paying, Being paid, books | The wallet is not a stale copy. | kept | In the wallets' run, 622 requests and 189 refunds were each paid at most once. Receipts that were repeated, altered, rejected or of the wallet's own change were refused. Wrong, late and second payments were kept as refunds. | `29f30df8` |
| P53 | A lost or damaged store is restored whole from the mirror and the phrase, pending payments included. A lost mirror loses nothing. A plain restore gives every record or fails. | W Losing things | One of the two files is sound. | kept | In the wallets' run, 46 stores and 22 mirrors were lost under load, and nothing was lost with them. Of 40 restores from a damaged mirror, ten gave every record and 30 failed. Bug 199 was not tried. | `29f30df8` |
| P54 | An old store catches up from its mirror. An old mirror, or one in use, is refused. A wallet that knows that it is stale sends nothing. A row that is altered, removed or put back gives `ErrDamaged`, and is never believed. | W A stale wallet, A damaged file | Not if both files are put back. Against a forger, only with a passphrase. | kept | In the wallets' run, 22 old stores caught up, old mirrors and those in use were refused, and a stale wallet sent nothing. Forty rows that were altered, removed or put back gave `ErrDamaged`. | `29f30df8` |
| P55 | The store's keys are hidden by the passphrase, and the mirror is wholly encrypted. A command reaches a running store only with its passphrase. | W Starting, What others can learn | The keys of rows are not hidden. | kept | In the wallets' run, no secret was found in the store, and no secret, name or address in the mirror. A running store refused twelve commands with a wrong passphrase or none. | `29f30df8` |

### The README

| | promise | where | conditions | verdict | evidence | checked at |
|---|---|---|---|---|---|---|
| P56 | `go run ./cmd/kestrel demo` starts five sites, mints, pays, has a double spend rejected and audits. Run again, it carries on with the same money. | R Try it | Go 1.26, on Linux or macOS. | kept | In a fresh clone the demo did all that, and carried on with the same money when it was run again. The JavaScript example worked against it, and so did the operating guide's deployment on loopback, without systemd (by hand). | `7f55f37` |
| P57 | `go test ./...` passes, and so do the commands under "Checking for yourself". Each test that the guarantees name exists. | R Try it; G Checking | Except the tests that are said to fail. | kept in part | Every test that the README and the guides name exists, and both `sim` commands ran with one seed. The tests themselves, `chaos`, `faults` and `planted` are left to CI. | `07984fe` |
| P58 | Each figure under "Measured" is the worst that is known, at the commit named, and the open defects list all that is known to be wrong. | R Measured, Limits | | kept in part | The README's first table agrees with [the runs behind it](bugs/63-one-fault-at-the-peak.md#runs), and every bug whose file says that it is open or partly mended is among the known issues. The figures from separate machines were not checked. | `07984fe` |

## Which single faults cost two seconds

The plan `single` gave a calm cluster 33 faults, one at a time, at 300 payments a second on cores of its own (r39). Twenty-nine cost under 1.5 s, and a killed or paused leader or site cost 0.7 to 1.0 s.
No payment that was sent to every site at once took over 1.2 s. These four passed two seconds.

| fault | payments | longest wait | what the record and the nodes' logs show |
|---|---|---|---|
| The leading site breaks a connection at one write in twenty. | 10 | 3.4 s | No leader changed. Validators at sound sites held these payments for 2.6 to 3.1 s, and a copy that went elsewhere settled in 0.3 s. |
| The leader's nearest follower loses large packets. | 10 | 2.9 s | All were sent to that site's own validator, which took up to 2.1 s to say "unavailable". |
| The leading site's links are thin. | 1 | 2.4 s | The same, in 2.2 s. New leaders were elected in 1.2 s. |
| The nearest follower's links are thin. | 2 | 2.1 s | The same, in 2.0 s. |

The check's client waits longer at one validator than [the protocol](../docs/protocol.md#staying-under-two-seconds) advises, so these are an upper bound for the Go client. Of eight faults on single paths, seven cost under 1.5 s, and the last was bug 114 (r43), which cost 3.0 s after its fix (r51).
None of this says what a fault costs at the peak rate.

The plan ran again at 150 payments a second on a very busy machine (r91). Of its first 27 faults, three passed two seconds: the leading site paused (3.7 s), partly paused (2.6 s) and thin (2.5 s).
The last six met fsyncs of about a second, caused by other work, and cost up to 8.1 s. They say little.

At `29f30df8` the plan ran at 300 payments a second (r115). One of its 33 faults passed two seconds: three payments waited up to 2.5 s while the nearest follower's links were thin. A thin leading site cost 1.98 s, and every other fault under 1.5 s.

## Every run

Each is `go run ./independent --duration 2m` with these arguments, on six cores of a busy 32-core machine. *Clusters* is how many shared those cores, of which one cluster fills about four.
*Load* is the machine's highest load average, and *late* the tester's worst timer. The *rules* are those of the checker: 9 is the 30 s, 11 the ten seconds, 12 the two seconds, 15 the status,
22 a step's own claims, and 23 the audits' time. Rules 1 to 8, 20 and 21 are about wrong answers. Only a run with "all kept" exits with 0. The *longest doubt* counts only time with a majority, and *over 2 s* only payments that met no outage, nor the five seconds after one.
Rule 15 is "not exercised" when no status fell wholly within an outage, or none in a calm. From r66 on, every run asks for both. The checker [gained rules](bugs/91-checker-passed-false-records.md) after r38. They failed no further rule in the records of r32 to r38, of which r36 was not judged again.
It gained more from r63 on, about the status and about look-ups without a majority.
From r103 on, each run had its own network namespace. Runs r103 to r114 shared the machine with other work, and r115 to r153 with four other runs of this check.

| | commit | arguments | payments | clusters | load | late | rules | longest doubt, s | over 2 s | notes |
|---|---|---|---|---|---|---|---|---|---|---|
| r32 | `7f55f37` | `--plan leaders --rate 300 --seed 940001` | 103,121 | 1 | 47 | 66ms | 9 broken; 12 missed; 15 not exercised | 32.1 | 7,434 of 56,070, to 31.4 s | Bug 105. |
| r33 | `7f55f37` | `--plan links,late --rate 600 --seed 940002` | 108,664 | 1 | 46 | 48ms | 12 missed | 22.0 | 1,648 of 62,488, to 8.9 s |  |
| r34 | `7f55f37` | `--plan overwritten,resynced,slips,copied --rate 150 --seed 940003` | 85,179 | 3 | 173 | 1.5s | 9 11 15 22 23 broken; 12 missed | 115.3 | 13,787 of 34,826, to 60.4 s | Starved by our own mistake: three clusters, a demo and a compiler shared six cores. No answer was wrong. Three copied directories stopped payments. |
| r35 | `7f55f37` | `--plan spare,unseen,jitter --rate 150 --seed 940004` | 92,148 | 3 | 173 | 1.45s | 9 11 12 15 22 23 broken | 183.0 | 27,946 of 49,856, to 172.8 s | Starved likewise, from the start of `jitter`. No answer was wrong, but a wiped site took over two minutes. |
| r36 | `7f55f37` | `--plan unpacked --rate 100 --seed 940020` | 25,389 | 3 | 173 | 146ms | 1 2 3 5 6 7 8 10 11 15 20 broken | 12.2 | 0 of 11,943 | Found [bug 110](bugs/110-bundle-unpacked-again.md). One coin was spent twice. |
| r37 | `7f55f37` | `--plan edges,clones,running-marks --rate 150 --seed 940005` | 68,094 | 2 | 165 | 490ms | 8 11 12 22 broken | 14.8 | 35 of 27,550, to 2.8 s | The cores were full. Three payments passed 10 s after an outage. Rules 8 and 22 were [faults of the new steps](changed-tests.md), and one untrue sentence about marks. |
| r38 | `7f55f37` | `--plan syscalls --rate 150 --seed 940006` | 44,329 | 2 | 165 | 225ms | 11 12 broken | 14.1 | 783 of 17,289, to 8.3 s | The cores were full. Two payments took 10.1 s, after every replica had stopped and two sites were then lost. |
| r39 | `25cd8c4` | `--plan single --rate 300 --seed 940007` | 200,161 | 1 | 85 | 74ms | 12 missed | 13.6 | 23 of 124,687, to 3.4 s | See above. |
| r40 | `780be50` | `--plan random --rate 1000 --examine --seed 940008` | 196,039 | 1 | 70 | 76ms | 12 missed; 15 not exercised | 14.1 | 1,008 of 115,423, to 7.7 s | All in one spell, with two sites thin. |
| r41 | `304083d` | `--plan overwritten,slips,copied --rate 150 --seed 940009` | 45,713 | 1 | 205 | 81ms | 9 11 22 broken; 12 missed | 45.9 | 3,986 of 18,890, to 35.0 s | Every failure was of the three copied directories. |
| r42 | `304222c` | `--plan jitter,unseen --rate 150 --seed 940010` | 26,478 | 1 | 237 | 41ms | all kept | 11.6 | 0 of 10,839 | A wiped site voted again after 4, 12 and 16 s. |
| r43 | `304222c` | `--plan paths --rate 200 --chains --seed 940011` | 80,631 | 1 | 233 | 40ms | 11 broken; 12 missed; 15 not exercised | 13.6 | 511 of 40,941, to 13.2 s | Found [bug 114](bugs/114-hung-connections-at-the-leading-site.md). |
| r44 | `b07eedf` | `--plan leaders --rate 300 --seed 940012` | 99,697 | 1 | 138 | 63ms | 9 broken; 12 missed; 15 not exercised | 33.4 | 6,892 of 54,095, to 31.0 s | Bug 105. |
| r45 | `074fbbe` | `--plan unpacked --rate 80 --seed 940013` | 21,356 | 2 | 99 | 213ms | 1 2 3 5 6 7 8 10 11 15 20 broken | 8.3 | 0 of 9,725 | Bug 110 again, before its fix. Five coins were spent twice. |
| r46 | `074fbbe` | `--plan reverted --rate 80 --seed 940014` | 21,345 | 2 | 99 | 132ms | 1 2 3 5 6 7 8 10 11 15 20 broken | 8.3 | 0 of 9,693 | One coin was spent twice, as [five sites cannot prevent](five-sites.md). |
| r47 | `90c34ef` | `--plan marks --rate 150 --log-kept-bytes 1048576 --seed 940015` | 23,884 | 2 | 99 | 208ms | 12 missed | 11.6 | 1 of 10,418, to 2.0 s |  |
| r48 | `90c34ef` | `--plan trust --rate 100 --seed 940016` | 23,892 | 2 | 99 | 121ms | all kept | 12.6 | 0 of 12,401 |  |
| r49 | `50cea5d` | `--plan clones,running-marks,spare,unpacked --rate 150 --seed 940017` | 5,937 | 1 | 30 | 19ms | spoiled |  |  | It was stopped by hand after 36 s, because its commit lacked the fix of bug 110. |
| r50 | `410246f` | `--plan unpacked,clones,running-marks,spare --rate 150 --seed 940018` | 59,768 | 1 | 54 | 121ms | all kept | 11.9 | 0 of 23,023 | Bug 110 did not show. |
| r51 | `4c247ae` | `--plan paths --rate 200 --chains --seed 940011` | 81,435 | 1 | 39 | 41ms | 12 missed; 15 not exercised | 11.9 | 68 of 40,902, to 3.0 s | The case of r43. Bug 114 did not show, but every wait over 2 s was in its step. |
| r52 | `4c247ae` | `--plan random --rate 200 --duration 90s --seed 940101` | 45,345 | 1 | 24 | 37ms | 12 missed; 15 not exercised | 13.2 | 1 of 23,672, to 3.4 s | That payment met one site thin and another silently gone. |
| r53 | `e4df687` | `--plan rehearsed --rate 300 --examine --seed 940200` | 80,929 | 1 | 104 | 74ms | all kept | 16.2 | 0 of 42,084 |  |
| r54 | `e4df687` | `--plan damage --rate 300 --log-kept-bytes 1048576 --seed 940201` | 68,462 | 1 | 104 | 64ms | 13 15 not exercised | 11.8 | 0 of 30,389 | The logs were too short for the last kind of damage. |
| r55 | `e4df687` | `--plan disks --rate 150 --seed 940202` | 51,568 | 1 | 108 | 66ms | 15 not exercised | 11.8 | 0 of 16,122 |  |
| r56 | `e4df687` | `--plan restarts --rate 200 --seed 940203` | 57,277 | 1 | 104 | 89ms | 12 missed; 15 not exercised | 12.8 | 306 of 12,145, to 4.1 s | Both spells came as two sites were killed after other restarts. |
| r57 | `e4df687` | `--plan changes --rate 300 --examine --seed 940204` | 125,570 | 1 | 119 | 184ms | 12 missed | 14.0 | 28 of 64,852, to 3.4 s | All under overlapping faults. |
| r58 | `e4df687` | `--plan moves --rate 150 --log-kept-bytes 1048576 --seed 940205` | 33,974 | 1 | 119 | 78ms | all kept | 14.2 | 0 of 17,616 |  |
| r59 | `e4df687` | `--plan clocks --rate 300 --examine --seed 940206` | 65,833 | 1 | 119 | 34ms | all kept | 13.1 | 0 of 33,712 |  |
| r60 | `e4df687` | `--plan memory --rate 150 --examine --seed 940207` | 27,691 | 1 | 119 | 49ms | 15 not exercised | 11.6 | 0 of 12,659 |  |
| r61 | `e4df687` | `--plan unpacked --rate 100 --seed 940208` | 8,208 | 1 | 119 | 64ms | 15 not exercised | 11.5 | 0 of 1,348 |  |
| r62 | `e4df687` | `--plan spare,unseen,jitter --rate 150 --seed 950000` | 47,211 | 1 | 47 | 87ms | all kept | 14.5 | 0 of 22,978 | A wiped site voted again after 6, 18 and 22 s. One replica was traced by hand for 1.5 s. |
| r63 | `12eb9ee` | `--plan scrambled --rate 100 --seed 950001` | 26,594 | 1 | 64 | 81ms | 10 15 broken | 11.8 | 0 of 8,718 | Found [bug 122](bugs/122-another-logs-files.md), whose case then moved to the plan `foreign`. Rule 15 was a fault of the new rule, which did not allow for replicas that truly differed. It is kept when the record is judged again. |
| r64 | `12eb9ee` | `--plan foreign --rate 100 --seed 950002` | 30,698 | 1 | 53 | 41ms | 9 10 11 broken; 12 missed; 8 15 not exercised | 78.8 | 3,693 of 16,653, to 72.7 s | Bug 122. The plan was cut short, since two replicas never came back. |
| r65 | `65ad599` | `--plan unpacked,running-marks,remounted,redeployed --rate 100 --seed 950003` | 31,431 | 1 | 77 | 74ms | 15 not exercised | 11.5 | 0 of 5,158 | No status fell in a calm. |
| r66 | `65ad599` | `--plan holders,sizes --rate 150 --seed 950004` | 31,803 | 1 | 62 | 97ms | 12 missed | 11.7 | 64 of 11,182, to 3.1 s | The first form of `holders` let the other sites elect a leader before the power cut, so it tested little. |
| r67 | `5c198eb` | `--plan hardware --rate 100 --seed 950005` | 25,831 | 1 | 55 | 49ms | 1 9 10 11 23 broken; 12 missed; 7 8 not exercised |  |  | Found [bug 129](bugs/129-failed-stat-stops-a-replica.md). The plan did not restart the replicas that had ended, so nothing settled again, and it was stopped by hand. Rule 1 says only that there were no final reads. |
| r68 | `8d92a22` | `--plan vouched --rate 100 --seed 950006` | 15,683 | 1 | 53 | 60ms | all kept | 11.4 | 0 of 2,703 |  |
| r69 | `8d92a22` | `--plan foreign,holders --rate 100 --seed 950007` | 21,284 | 1 | 55 | 109ms | 11 broken; 12 missed | 20.8 | 519 of 5,942, to 16.1 s | Bug 122 did not show. Bug 118 did: 545 payments passed ten seconds, up to 20.4 s. |
| r70 | `16021d3` | `--plan settings --rate 100 --seed 950008` | 25,789 | 1 | 67 | 82ms | 11 broken; 12 missed | 14.3 | 240 of 9,241, to 7.1 s | Found [bug 131](bugs/131-rankings-that-differ.md): 131 payments passed ten seconds, up to 12.1 s. Its steps with full shards never had a full leader, and became the plan `full`. |
| r71 | `40be9ec` | `--plan retention --rate 100 --seed 950009` | 17,360 | 1 | 56 | 43ms | 7 not exercised | 11.5 | 0 of 6,999 | Rule 7 wanted a final answer a minute after expiry, which this plan rules out. It no longer asks that here. |
| r72 | `5551310` | `--plan hardware --rate 100 --seed 950010` | 23,652 | 1 | 75 | 143ms | 10 broken; 12 missed | 13.7 | 187 of 8,912, to 7.5 s | Every failure was of bug 129, before its fix. That step became the plan `stats`. |
| r73 | `5551310` | `--plan syscalls --rate 150 --seed 950011` | 43,142 | 1 | 74 | 66ms | 12 missed | 11.5 | 105 of 15,392, to 2.9 s | Two sites were killed just as two others restarted. |
| r74 | `8d7e822` | `--plan random --rate 600 --examine --seed 950012` | 137,983 | 1 | 71 | 92ms | 12 missed | 16.3 | 22 of 83,550, to 4.4 s |  |
| r75 | `40c0c43` | `--plan stats,edges,full --rate 150 --seed 950013` | 45,603 | 1 | 61 | 121ms | all kept | 11.7 | 0 of 19,724 | Bug 129 did not show. |
| r76 | `23e15e2` | `--plan leaders --rate 300 --seed 950014` | 105,906 | 1 | 74 | 235ms | 9 broken; 12 missed | 35.6 | 7,200 of 56,511, to 31.3 s | Bug 105. |
| r77 | `acc8355` | `--plan settings,holders,sizes --rate 100 --seed 950008` | 39,719 | 1 | 62 | 139ms | 11 broken; 12 missed | 21.0 | 1,012 of 15,696, to 13.8 s | The seed of r70. Bug 131 did not show. Bug 118 did: 994 payments passed ten seconds, up to 20.4 s. |
| r78 | `1648baa7` | `--plan links,late --rate 600 --seed 950016` | 114,738 | 1 | 51 | 207ms | 11 broken; 12 missed | 18.5 | 432 of 64,250, to 6.4 s | Rule 11 is one payment, which the tester sent to the two thin sites seven times. |
| r79 | `3865d587` | `--plan random --rate 600 --examine --seed 826028631` | 196,571 | 1 | 216 | 1.058s | 9 11 12 15 broken | 40.3 | 20,828 of 130,246, to 32.8 s | Starved: the cores were full. Payments waited up to 33 s after faults at two sites, while one shard changed its leader six times, as in bug 75. |
| r80 | `f92d89ba` | `--plan collector,sockets --rate 100 --seed 1069494238` | 25,870 | 1 | 242 | 966ms | 10 broken | 11.9 | 0 of 5,941 | Found [bug 146](bugs/146-node-dies-with-its-logs-reader.md): 13 nodes died of a broken pipe. Failing sockets stopped no node. |
| r81 | `f92d89ba` | `--plan overwritten,resynced,mixed --rate 150 --seed 97397511` | 44,908 | 1 | 283 | 118ms | 12 broken | 11.9 | 20 of 9,721, to 2.6 s | The 20 payments came five seconds into the load, with no fault. |
| r82 | `f92d89ba` | `--plan linked --rate 100 --log-kept-bytes 1048576 --seed 557445826` | 21,332 | 1 | 163 | 112ms | all kept | 11.4 | 0 of 3,608 | A backup that lacked later files of the log counted as damage. One that had them all voted, rightly. |
| r83 | `f92d89ba` | `--plan clones --rate 100 --seed 234678671` | 26,518 | 1 | 237 | 179ms | 12 missed | 11.9 | 1 of 8,867, to 2.2 s |  |
| r84 | `f92d89ba` | `--plan ghosts,housekeeping --rate 100 --seed 449289742` | 41,688 | 1 | 376 | 467ms | 11 broken; 12 missed | 13.1 | 281 of 19,140, to 6.0 s | Seven payments took up to 11.4 s after a power cut, while 35 nodes started on six cores. No node stopped. |
| r85 | `f92d89ba` | `--plan old-map,slips --rate 100 --seed 471493855` | 39,771 | 1 | 317 | 406ms | all kept | 11.9 | 0 of 18,680 |  |
| r86 | `f92d89ba` | `--plan swaps --rate 150 --seed 841627106` | 97,229 | 1 | 436 | 526ms | 9 11 broken; 12 missed | 30.4 | 2,999 of 41,069, to 15.2 s | Three sound sites took 12 s once with the timer 111 ms late, and 23 s once while starved. [See above](#what-the-latest-check-left-open). |
| r87 | `e7076453` | `--plan lasting --rate 150 --spread --seed 173721974` | 52,743 | 1 | 302 | 625ms | 12 missed | 14.6 | 451 of 30,865, to 4.5 s |  |
| r88 | `8e68bfdb` | `--plan marks --rate 100 --log-kept-bytes 1048576 --seed 575315555` | 17,031 | 1 | 172 | 237ms | all kept | 11.5 | 0 of 7,151 |  |
| r89 | `3dbcc1e4` | `--plan trust,callers --rate 100 --seed 112758217` | 40,665 | 1 | 238 | 189ms | all kept | 12.2 | 0 of 20,289 |  |
| r90 | `cd8c8dc4` | `--plan quiet,map,descriptors --rate 100 --seed 830687279` | 33,593 | 1 | 297 | 215ms | 10 15 broken; 12 missed | 11.8 | 11 of 10,733, to 2.4 s | The status was falsely critical ([see above](#what-the-latest-check-left-open)). Three replicas with no free descriptor exited with 1 on SIGTERM, as in r19. |
| r91 | `117d91eb` | `--plan single --rate 150 --seed 73527654` | 120,732 | 1 | 551 | 525ms | 9 11 12 15 broken | 30.5 | 6,275 of 74,509, to 25.0 s | Its waits are spoiled from the 28th fault on, when other work made fsyncs take up to 2.8 s. The status was then critical with no fault, as in bug 150. |
| r92 | `82a1bb73` | `--plan paths --rate 150 --chains --seed 575442466` | 68,378 | 1 | 486 | 409ms | 11 12 15 broken | 21.3 | 3,675 of 36,270, to 15.8 s | Its waits are spoiled likewise, by fsyncs of up to 2.9 s. |
| r93 | `faf489ee` | `--plan recovery --rate 150 --seed 471633946` | 39,148 | 1 | 212 | 204ms | all kept | 14.8 | 0 of 18,328 |  |
| r94 | `1f346f66` | `--plan collector --rate 100 --seed 253124457` | 12,444 | 1 | 143 | 523ms | 11 not exercised | 11.4 | 0 of 1,930 | Bug 146 did not show. The plan has no fault that leaves three sites sound. |
| r95 | `21b76bc4` | `--plan distant,strangers --rate 150 --seed 558520403` | 43,831 | 1 | 206 | 818ms | all kept | 12.0 | 0 of 11,441 | With round trips of 4 s no leader changed and 587 payments were confirmed, but some took over 40 s. |
| r96 | `21b76bc4` | `--plan tools --rate 100 --seed 270580870` | 19,823 | 1 | 294 | 199ms | 14 not exercised | 11.8 | 0 of 9,042 | Its moves had no faults in the middle. |
| r97 | `21b76bc4` | `--plan copied --rate 100 --seed 961520035` | 13,815 | 1 | 303 | 368ms | 9 11 22 broken; 12 missed | 47.6 | 2,700 of 4,777, to 35.1 s | Three copied directories stopped payments until the originals were put back, which is a limit. |
| r98 | `21b76bc4` | `--plan reverted --rate 80 --seed 624364077` | 22,449 | 1 | 268 | 74ms | 1 2 3 5 6 7 8 10 11 15 20 broken | 9.8 | 0 of 10,425 | Three coins were spent twice, as [five sites cannot prevent](five-sites.md). The plan was cut short, since two sites never voted again. |
| r99 | `e69f21ba` | `--plan holders,sizes --rate 100 --seed 1005686016` | 28,989 | 1 | 466 | 198ms | 11 broken; 12 missed | 23.6 | 1,573 of 11,459, to 18.5 s | Bug 118 cost up to 23 s. Two sites that lose certain sizes cost 13 s, as in bug 94. |
| r100 | `9092f0a0` | `--plan leaders --rate 150 --seed 534372` | 61,892 | 1 | 401 | 419ms | 9 broken; 12 missed | 33.6 | 4,138 of 32,149, to 32.3 s | Bug 105. |
| r101 | `a6e427ce` | `--plan links,late --rate 600 --seed 281757536` | 121,239 | 1 | 230 | 427ms | 12 missed | 19.1 | 588 of 70,133, to 7.1 s |  |
| r102 | `66e5fd9d` | `--plan rehearsed --rate 150 --examine --seed 285536572` | 58,521 | 1 | 121 | 315ms | 12 missed | 14.3 | 7 of 30,659, to 2.2 s | The seven came as two sites were killed. |
| r103 | `09ccde6f` | `--plan disks --rate 150 --chains --seed 637105096` | 74,967 | 1 | 139 | 135ms | all kept | 12.0 | 0 of 23,521 |  |
| r104 | `09ccde6f` | `--plan restarts --rate 200 --spread --seed 781023465` | 67,037 | 1 | 183 | 219ms | 11 broken; 12 missed | 12.0 | 66 of 15,294, to 2.8 s | Seven payments took up to 11.2 s, as two sites restarted after every node had. This may be bug 75. |
| r105 | `09ccde6f` | `--plan changes --rate 300 --examine --chains --log-kept-bytes 1048576 --seed 169781470` | 183,627 | 1 | 132 | 304ms | 12 missed | 14.9 | 49 of 86,603, to 2.4 s | All under overlapping faults. |
| r106 | `09ccde6f` | `--plan damage --rate 300 --examine --seed 811619581` | 84,575 | 1 | 106 | 249ms | all kept | 11.6 | 0 of 36,498 |  |
| r107 | `09ccde6f` | `--plan clocks --rate 300 --examine --chains --seed 335022895` | 88,629 | 1 | 302 | 686ms | 12 broken | 13.3 | 24 of 40,946, to 2.7 s | Three payments took up to 2.06 s with no fault, on an overloaded machine. |
| r108 | `09ccde6f` | `--plan random --rate 600 --examine --chains --log-kept-bytes 1048576 --seed 548050788` | 148,972 | 1 | 170 | 254ms | 12 missed | 16.8 | 133 of 83,356, to 5.4 s | All under overlapping faults. |
| r109 | `09ccde6f` | `--plan moves,marks --rate 150 --examine --spread --seed 912587559` | 75,334 | 1 | 151 | 248ms | all kept | 11.9 | 0 of 34,167 | The marks were damaged after the moves. |
| r110 | `09ccde6f` | `--plan swaps --rate 200 --log-kept-bytes 1048576 --seed 579215430` | 59,194 | 1 | 143 | 263ms | 12 missed | 11.9 | 6 of 21,638, to 2.5 s |  |
| r111 | `09ccde6f` | `--plan memory,syscalls --rate 100 --log-kept-bytes 1048576 --seed 5865015` | 52,159 | 1 | 227 | 289ms | 10 broken; 12 missed | 11.6 | 115 of 19,765, to 3.4 s | Rule 10 is [a fault of the check](#what-the-latest-check-left-open): `strace` could not attach once. |
| r112 | `09ccde6f` | `--plan remounted,vouched,foreign --rate 100 --spread --seed 411877961` | 46,437 | 1 | 389 | 639ms | 12 missed | 12.9 | 252 of 15,990, to 3.5 s | Fsyncs took up to a second. |
| r113 | `09ccde6f` | `--plan scrambled --rate 100 --log-kept-bytes 1048576 --seed 453399104` | 21,137 | 1 | 139 | 175ms | 11 broken; 12 missed | 11.9 | 11 of 5,556, to 2.7 s | One payment took 10.02 s. Two shards elected their leaders five seconds after a power cut ended. |
| r114 | `09ccde6f` | `--plan hardware --rate 100 --seed 1640940` | 23,438 | 1 | 84 | 103ms | all kept | 11.4 | 0 of 9,001 |  |
| r115 | `29f30df8` | `--plan single --rate 300 --seed 670955984` | 201,634 | 1 | 205 | 145ms | 12 missed | 12.5 | 3 of 125,135, to 2.5 s | [See above](#which-single-faults-cost-two-seconds). |
| r116 | `29f30df8` | `--plan changes --rate 300 --examine --seed 746438397` | 152,158 | 1 | 205 | 224ms | 12 missed | 14.9 | 444 of 80,343, to 3.6 s | All under overlapping faults. |
| r117 | `29f30df8` | `--plan spare,unseen,jitter --rate 150 --seed 348033615` | 50,728 | 1 | 205 | 197ms | all kept | 13.4 | 0 of 24,349 |  |
| r118 | `29f30df8` | `--plan leaders --rate 300 --seed 305886677` | 109,336 | 1 | 191 | 1.12s | 9 11 broken; 12 missed | 36.0 | 7,994 of 58,720, to 36.0 s | Bug 105. One payment also took 10.4 s beside three sound sites. |
| r119 | `29f30df8` | `--plan ghosts,housekeeping --rate 100 --seed 516626177` | 37,074 | 1 | 205 | 162ms | all kept | 12.0 | 0 of 16,279 |  |
| r120 | `29f30df8` | `--plan swaps --rate 300 --seed 460801303` | 133,364 | 1 | 199 | 291ms | 11 broken; 12 missed | 16.3 | 1,734 of 57,795, to 9.8 s | Three sound sites took 15.6 s. [See above](#what-the-latest-check-left-open). |
| r121 | `29f30df8` | `--plan lasting --rate 300 --spread --seed 137707804` | 110,638 | 1 | 188 | 400ms | 12 missed | 13.5 | 42 of 66,420, to 2.8 s |  |
| r122 | `29f30df8` | `--plan quiet,map,descriptors --rate 150 --seed 36066520` | 44,021 | 1 | 179 | 373ms | 10 15 broken | 11.9 | 0 of 13,676 | The status was falsely critical (bug 150). Eight replicas with no free descriptor exited with 1 on SIGTERM. |
| r123 | `29f30df8` | `--plan paths --rate 200 --chains --seed 997410934` | 82,734 | 1 | 179 | 48ms | 12 missed | 12.1 | 40 of 41,606, to 2.8 s | All while connections hung (bug 63). |
| r124 | `29f30df8` | `--plan disks --rate 150 --seed 125351360` | 71,856 | 1 | 179 | 180ms | 11 22 broken | 12.3 | 0 of 23,232 | A shard with one checkpoint left [stalled for 40 s](#what-the-latest-check-left-open), and one payment then took 10.1 s. |
| r125 | `29f30df8` | `--plan trust,callers --rate 100 --seed 976105631` | 37,620 | 1 | 153 | 116ms | all kept | 11.9 | 0 of 18,359 |  |
| r126 | `29f30df8` | `--plan syscalls --rate 150 --seed 527581187` | 43,985 | 1 | 149 | 232ms | 10 broken; 12 missed | 11.8 | 129 of 16,076, to 3.0 s | Rule 10 is the same fault of the check as in r111. |
| r127 | `29f30df8` | `--plan restarts --rate 200 --seed 731973873` | 63,173 | 1 | 144 | 230ms | 12 missed | 12.0 | 514 of 15,021, to 5.2 s |  |
| r128 | `29f30df8` | `--plan unpacked,running-marks,remounted,redeployed --rate 100 --seed 362568422` | 34,152 | 1 | 144 | 190ms | all kept | 11.8 | 0 of 6,380 |  |
| r129 | `29f30df8` | `--plan distant,strangers --rate 200 --seed 665558448` | 58,266 | 1 | 133 | 223ms | all kept | 11.8 | 0 of 15,357 |  |
| r130 | `29f30df8` | `--plan overwritten,resynced,mixed --rate 150 --seed 321540593` | 43,282 | 1 | 125 | 104ms | 12 missed | 12.0 | 4 of 9,062, to 2.1 s |  |
| r131 | `29f30df8` | `--plan old-map,slips --rate 150 --seed 24368412` | 48,699 | 1 | 127 | 117ms | all kept | 12.3 | 0 of 23,040 |  |
| r132 | `29f30df8` | `--plan recovery --rate 300 --seed 595624077` | 72,754 | 1 | 123 | 184ms | all kept | 12.2 | 0 of 34,249 |  |
| r133 | `29f30df8` | `--plan random --rate 600 --examine --seed 356662896` | 141,970 | 1 | 127 | 253ms | 11 broken; 12 missed | 13.1 | 98 of 80,353, to 2.7 s | Three payments took up to 10.7 s, beside two sites with overlapping faults. |
| r134 | `29f30df8` | `--plan rehearsed --rate 300 --examine --seed 757913794` | 96,193 | 1 | 157 | 134ms | all kept | 16.1 | 0 of 51,008 |  |
| r135 | `29f30df8` | `--plan clocks --rate 300 --examine --seed 433983690` | 72,535 | 1 | 157 | 146ms | 15 broken | 12.9 | 0 of 35,812 | One status was [falsely critical](#what-the-latest-check-left-open). |
| r136 | `29f30df8` | `--plan damage --rate 300 --seed 825433086` | 87,297 | 1 | 157 | 184ms | all kept | 11.4 | 0 of 39,081 |  |
| r137 | `29f30df8` | `--plan moves --rate 150 --log-kept-bytes 1048576 --seed 872119717` | 41,564 | 1 | 157 | 324ms | all kept | 16.0 | 0 of 22,490 |  |
| r138 | `29f30df8` | `--plan edges,full --rate 150 --seed 112185337` | 42,765 | 1 | 157 | 101ms | all kept | 11.9 | 0 of 17,869 |  |
| r139 | `29f30df8` | `--plan collector,sockets --rate 100 --seed 164399327` | 23,880 | 1 | 155 | 199ms | all kept | 11.2 | 0 of 4,636 |  |
| r140 | `29f30df8` | `--plan linked --rate 100 --log-kept-bytes 1048576 --seed 871887882` | 20,323 | 1 | 155 | 306ms | all kept | 11.9 | 0 of 3,151 |  |
| r141 | `29f30df8` | `--plan clones --rate 150 --seed 954831592` | 36,418 | 1 | 130 | 185ms | all kept | 11.8 | 0 of 12,333 |  |
| r142 | `29f30df8` | `--plan links,late --rate 600 --seed 250236437` | 116,824 | 1 | 130 | 173ms | 12 missed | 18.5 | 560 of 66,268, to 7.9 s | All while two sites were thin (bug 63). |
| r143 | `29f30df8` | `--plan tools --rate 150 --seed 155120489` | 27,797 | 1 | 130 | 154ms | 14 not exercised | 11.5 | 0 of 12,471 | Its moves had no faults in the middle. |
| r144 | `29f30df8` | `--plan holders,sizes --rate 100 --seed 359988807` | 26,391 | 1 | 124 | 140ms | 11 broken; 12 missed | 19.7 | 1,191 of 10,237, to 14.3 s | Bug 118 cost up to 19.6 s. |
| r145 | `29f30df8` | `--plan hardware --rate 100 --seed 590226097` | 22,805 | 1 | 123 | 134ms | all kept | 11.1 | 0 of 8,457 |  |
| r146 | `29f30df8` | `--plan reverted --rate 80 --seed 37260947` | 22,274 | 1 | 163 | 40ms | 1 2 3 5 6 7 8 10 11 15 20 broken | 8.1 | 0 of 10,268 | Four coins were spent twice, as [five sites cannot prevent](five-sites.md). The plan was cut short, since two sites never voted again. |
| r147 | `29f30df8` | `--plan scrambled --rate 100 --seed 204416286` | 23,486 | 1 | 163 | 205ms | 11 broken; 12 missed | 12.1 | 111 of 7,031, to 4.8 s | Eighteen payments took up to 10.7 s after power cuts. |
| r148 | `29f30df8` | `--plan memory --rate 150 --examine --seed 360510419` | 33,557 | 1 | 163 | 251ms | all kept | 11.7 | 0 of 15,143 |  |
| r149 | `29f30df8` | `--plan marks --rate 150 --log-kept-bytes 1048576 --seed 753994439` | 24,330 | 1 | 163 | 147ms | all kept | 11.6 | 0 of 10,320 |  |
| r150 | `29f30df8` | `--plan settings --rate 100 --seed 478515394` | 20,388 | 1 | 163 | 204ms | all kept | 18.2 | 0 of 7,730 |  |
| r151 | `29f30df8` | `--plan retention --rate 100 --seed 114426316` | 14,498 | 1 | 141 | 67ms | not finished |  |  | It was stopped when time ran out. It has no final reads and left payments open, which fails rules 1, 9 and 10. No answer up to then was wrong. |
| r152 | `29f30df8` | `--plan vouched --rate 100 --seed 780558079` | 13,679 | 1 | 141 | 299ms | not finished |  |  | It was stopped when time ran out. It has no final reads and left payments open, which fails rules 1, 9 and 10. No answer up to then was wrong. |
| r153 | `29f30df8` | `--plan foreign,stats --rate 100 --seed 697073826` | 13,144 | 1 | 141 | 49ms | not finished |  |  | It was stopped when time ran out. It has no final reads and left payments open, which fails rules 1, 9 and 10. No answer up to then was wrong. |
| r154 | `29f30df8` | `--plan retention --rate 100 --seed 813008708` | | 1 | | | all kept | | | Four runs shared the machine, with eight cores each. |
| r155 | `29f30df8` | `--plan vouched --rate 100 --seed 1057416864` | | 1 | | | all kept | | | Four runs shared the machine, with eight cores each. |
| r156 | `29f30df8` | `--plan foreign,stats --rate 100 --seed 92311316` | | 1 | | | all kept | | | Four runs shared the machine, with eight cores each. |
| r157 | `29f30df8` | `--plan copied --rate 150 --seed 302167334` | | 1 | | | 9 11 22 broken; 12 missed | | | Four runs shared the machine, with eight cores each. Three copied directories stopped payments until the originals were put back, which is a limit. No answer was wrong. |

The trials by hand ran at `7f55f37`, and found [bug 111](bugs/111-validator-with-a-wrong-genesis.md). Its case and the test vectors ran at `304083d`. A first round of 30 killed `pay` commands was spoiled, since each died before it had opened its wallet.

A data directory now has two small marks that are not empty. They do not weaken the check's damage: it picks checkpoints, manifests and logs by name, with the same seven kinds and the same draw as at `f4573d5`.
It therefore never touched a mark, which the new plan `marks` does.

## The first check

The runs up to r31 met the commits that became `bb55f52`. Runs r02 to r23 each shared their cores with another. Only r23 gave a wrong answer. This page's history has their figures.

| | commit | arguments | rules | notes |
|---|---|---|---|---|
| r01 | `845d15c` | `--plan random --rate 1000 --seed 930001` | 12 missed; 15 not exercised | Alone on its cores, with the checker as it was before bug 91. |
| r02 | `148d039` | `--plan rehearsed --rate 300 --examine --seed 930002` | 12 missed |  |
| r03 | `148d039` | `--plan clocks --rate 300 --examine --seed 930003` | 12 missed; 15 not exercised |  |
| r04 | `fc2bda0` | `--plan leaders --rate 300 --seed 930004` | 9 11 broken; 12 missed | Each new leader was killed for 24 s, and then two sites. Rule 9 counts that time now, since each group always had three replicas running. |
| r05 | `fc2bda0` | `--plan changes --rate 300 --examine --seed 930005` | 11 12 broken | The most starved run. The slowest with three sound sites came just after a power cut, and ten spells passed 2 s with no fault but a job. |
| r06 | `fc2bda0` | `--plan distant,strangers --rate 200 --seed 930006` | 11 22 broken | A silent stranger was held for 30.4 s (bug 86). With round trips of 4 s about one payment in five settled. Two faults of the check [were mended](changed-tests.md) after it. |
| r07 | `1c74d99` | `--plan spare,unseen --rate 200 --seed 930007` | all kept | Bug 51 did not show. |
| r08 | `1c74d99` | `--plan restarts --rate 200 --seed 930008` | 12 missed |  |
| r09 | `fa397fe` | `--plan paths --rate 200 --chains --seed 930009` | 5 broken; 12 missed | Rule 5 was [the checker's own fault](changed-tests.md). The mended checker finds it kept in the same record. |
| r10 | `9136283` | `--plan overwritten,resynced,mixed --rate 150 --seed 930010` | 12 missed | Bug 44 did not show. |
| r11 | `0126945` | `--plan old-map,slips,copied --rate 150 --seed 930011` | 9 11 22 broken; 12 missed | Found [bug 100](bugs/100-backup-copied-over-running-replica.md). Three copied directories stopped payments until the originals were put back. Bug 83 did not show. |
| r12 | `0126945` | `--plan tools --rate 150 --seed 930012` | 14 not exercised | Its moves had no faults in the middle. |
| r13 | `b5a519e` | `--plan links,late --rate 600 --seed 930013` | 11 broken; 12 missed | The 12.6 s were of a payment that the tester sent to the two thin sites eight times. In `late`, doubt ended in 21 s. |
| r14 | `c248c3a` | `--plan jitter --rate 300 --seed 930014` | 12 missed; 15 not exercised | A wiped site voted again after 9, 52 and 110 s, with 0, 20 and 40 ms of jitter (bug 74). |
| r15 | `1bbeb5d` | `--plan disks --rate 150 --seed 930015` | 11 broken; 12 missed | One rival waited 10.5 s, while all five sites kept restarting. |
| r16 | `572a062` | `--plan trust,callers --rate 150 --seed 930016` | 12 broken | The 50 payments came five seconds after a power cut. |
| r17 | `a856182` | `--plan damage --rate 300 --log-kept-bytes 100000 --seed 930017` | spoiled | No node started, because so small a `log_kept_bytes` is now refused. |
| r18 | `16d40ca` | `--plan moves --rate 150 --log-kept-bytes 100000 --seed 930018` | spoiled | The same. It was stopped by hand. |
| r19 | `ed3813f` | `--plan quiet,map,descriptors --rate 150 --seed 930019` | 10 11 broken; 12 missed | Five replicas with no free descriptor exited with 1 on SIGTERM, and then started normally. No promise gives that exit code, and the documents warn of it. |
| r20 | `72a75b0` | `--plan moves --rate 150 --log-kept-bytes 1048576 --seed 930020` | 12 missed |  |
| r21 | `cd89a56` | `--plan memory --rate 150 --examine --seed 930021` | 12 missed |  |
| r22 | `cd89a56` | `--plan damage --rate 300 --log-kept-bytes 1048576 --seed 930022` | 12 missed; 13 not exercised | The logs were too short for the last kind of damage. |
| r23 | `f635670` | `--plan reverted --rate 150 --seed 930023` | 1 2 3 5 6 7 8 9 10 11 12 15 20 broken | Coins were spent twice, as [five sites cannot prevent](five-sites.md). It was stopped by hand, so it has no final reads, and rules 1, 9 and 12 say nothing. |
| r24 | `81adfa3` | `--plan swaps --rate 300 --seed 930024` | 15 not exercised | Forty moves were struck around their swaps. |
| r25 | `81adfa3` | `--plan links,late --rate 600 --seed 930025` | 15 broken; 12 missed | Found [bug 104](bugs/104-hand-over-looks-critical.md). In `late`, doubt ended in 20 s. |
| r26 | `81adfa3` | `--plan slips,overwritten,strangers --rate 150 --seed 930011` | all kept | The seed of r11. Bugs 44, 86 and 100 did not show. |
| r27 | `81adfa3` | `--plan random --rate 1000 --examine --seed 930027` | 12 missed |  |
| r28 | `c392e10` | `--plan leaders --rate 300 --seed 930028` | 9 broken; 12 missed; 15 not exercised | As r04, with idle cores: 105 new leaders were killed in 24 s, and then two sites. |
| r29 | `c392e10` | `--plan lasting --rate 300 --spread --seed 930029` | 12 missed |  |
| r30 | `c392e10` | `--plan recovery --rate 300 --seed 930030` | all kept |  |
| r31 | `918e70e` | `--plan jitter --rate 300 --seed 930031` | 15 not exercised | A wiped site voted again after 5, 12 and 26 s (bug 74). |
