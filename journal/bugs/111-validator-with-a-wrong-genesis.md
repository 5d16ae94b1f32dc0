# 111. A validator with a wrong genesis starts, and calls valid payments invalid

Mended. 2027-01-05.

## How it showed

By hand, at `7f55f37`, on a cluster that was deployed as [the operating guide](../../docs/operating.md) says. One validator was restarted with `issuer_threshold = 3` in its copy of `cluster.toml`,
where the cluster has 2. It started, and logged that its peers had another genesis. It then answered a well-signed mint with `ANSWER_INVALID` and `REASON_BAD_AUTHORITY`. Another validator gave the same bytes a final answer.
It also starts with another `admission_window_seconds`, or another `network`. With another network it lets no provider in.

That breaks P48 of [the frozen promises](../promises.md), by which a node refuses to start with a wrong genesis, and P31, by which no valid payment is called invalid.
A replica that has run is refused in the same case, because its data directory names the genesis.

## Cause

Only a replica's data directory named the genesis. A validator has none, and a replica that has yet to run would have founded its directory with the wrong one.

## Fix

The name of the cluster's certificate authority now includes a digest of the genesis, so every credential names it. A node compares that with its cluster file before it opens a port.
We did not put the digest in the map, since a node must start when its copy of the map is lost or damaged.

At first the digest left out `minted`, which only the lab sets, after the credentials are made. A validator with another `minted` then still started. The digest now covers it, and the lab makes the credentials again.

## Tests

`TestNoNodeStartsWithAnEditedGenesis` has the three edits that showed the bug, and one of `minted`, which failed until the digest covered it.

## Cost

The credentials of a cluster that an earlier release made are refused, with a clear error. [The map's format](97-two-revoked-validators.md#cost) refuses such a cluster already. So are those of a cluster that the lab funded before the digest covered `minted`.

## Attack

A second reader made 18 edits, which cover every field of the genesis, and started each of the four roles with each, the replicas both on an empty and on a used directory.
Each was refused with a clear error before it wrote anything, except for two. Another `minted` let a validator and an empty replica start, which is now mended and was run again. Issuer's keys in another order are the same genesis.
