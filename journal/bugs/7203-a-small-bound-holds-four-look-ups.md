# 7203. The simulator's small bound held only four look-ups

Mended. 2027-01-10. No answer was wrong, and no real cluster has such a bound.

## How it showed

At 6bc268c5, in `sim --level 3 --seed 7200003104`, look-ups were still being answered 30 s after the healing. The one shard answered a steady 32 a second throughout, and had nearly cleared them.

## Cause

One seed in four lets a shard hold 50 hashes of look-ups, where a real one holds 262,144. At level 3 each look-up counted for at least 16, so that bound held four of them. At earlier levels it holds up to 50.

## The mend

A look-up counts for at least a 16,384th of the bound. That is 16 hashes in a real shard, as before, and one in such a seed.
**So only the simulator's runs change, and they are easier at level 3:** they have the room that they had when their limit of 30 s was set. The bound still fills, since one large look-up passes it.

## Test

`TestAsManySmallLookUpsWaitAsTheBoundHasHashesOrPlaces`, and the seed in `TestSeedsThatOnceFailedByWaiting`.
