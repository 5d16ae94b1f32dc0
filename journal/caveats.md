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
