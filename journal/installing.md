# A release that installs, and what operators tripped over

2027-01-08. Current.

**Problem.** The only way to get Kestrel was to clone and build it. Someone who followed the manual also met a missing `chown`, a status that said HEALTHY with 1 MB free, and no way to ask about one payment.

| question | chosen | rejected, and why |
|---|---|---|
| What builds a release? | A short script, with nFPM pinned in a module of its own. It builds a clean clone, so the working tree cannot leak in. | GoReleaser, which has far more dependencies for the same seven files. |
| Where do the nodes' units come from? | From each host's bundle. The package has the users, `kestrel.target` and the backup's unit. | Templates in the package. A node's unit names its anchors and archive, so each would still need a generated part, and a host with older units would have two for one node. |
| Who sets owners? | `kestrel unpack`, which also refuses a bundle that is stale or another host's. | One more step in the manual, to be done fifteen times in a rotation. |
| Does the package restart nodes? | No. | Unattended upgrades could restart three sites at once. |
| How does the status learn of a full disk? | The replica that it stopped keeps its admin port open for ten seconds. | Refusing to start without room, when a start may be what frees some. |
| When is a disk filling? | By the lowest readings of the two halves of up to six hours. | A line through all readings, which checkpoints tilt. |
| How are stages timed? | Once for each request or batch, weighted by its payments. A payment costs one comparison. | Four more readings of the clock for each payment. |

`deploy/hosts_test.sh` follows the manual on six hosts under systemd 252: install, power cut, upgrade, renewal, rotation and full disks. That took 63 s on a busy machine.
The archives for macOS and arm64 are built, and have never been run.
