# 111. A validator with a wrong genesis starts, and calls valid payments invalid

Open. 2027-01-05.

## How it showed

By hand, at `7f55f37`, on a cluster that was deployed as [the operating guide](../../docs/operating.md) says. One validator was restarted with `issuer_threshold = 3` in its copy of `cluster.toml`,
where the cluster has 2. It started, and logged that its peers had another genesis. It then answered a well-signed mint with `ANSWER_INVALID` and `REASON_BAD_AUTHORITY`. Another validator gave the same bytes a final answer.
It also starts with another `admission_window_seconds`, or another `network`. With another network it lets no provider in.

That breaks P48 of [the frozen promises](../promises.md), by which a node refuses to start with a wrong genesis, and P31, by which no valid payment is called invalid.
A replica that has run is refused in the same case, because its data directory names the genesis.

## Cause

This is judged from outside. Nothing in a validator's own directory seems to be compared with the whole genesis, and it judges payments though no coordinator has accepted it.

## Fix

None yet.

## What a user would see, and what to do

One validator is never ready, logs "its genesis differs from this node's", and calls mints and redeems invalid. No money is lost. Never edit the genesis, and give every host the same cluster file.

## Attack

Not yet made.
