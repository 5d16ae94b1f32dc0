# The documents' caveats, one by one

The first release's README, guarantees and operator's guide admitted many things. We asked of each whether it is a loss, a wrong answer or a leak under default settings.
This page has the verdicts of 2027-01-08. "Planned" means that it needs a feature of its own, which has been designed and not built.

| caveat | is it one? | verdict |
|---|---|---|
| A reverted disk, a clone or a false `vouch` spends a coin twice. | A loss. | The restart rule is replaced: bugs 201 to 205. Its own limits stay. |
| A disk ignores fsync. | A loss. | It stays. No program can tell. |
| The check on founding is lost once three sites are installed again. | Wrong answers. | Mended: [bug 252](bugs/252-second-founding.md). Four sites with only their first bundles and no anchors, cut off from the fifth, still cannot be told from a new cluster. |
| That check does not cover a map that is founded again. | No. | The map holds no money, and nodes refuse a version that does not follow from their signed copies. |
| The provider `default` has no limit. | A leak. | Mended. A production cluster gives it 1,000 a second at each validator. |
| `init` accepts two sites on one host. | A wrong status. | Mended, by name and by address. Two addresses of one machine still pass. |
| The status overstates the spare sites after a failed `refound-map`. | A wrong status. | Mended: [bug 198](bugs/198-failed-founding-shuts-out-validators.md). |
| Nodes that took a failed founding's map admit whoever was revoked since. | No coin or answer. | It stays, as for any node that is cut off from the map. The status names those nodes and the cure. |
| Every copy of the cluster file must be the same. | A loss. | Mended: [bugs 207 and 251](settings.md). |
| Three clocks that run ahead expire payments for good. | Wrong answers. | Bug 219. |
| A wallet has no mirror, and an old file pays twice. | A loss. | Bug 211. |
| Bugs 118, 163, 197 and 200. | A loss, stalls and an unbounded log. | They go with the old restart rule. |
| Bugs 190 and 199. | No money is lost. | See their own pages. |
| There is no backup, and a group that loses three disks stays stopped. | A loss. | Planned: backup and restore. |
| History fills the disks. | A leak. | Planned: an archive. Deleting by default would break the promise that answers are final. |
| With the issuer's wallet and last order lost, nothing can be minted. | A loss. | Planned: the ledger keeps its last orders. |
| A wallet's files never shrink. | A leak. | Planned, with the banks' service. |
| No key can be rotated, and the authority expires. | A stop after ten years. | Planned: renewal, a change of issuer and new coin keys. |
| A stolen node's credential makes money, and a thief can steer `refound-map`. | A theft. | Planned for validators and for `refound-map`. Five sites cannot outvote a replica that lies. |
| The status is critical on a very slow network (bug 150). | A wrong status, on the safe side. | Planned, with the work on failover. |
| Bugs 63, 75, 93, 94, 101, 105, 151, 158, 180 and 181; a returning majority must fetch; floods; a long outage stops sealing. | Time only. | No final answer changes. |
| A validator that restarts grants its ration of dust afresh, and a limited provider fills the shards in days. | Bounded. | A full shard refuses new coins and loses none, and an alert comes first. |
| A spend of an output that is not yet confirmed may be rejected for good, and a look-up of several coins is no snapshot. | No. | Each answer was true at its instant. |
| Memory must be error-correcting, and a bug can make all five replicas wrong alike. | Beyond any setting. | It stays. |
| There is no upgrade without stopping, and the units were never run under systemd. | No. | Planned: levels, and a test under systemd. |

## The known issues, once those features were built

Only a disk that ignores fsync may stay, and [the restart rule's](anchors.md) four limits. Those are: three sites are stale at once without evidence; the operator's word is false;
a durable anchor goes back with its data; and a snapshot includes a machine's memory. We went through the known issues again for anything else.

| caveat | is it one? | verdict |
|---|---|---|
| A longer retention is ignored while every clock is ahead. | A loss of answers. | Mended: [bug 681](bugs/681-longer-retention-under-clocks-that-stay-ahead.md). |
| A backup is behind without saying so. | A wrong status. | Mended: [bug 682](bugs/682-backup-behind-lagging-replicas.md). |
| A backup begins a new store where nothing is mounted. | A loss. | Mended: [bug 683](bugs/683-new-store-under-a-mount.md). |
| A list that is edited and renamed is paid again. | Paid twice. | Mended where the wallet can tell: [bug 684](bugs/684-corrected-list-pays-again.md), and see below. |
| Four sites that are installed again found a new cluster. | A loss. | The first limit: see below. |
| A wallet's store and mirror both go back. | Paid or sold twice. | The third limit: see below. |
| Time locks open early after a restore. | No. | See below. |
| A false `--destroyed`, snapshots of retired hosts, or a second store with a second `offline/` allow two ledgers. | A loss. | The first is a false word. In the others, all that recorded the restore has gone back. A cluster that is cut off cannot be told from one that is gone. |
| A restore's machine has a wrong clock. | No. | The plan prints the new cluster's time, and lists each claim that it refuses as too late. A clock that is ahead looks just like a long outage. |
| Three disks of a group are lost, with no backup or no claims. | A loss. | The bytes exist nowhere. To confirm a payment only once the backup has it would make the store a sixth site that must never fail. |
| A payee that knows the payer's address can guess the change. | It tells the value of one coin. | It stays, as trap F9 of the payment's format foresaw. Only change to a fresh key prevents it, and Kestrel's wallet does not do that. |
| The cache keeps a note for each wallet. | Bounded. | One small file for each wallet that a user has made. |

**Four sites from their first bundles.** A bundle is an image of a site's disk on its first day. Installing it again, with no anchor left, is a revert without evidence, and here four sites have one.
They hold the very bytes that they held at the first start, and hear as little from the fifth. So any rule that lets four sites start a new cluster lets these start too.
Asking for all five would only move the line to five, and would keep a restored cluster from starting while a site is down. Bundles that expire would rest on a clock, and would still allow it in their first days.
Any trace is enough: the fifth site's answer, or two sites' `founder-*` files or anchors (`TestFourSitesThatAreFoundedAgainBesideTheirAnchorsDecideNothing`).

**A wallet that goes back whole.** The mirror is the wallet's anchor. If the machine is reverted, nothing on it knows of the later sale. Nor does the cluster, which never sees a receipt or a caller's key.
The wallet notices as soon as it meets a coin that its lost self has spent, but a sale spends nothing. The cure is a mirror on another device, which only the owner can name. No coin is doubled.

**Lists.** January's wages, corrected, look just like February's. Once January's are all paid, only the payer knows which it is. A new key is the payer's word that a list is new, as it is for a single payment.

**Time locks.** A lock is judged by the cluster's time, which a restore moves one window ahead so that no payment of the old cluster can settle in the new one. Both clauses of a reservation move together,
so exactly one party can spend it, and every answer is true by the time that `Info` tells. The only other way is to stop all payments for one more window, in which the same deadlines would pass. An operator who prefers that starts the nodes later.
