# Where anchors live, and what the operator sees

2027-01-08.

## The problem

A group decides with three proven voters, or else with all five sites. A replica stays proven through a restart if its log holds the record that its anchor names.
No rule can both resume with three sites after a reboot and survive a reverted disk, so the operator must say which storage can be trusted.

The prototype had a flag, `kestrel node --durable-anchors DIR`, and otherwise wrote to `/dev/shm`. Its review and its tests showed what was missing.

- Nothing made a production cluster choose, so "three sites lose power and two return" silently stopped being a 30-second fault.
- A map that was founded again had the identities of the one before, and so met its predecessor's anchors.
- The offline `vouch` lifted a bar, and the anchor put it back at the next start.
- Nobody removed anchors. About a quarter of an hour of test runs left 1,073 in `/dev/shm`.

## Where the choice is kept

| option | verdict |
|---|---|
| a key in `cluster.toml` | Released callers refuse unknown keys, and a new bundle replaces a host's file. |
| the map | The map's own replicas need the choice before the map has a majority. A stolen operator's credential could also assert things about disks. |
| a flag of `kestrel node` | One start without the flag leaves the durable anchor at an old record. A snapshot of that moment is then proven for ever. |
| one file for each host | A trial has all five sites in one directory, and people copy a node's directory without its neighbours. |
| **a file in each replica's directory** | Chosen. It travels with the credential. A missing file means `memory`, which is right for a released cluster. |

A bundle has `bundle-anchors.toml`, and `kestrel anchors` writes `anchors.toml`, which wins. So unpacking a bundle again cannot bring back `data` at a site that has since begun to take snapshots.

**Changing the place removes the old anchor.** A snapshot from just before the change names the old place, and the anchor there matches it exactly.
That is why the change is a command, which holds the replicas stopped. For the same reason a replica refuses to start without its durable directory, and does not fall back on memory.

**`data` is the node's directory, and not the data directory.** The data stays one flat directory, and an anchor beside it still shows a data disk that was not mounted.
A backup of the host carries that anchor along, so a durable anchor never proves a directory that is a copy.

**A separate device** is judged by its device number. That cannot see two volumes that one snapshot covers, which is what the operator asserts.

**New replicas** take what their site's other replicas report, and the command says so. If those are silent or differ, they get `memory`.
Remembering the choice of `init` was simpler, but would hand out `data` after a site had withdrawn it.

## The anchor in memory

The prototype gave each unit its own `RuntimeDirectory`. But `kestrel vouch` runs outside the unit, and would have looked in `/dev/shm`.
So all replicas share `/run/kestrel`, and any process uses that if its user owns it. A container needs only that one mount. Validators' units have none, or systemd would give the directory to their user.

## Clusters on one machine

| option | verdict |
|---|---|
| anchors in the cluster's directory | A restored backup of the demo would be proven, and the benchmark would write to a disk where production writes to memory. |
| remove them when the cluster stops | Built first. Every stop was then a reboot, so a demo that lost one replica's data between two runs would wait for a word. |
| **move them into the directory when it stops** | Chosen. They are saved as a manifest, which knows itself from a copy. A link among the anchors lets the next local cluster sweep up after a program that was killed. |

The faults `vanish`, `two-sites` and `roll-back` now remove the anchors in memory. Before, every "power cut" was a kill, which the new rule survives too easily.

## The word

`kestrel vouch` takes `--site` or `--name`, with the one released flag, `--current-and-only-copy`. Both forms assert the same two things.
For a site it speaks to each replica's admin port, and to the new host of one that is moving. Where the word completes a majority, it repeats until the replica follows a leader, since a nonce on its way can undo it.
It gives up on a replica that falls silent, because the word was not given for whichever disk that comes back with.
The offline form rewrites both anchors as vouched for. Removing them would lift the bar too, but three moved sites would then need a second word.

## The status

The status works out the rule again from the reports. A risk is no fault, so `reboots` never changes the level. `may_reboot` is stricter than "no wait afterwards": payments must also go on while the site is down.
A replica that is about to rely on its durable anchor counts as proven there, or the status would ask for a word during the second in which none is needed.

Our first version counted every replica that answered the operator. A chaos run then waited for 31 s with no advice: one proven site was cut off from its peers, one was dead, and a third had rebooted.
A replica now counts only if it is linked to one that is linked to a majority.

## Measured

All five sites lose power under the chaos load, at about 490 payments a second, and three return. The longest wait from their return was 3.3 s with `data`.
With `memory` it was 3.2 s, with a script that gave the word as soon as the status asked. Those are single runs on three shared cores.

We have not tried a real reboot, systemd, a container or macOS. The units have only been read by `systemd-analyze verify`, and the code for macOS is only compiled.
