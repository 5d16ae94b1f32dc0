# A review of settings, credentials, clocks, names and upgrades

2027-01-08. A model that wrote none of this work read it, and then used it as an operator would, from the manual.
It covers [settings](settings.md), [credentials](credentials.md), [clocks that are ahead](clocks-ahead.md), [dialling](dialling.md) and [levels](levels.md).

## What did not hold

| find | now |
|---|---|
| [293](bugs/293-longer-retention-ignored-after-a-leap.md): after a leap of log time, a longer retention was ignored. | mended |
| [294](bugs/294-longer-retention-deletes-at-once.md): a longer retention, set while all clocks were ahead, deleted every outcome. | mended |
| [295](bugs/295-hosts-file-misread.md): a hosts file was silently misread. | mended |
| [296](bugs/296-new-provider-is-denied.md): a provider was denied just after `credential issue`. In three tries, 5, 5 and 3 sites denied it. | mended |
| [297](bugs/297-operator-cannot-list-itself.md): an operator could not list its own credential, which is a step of the upgrade. | mended |
| The upgrade's manual never made the anchors' directory, so its step 4 failed with payments stopped. | corrected |

## What held under systemd

Five hosts were namespaces of one machine, each with its own systemd and data disk. bccdaaf2 founded the cluster with `--issuer-key` and `--hosts`, and its wallet made every payment.
Each row ran once, with at most one payment at a time.

| tried | seen |
|---|---|
| `node --check` beside one host's running old nodes, and then the restart. Three sites had a directory for anchors, one had `data`, and one kept its old units. | Payments waited for the fifth site, as the status said. Then it was healthy, and the old `wallet`, `mint`, `audit` and `status` worked. |
| With two sites off, the other three were restarted, and then crashed and booted with no way to resolve names. | A payment settled 1 s after the starts, and 2 s after the boots. A crash here empties `/run`, and keeps the page cache and the boot id. |
| The anchors' mount failed, or their directory was under `/tmp`, or the units were not written again. | The node did not start, and gave a cause. Under `/tmp` it says only that the directory is missing. |
| One host set `outcome_retention_seconds = 30`, and the others restarted. | All five kept an outcome that had expired 450 s before. |
| A rolling upgrade to the tests' next release, without one site. | 180 payments were confirmed, the slowest in 0.43 s. |
| The wrong release was started after `finalise`. | It exited with 78. A new unit left it stopped, and an old unit restarted it every second. Both came back with the right release. |
| Two sites, and then three, ran a build whose replicas' clocks were a year ahead. | Two moved nothing. After three were corrected, the old wallet paid, and a coordinator that was added took the same log time. The audit balanced. |
| `addresses.json` was empty, cut short, of the wrong type, a directory, or gave another host's address. | The status stayed healthy. Nodes mended a garbled file and a false one. |
| 24 JSON calls, most with a field that was missing, null, misnamed or repeated. About 15 mistyped or repeated commands. | Each was refused with its cause, or did what the manual says. |

`TestALeadShrinksThroughRestartsAndTwoWrongClocks` adds that restarts and two wrong clocks cannot keep log time ahead.
We only read the median memory limit: it sets a flag in the leader's votes, and is in no shard's log entry.

## What stays

- A `Coins` question without `index` asks about output 0, and so may hear "absent". Protobuf's own JSON leaves out a zero, so that cannot be refused.
- Outcomes that are made while log time is ahead are kept longer by that lead. After a leap of a year, a retention frees no more room for a year.
- Meanwhile `issuer sign` shows when an order is void by log time, which is later than the true moment.
- From reading: if a host's saved address refuses connections and the name server takes over 100 ms, that dial fails, though the name has a good address.

Not tried: load, malformed calls in binary gRPC, and commands that are killed half way.
