# 1423. A reclaim never finds an old capture under a rate limit

Mended. 2027-01-09. It was a known limit, and an open lead.

## How it showed

Each repeat asked about the same coins, and ran out of time.

## Cause

The search has up to 50,000 questions, and began afresh in each call.

## Fix

It saves how far it has come, and begins with few questions at a time.

## Tests

`TestRepeatsOfAReclaimFindAnOldCaptureUnderALowLimit`.

## Cost

Up to eight more rounds of questions, and a row while the search is unfinished.

## Attack

A second reader's report: "Only read. A resumed search forgets that some outcomes were pruned; no wrong answer was shown."
