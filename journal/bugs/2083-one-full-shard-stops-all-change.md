# 2083. One full shard stops every payment that gives change

Mended. 2027-01-09. An outside test of the core found it on real processes. Nothing was lost.

## How it showed

With one of two shards full, all of 60 payments with one input and two outputs got `SHARD_FULL`, even those that did not touch it (SE10, W8).

## Cause

The coordinator refused any payment with more outputs than inputs while any shard was full.

## Fix

It refuses such a payment only if it also has more outputs than inputs at a shard that is full. As before, a payment with no more outputs than inputs is taken wherever its coins fall, since merges must be.

## Cost

While a shard is full, the coordinator looks up the owner of such a payment's hashes once for each full shard.

## Tests

`TestAFullShardRefusesOnlyPaymentsThatAddToIt` fails without the fix. In the outside test, 35 of the 60 now settle.

## Attack

On real processes the full shard went on growing: [bug 2200](2200-a-full-shard-keeps-growing.md), which changed the rule for payments with as many outputs as inputs. Mixed releases were only read for: the leader refuses before anything is logged, so no replica applies a log differently.
