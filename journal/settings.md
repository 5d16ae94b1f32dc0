# What one host's settings can change

## The problem

Every host has its own copy of the cluster file, and a group's leader acted on its own. So one host's retention [deleted every site's history](bugs/207-one-hosts-retention.md).
We then followed every other setting to the code that reads it.

## Retention

| option | verdict |
|---|---|
| Keep it in the files, and prune by the longest period of the five. | A slip in a template reaches all five at once, and a site that is away has no say. |
| Put it in the map, with the date on which a cut begins. | One wrong clock at the map's leader, or three at the coordinators, skips the delay. A leader with an old copy carries out a cut that was called off. |
| Put it in the map, and have the map's leader count the delay down. | Chosen. |

Only the last was built. A cut is a job, so the status, the console, `watch` and `call-off` needed nothing new. Each replica of the map times an hour by its monotonic clock, from when it saw the last
signed version of the wait, and the leader then logs what is left. That takes 24 versions, and a restart can only lengthen it. Coordinators see only the period in force.

The floor is seven days, so that a provider that was down over a long weekend still learns its outcomes. At 147 GB a day that is about 1 TB at each site. A period needs its unit, and "m" is none, since the
slip that we saw was 30 meant as days. Tests of whole clusters need short periods through the real command. So a trial can be founded with a shorter day, and no command changes that afterwards.

## Every setting

The verdicts are from reading the code, unless a test or a plan of the independent check is named.

| setting | what one host's value can do | verdict |
|---|---|---|
| `outcome_retention_seconds` | It deleted outcomes everywhere. | **Moved into the map.** |
| `shard_memory_limit_bytes`, as the point at which a shard is full | It [refused all payments that add coins](bugs/251-one-hosts-memory-limit.md), or let the shard outgrow the other hosts. | **The group goes by the median.** It describes a machine, so it stays in the file. |
| the same, as a bound on the heap and on an audit's view | That replica is slow, or drops its view. | Its own node. |
| the same, as a job's measure of room | A drain or a move is refused or waits. One that is wrongly allowed ends in a full shard. | No coin or outcome is at stake, and an operator begins each job. |
| `dust_coins_per_day`, and its default from the memory limit | That validator lets more dust in, or says "try again" sooner. | A ration is by definition one validator's. One that is set in the map overrides it. |
| `audit_every_seconds` | That site audits more or less often, and its audits may leave out another site. | The other four keep their turns, and no result changes. |
| `peak_payments_per_second` | While it leads, it hands over sooner or later. | Time only. |
| `log_kept_bytes` | A peer that is behind fetches a checkpoint in place of the log. | Time only. |
| `transfer_bytes_per_second` | It fetches faster or slower. | Time only. |
| `[leaders]` | Another site leads. | Time only; the plan `settings`. |
| `[nodes]`, `shaper` | It cannot reach a node. Certificates name nodes, so it reaches no wrong one. Clients take a list only from several sites. | A broken link; the plan `settings`. |
| `version`, and each field of `[genesis]` | The node does not start. Its certificate, its disk and its peers all name the digest. | Refused. |
| `coin.key`, `tag.key` | The same, by their fingerprints. | Refused. |
| `map.json` | An edited copy is refused, and with none a coordinator deletes nothing. An old copy has a period that was once in force, until any peer gives it a newer one. | Signed by three sites. |
| `--cluster`, `--name`, `--generation`, `--data` | They choose the files above. Another replica's directory is refused, and an empty one is a lost disk. | Its own node. |
| the place of anchors, and `RUNTIME_DIRECTORY` | A replica that finds no anchor waits for its peers. An anchor that is reverted with its data proves too much. | One of the restart rule's stated limits. |
| `--log-level`, and Go's own variables, such as `GOMAXPROCS` and `GOMEMLIMIT` | Its log, and its speed. | Its own node. |

For the memory limit we also weighed a field in the heartbeat, and a new message between a shard's replicas. Heartbeats are too large already, and a limit changes only at a restart,
so reading the peers' reports every ten seconds is enough and changes no format.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

The retention period counts from a payment's expiry, and must be at least seven days. A cluster of bccdaaf2 deletes nothing from its upgrade until `upgrade finalise`. An older outcome is deleted at all five sites, for good, and its
payment is answered "too old to say". So choose a period longer than any provider waits before it asks.
Before `upgrade finalise`, each new leader counts the period afresh.
Outcomes are kept longer by any time in which their coordinator had no leader, or its leader could not reach the map, and by as much as [the agreed time was ahead](../docs/protocol.md) when they were made.

A longer period takes effect at once. A shorter one is a job that first waits for a day, whatever any clock is set to. That day is counted in hours, and only while the map has a majority.
Calling the job off, or setting another period, ends it. To rehearse this quickly, found a trial with `kestrel init --trial-day-seconds 2`.
