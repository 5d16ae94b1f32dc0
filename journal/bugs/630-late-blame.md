# 630. Blame that waits in a thin link unseats the shards' next leaders

Mended. 2027-01-08. No answer was wrong.

## How it showed

In [the fourth full-size run](../runs/full-size.md), `thin` took 2.4 s. The shards had new leaders at a sound site after 0.9 s. Four of them handed over again within the next 1.2 s, one of them twice, for "somebody waits in vain".

## Cause

A coordinator's blame of a shard named no leader. The thin machine's frames took seconds to arrive, and a new leader ignores blame only for 300 ms.
The logs do not say who sent the blame, so we infer that from the times.

## Fix

Blame names the newest term that its sender has heard of, and a replica in a later term ignores it. Followers give their term in each answer to a probe, so a leader that nobody can reach is still blamed.

`TestLateBlameSparesAShardsNextLeader` fails without that. The planted bug is `late-blame-unseats-the-successor`.
