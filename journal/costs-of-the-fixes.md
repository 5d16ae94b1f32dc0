# What the fixes since f4573d5 cost

2027-01-06. Current. Each [bug's file](bugs) has the details. The figures also include 60776bc, which held work on speed as well as fixes.

## Time and processors

These ran in turn on a quiet 32-core machine, at 170,000 payments a second with no fault. [Bug 63](bugs/63-one-fault-at-the-peak.md#runs) lists every run.
The step to that load overloaded f4573d5 in all five of its runs, so its row has the three with the fewest refusals.

| commit | median wait | longest wait | processor time for a payment | bytes between sites |
|---|---|---|---|---|
| f4573d5 | 182 to 251 ms | 10.5 to 26.5 s, in all five | 71 to 74 µs | 756 to 770 |
| bd76ea4 | 180 to 226 ms | 1.1 to 3.4 s | 84 to 89 µs | 838 to 855 |

A later series had three runs of each commit, in turn. The host held back one or two cores during the first pair.

| commit | median wait, ms | longest wait, s | processor time for a payment, µs | bytes between sites |
|---|---|---|---|---|
| f4573d5 | 368, 179, 214 | 15.7, 0.7, 16.2 | 84, 73, 77 | 765, 762, 754 |
| b40cc58 | 216, 182, 185 | 1.3, 1.4, 1.2 | 85, 90, 92 | 844, 863, 862 |

The next series had `payday` with links of 1,224 Mbit/s, with no fault and with two sites lost. The host held back about half a core at most.

| commit | fault | median wait, ms | longest wait, s | processor time for a payment, µs | bytes between sites |
|---|---|---|---|---|---|
| f4573d5 | none | 322, 172, 174 | 18.2, 7.8, 1.3 | 76, 66, 68 | 754, 760, 762 |
| 21b76bc | none | 169, 169, 170 | 1.0, 1.0, 0.9 | 88, 89, 88 | 867, 869, 869 |
| f4573d5 | `two-sites` | 210, 205, 221 | 2.3, 2.2, 1.6 | 69, 69, 68 | 766, 764, 763 |
| 21b76bc | `two-sites` | 219, 226, 258 | 2.03, 1.8, 2.07 | 80, 80, 80 | 826, 823, 814 |

The last series was the same, at the last commit that changed the product. The host held back 1.8 cores in the first runs of f4573d5, and under 0.4 in the others. No payment was unanswered or wrongly answered.

| commit | fault | median wait, ms | longest wait, s | processor time for a payment, µs | bytes between sites |
|---|---|---|---|---|---|
| f4573d5 | none | 1,043, 170, 193 | 30.3, 1.2, 11.6 | 101, 68, 73 | 735, 761, 761 |
| 29f30df | none | 178, 172, 175 | 0.97, 1.00, 1.04 | 89, 90, 90 | 865, 867, 868 |
| f4573d5 | `two-sites` | 347, 213, 365 | 16.7, 11.4, 20.6 | 80, 72, 80 | 771, 762, 777 |
| 29f30df | `two-sites` | 250, 267, 237 | 1.98, 2.66, 1.75 | 81, 82, 82 | 818, 813, 823 |

With no fault, 99% of the waits at 29f30df were within 614, 682 and 646 ms.

So a payment takes about 30% more processor time than it did, and 14% more bytes.

Two fixes slow every payment. Only leaders now answer ([55](bugs/55-one-replicas-word.md)), which takes the simulated median from 69 to 113 ms.
Every append to a log takes a second sync ([44](bugs/44-restored-backup-passes-for-the-original.md) and [58](bugs/58-power-cut-hides-damage.md)), which takes its median from 0.9 to 1.5 ms.

## Availability

- Asking about a recent payment, or about a coin, needs a round of consensus, and a planned hand-over delays payments for longer ([101](bugs/101-slow-hand-over.md)).
- **A group that must poll waits until the newest log has crossed its holder's link,** however thin that is. A megabyte behind 48 KiB a second takes 35 s ([118](bugs/118-poll-waits-for-a-faulty-holder.md), from [102](bugs/102-poll-gives-up-on-a-sound-holder.md)).
- **A restart that needs a poll takes five seconds, and not two, beside a site that has vanished or is frozen,** and up to four round trips beside a far one ([162](bugs/162-poll-ends-before-connections-open.md)).
- **Beside two silent sites, a restart on a lossy network takes 18 to 32 s, where it took 7 to 13** ([197](bugs/197-interruptions-hold-up-a-poll.md), from [183](bugs/183-interrupted-poll-passes-over-a-far-holder.md)). Beside a link that keeps breaking it takes about 9 s, and not 6.5.
- A fork that a failed `refound-map` leaves lasts until the command is run again, and the map takes no change meanwhile ([186](bugs/186-failed-founding-takes-effect-later.md)).
- A wallet does not change its mirror, or finish such a change, while the old one is in its place but cannot be marked ([175](bugs/175-two-mirrors-restore.md)). With a short admission window, a client starts a round trip later ([174](bugs/174-small-clock-error-and-a-short-window.md)).
- A new link between replicas has all its spare connections after about 30 round trips, and not two, and much later if they open slowly. A failover before then may have to open some ([163](bugs/163-own-traffic-hides-a-thin-holder.md)).
- While many payments wait for rivals in an outage, a new one that spends their coins is told to try again, and they end up to five seconds later ([70](bugs/70-rivals-in-an-outage.md), [108](bugs/108-admitted-payment-expires.md)).
- If `refound-map` fails after it has read the nodes' copies, the old map takes no change for a minute, not even a revocation ([170](bugs/170-refounding-takes-back-a-revocation.md)).
- A founding that failed can leave the map forked, and then nothing can be changed until `refound-map` is run again ([186](bugs/186-failed-founding-takes-effect-later.md), [187](bugs/187-founding-from-the-rival-that-answers-first.md)).
- A slow leader is replaced later while its followers are noisy, or all links are slow ([75](bugs/75-scarce-processors.md), [98](bugs/98-slow-cluster-loses-its-leader.md)). A sound one may be moved needlessly ([72](bugs/72-leader-that-cannot-serve.md), [114](bugs/114-hung-connections-at-the-leading-site.md)).
- **A new cluster needs four of its five sites for its first start** ([110](bugs/110-bundle-unpacked-again.md)).
- Windows open more slowly on paths that jitter or lose packets, which lengthened the longest waits there by 13 to 23% in their model ([119](bugs/119-burst-evicts-a-shards-leader.md)).
- Some elections wait for one more write at each voter ([121](bugs/121-forgotten-vote-is-cast-again.md)), and a voter that hears a newer log refuses some candidates that Raft would accept ([127](bugs/127-voter-has-not-heard-of-the-poll.md)).
- While all links or three disks are slow, and for a little while afterwards, a poll waits longer for dead sites and a failed leader is replaced later ([120](bugs/120-restart-on-a-slow-network.md), [125](bugs/125-equally-slow-disks.md)). So do the timers of audits and of moves ([126](bugs/126-audits-on-a-slow-network.md), [130](bugs/130-drains-on-a-slow-network.md)).
- A validator that reaches admin ports at fewer than three sites starts two seconds later ([83](bugs/83-revocation-fails.md)). A replica whose device cannot list its files waits for it ([129](bugs/129-failed-stat-stops-a-replica.md)).
- Under overload, a new payment may wait two seconds in its client, behind older ones ([63](bugs/63-one-fault-at-the-peak.md)). A client starts 250 ms later while a site is silent ([97](bugs/97-two-revoked-validators.md)).
- A replica whose bundle was unpacked again waits at its next start for another node's copy of the map ([138](bugs/138-bundle-of-a-new-replica-unpacked-again.md)). A status may take one more survey while the map's replicas are silent ([140](bugs/140-status-goes-by-an-old-map.md)).
- On a slow network the status can take nine seconds longer, and a range that meets a fault while it is paused stays so for longer ([150](bugs/150-false-alarm-on-a-slow-network.md), [151](bugs/151-pause-is-too-short-under-load.md)).
- The status takes three seconds when a way between two groups is cut ([103](bugs/103-walled-off-followers-look-spare.md)).
- A directory that was restored in place no longer votes until three other sites are up, or an operator vouches for it (44).
- A log may grow beyond `log_kept_bytes` while its replica fetches a checkpoint, or its group has no witness ([77](bugs/77-repairs-that-never-end.md), [95](bugs/95-three-faulty-copies.md)).
- A client tries every site before an audit fails ([133](bugs/133-audit-stays-at-a-cut-off-site.md)), and every validator before a question does ([154](bugs/154-one-validator-hides-its-site.md)), so both fail later in an outage. It starts a round trip later while any site's clock is wrong ([143](bugs/143-client-shares-a-wrong-clock.md)).
- A client takes two seconds longer to give up on a silent address, and `Dial` can take 18 s to fail ([156](bugs/156-no-client-on-a-slow-network.md)).
- While the sites' clocks are split, a running client may learn of a change of validators up to five seconds later ([143](bugs/143-client-shares-a-wrong-clock.md)). A payment waits for change in flight rather than spend a prepared order's coins ([168](bugs/168-merge-voids-an-order.md)).
- One owner's wallet holds at most 2^63 ([169](bugs/169-balance-wraps.md)), and a mirror's path must be UTF-8 ([167](bugs/167-mirrors-path-is-changed.md)).
- A wallet that cannot mark its old mirror as replaced does not open until that file is mended or removed ([175](bugs/175-two-mirrors-restore.md)).
- A new provider has a rate limit ([86](bugs/86-small-holes.md)), and callers get less of a validator while others hold much ([82](bugs/82-callers-exhaust-memory.md)).
- A wallet that has lost history doubts old receipts, refunds and requests, and its owner must settle those by hand ([47](bugs/47-stale-wallet-sells-twice.md)).

## Formats and protocols

**A cluster from f4573d5, bb55f52 or e4df687 cannot be carried forward.** Its cluster file, its credentials or its logs are refused, and its data is left alone.

| what | change | bugs |
|---|---|---|
| a coin's hash | `layout_version` is 4 | [84](bugs/84-stolen-validator.md) |
| messages between nodes | `protocol.Version` is 11, where it was 6 | 55, 62, 63, 72, 83, 94, 99, 102, 103, 110, 114, 117, 125, 131, [139](bugs/139-version-was-not-raised.md), 148 and others |
| the coordinators' and shards' logs and checkpoints | version 9 | 55 |
| a data directory | two small files name the end of the log, and four more record which peers have been founded | 44, 58, 110 |
| a log's records | format 2, which names their replica | [122](bugs/122-another-logs-files.md) |
| a manifest, and the `founding` file | the first lists the founders that have run, and the second names its replica and cluster | [110](bugs/110-bundle-unpacked-again.md) |
| the map, and `Info` | format 3; `Info` carries a signed list of the validators | [97](bugs/97-two-revoked-validators.md) |
| the admin port | an answer may ask a node that has moved for its copy of the map | [136](bugs/136-returning-site-cannot-find-the-map.md) |
| a job's bundle | its copy of the map is `bundle-map.json` | [138](bugs/138-bundle-of-a-new-replica-unpacked-again.md) |
| systemd units | each generation of a node has its own, `kestrel-NAME.JOB.service` | [137](bugs/137-move-within-a-host.md) |
| the certificate authority | its name includes the genesis | [111](bugs/111-validator-with-a-wrong-genesis.md) |
| a wallet's store | version 5; one of version 4 still opens, and must not go back | [48](bugs/48-salvage-pays-twice.md) |
| a wallet's store and mirror | each names the mirrors that the store has had, and a mirror says if it is unfinished, and which it replaces or is replaced by; older files still open | [157](bugs/157-old-store-calls-its-mirror-old.md), [165](bugs/165-abandoned-mirror-is-trusted.md), [175](bugs/175-two-mirrors-restore.md) |
| a mirror's head | it may name its successor, and the mirror that it replaces; older files still open | [175](bugs/175-two-mirrors-restore.md) |
| `GET /map` at the admin port | an optional `unless` asks for any other version, even an earlier one | [187](bugs/187-founding-from-the-rival-that-answers-first.md) |
| a payment request | it says when it was made | 47 |
| the providers' port | no P-384 or P-521 key exchange, and no protobuf groups | [81](bugs/81-costly-handshakes.md), 82 |
