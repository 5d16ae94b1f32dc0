# A second reading of the licence, the archive in S3 and the long log

2027-01-10. A second reader, who wrote none of it, looked for a loss, a wrong answer, old data that does not open, and a documented procedure that no longer works.

## Found

| fault | what was done |
|---|---|
| An order's exact time was wrong by the cluster's present lead. | Mended: [6830](bugs/6830-orders-time-depends-on-when-it-is-asked.md). |
| Long logs could leave too little room for a volume, at all sites at once. | Mended, but for small disks: [6831](bugs/6831-long-logs-leave-no-room-for-a-volume.md). |
| A restore now needs an operator's credential, which the manual did not list. With only what it listed, `kestrel licence` failed. | The manual and the changelog say so. |
| The manual said to do nothing while coordinators wait for a build's date. They ask for their licences only after that, and would have waited for ever. | It says to run the command again. |

## Tried on real processes

No test runs `kestrel licence` itself, since the lab's clusters are trials. So we followed the manual once by hand, with 25 nodes on loopback, an issuer's own key, no systemd and no load.
The new cluster waited, and settled test payments once it was licensed. Five kept bundles were refused. A restore from the backup, with one site away, was licensed and settled them too.

## Read, with no fault found

| part | why it holds |
|---|---|
| the licence | A token is saved before it is granted, and only an operator may deliver it. Added nodes and a map that is founded again get no `licence.txt`, so an earlier release still unpacks their bundles during an upgrade. |
| the map's backups | The verb and the field need level 3, only the map's own replicas may give it, and it names the version that it follows. |
| the bucket | A volume leaves the disk only after an uncached reading has matched its checksum, and its stub is synced. Only `NoSuchKey` or a short part counts as damage. Whatever a window gives is checked by its reader. |
| `copyRuns` | Runs are listed in order, none after a failed write, and each must lead on from the one before. |
| moves in slices | Changes are noted for every moving range, read or not, and the last chunk's digest covers the whole. |
| audits and loading | A reply is copied before it is folded, and before its pieces' memory is used again. A slot is refilled only once every builder has played it. |
| health checks | They give a node's name, and whether it is ready. Every other path still needs a certificate. |

We did not run S3, an upgrade, or a restore by a wrong clock.

## The mint after a restore

The simulator's `checkCoins` now repeats `issuer expect` when its first mint expires. Does that hide a fault?
The command changes only which issuer a coordinator expects. A log can expect only one that a map has named, and the present holders are then meant to sign nothing but the change.
So a restored cluster whose log awaits a successor is right to hold a mint back, and the harness lacked the operator who calls that off.
But the repeat also hands every node a new map, which could have freed a node that was stuck for another reason. It is now made only in seeds that have successions.
