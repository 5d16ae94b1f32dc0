# Making the large size fit

2027-01-10. Current. It amends [how many groups a site needs](sizing.md) and [audits of billions](audits-of-billions.md).

The large size is a million payments a second among 8 billion coins, on 20 hosts a site with eight cores and 32 GiB each.

## The layout

`init` stopped at shards of 16 GiB, which made 27 of them for 20 hosts. It then fell back to 56 of 8 GiB. It gathered all leaders at one site unless it was told the link's speed, and it placed shards away from validators.

| option | shards | why not |
|---|---|---|
| a shard, a validator and half a coordinator on every host | 20 | Checkers would share hosts with validators, and leaders of shards with those of coordinators. |
| **shards that fill their hosts, beside a validator** | **16 of 500 million coins** | |
| six large validators a site | 16 | A coordinator would have 30 callers and not 80, but an audit would cross the links between hosts, at a quarter of the speed. |

The other four hosts run ten coordinators and four checkers. Placement counts, for each of the 16 ways to lose at most two sites, the replicas on a host that would lead together. No two do, in this layout.
The numbers are calculated, from the costs of single nodes.

## Funding

`kestrel-lab fund` took up to 130 s for 267 million coins a host. One goroutine put each coin in a table at a random place, built the index, and then wrote the images with a sync for each MiB.
It now makes the ballast a range at a time on all cores, and writes each run of ranges straight to a blob, with one sync. 125 million coins, nearly all ballast, took 3.0 s on four cores, or 1.3 GB/s.
Owned coins still cost every host a hash each.
