# 1501. While a shard is away, overlapping audits take over a minute to say "try again"

Mended. 2027-01-09.

## How it showed

An outside test of the core asked for an audit at one site, and for another every 8 s at a second, while a shard had no majority. The first was answered after 72 s.

## Cause

The coordinator cuts a stuck audit short for the next caller. The auditor took the new number for progress, and also its new reading of the other shards. It took the time that it had waited for a round trip.

## Fix

The time without progress carries over to the new number, until a shard that was unread gives something. The round trip is bounded by what has been measured.
The outside test now gets its answer after 12 s. `TestStartingOverIsNoProgressWhileAShardIsAway` fails without the fix.

## Cost

A caller who joins a stuck audit at the same validator shares its "try again", and so may get that in under ten seconds.

## Attack
