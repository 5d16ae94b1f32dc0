# 1503. Rot in old outcomes goes unseen for months

Mended, within a bound. 2027-01-09. It is the replicas' side of K128, which a review of the documents listed.

## Cause

A scrub read one piece at a time, however long the history, and so took a day for each 0.45 TB.

## Fix

A pass that falls behind a schedule of one week reads up to 16 pieces at a time. `TestAScrubOfALongHistoryEndsInTime` fails without that.

## Cost

A replica with over 3 TB reads them once a week, at up to 80 MiB a second.

## What is left

A pass still takes longer if the device cannot deliver that, or beyond 50 TB for one replica at best. An idle group steps less often, and reaches less. Nothing was run at such sizes.

## Attack
