# 2420. Padding takes a part of a link that a burst has filled

Mended. 2027-01-10. A whole run of CI found it. No answer was wrong.

## How it showed

`TestABurstEvictsNobody` had a longest wait of 3,006 ms, where it allows 3,000. The host took 9% of the time during that job, but calm runs came near the limit too.

## Cause

We logged the coordinator's windows, and the bytes on each path. The leading site's link is full from the start of the burst to the end of its backlog, so the longest wait is the time in which that link carries 20,000 payments.
The client's changes of [2060](2060-thin-uplink-recovers-late.md) have no part in it, and no timer has.

A busy node pads its spare connections once, so that a failover finds their windows open. The burst's traffic both opened more such connections and paid for their padding.
Only padding that the rating paid for yielded to a queue. So padding took 5 to 10% of the link just when payments were waiting for it.

## Fix

A busy node sends no padding while most of its connections in use to other sites show a queue of over 20 ms, nor for a second after.

| on real processes, two clusters on six cores | runs | longest waits, s |
|---|---|---|
| before 2060 | 2 | 2.45 and 2.87 |
| before this fix | 10 | 2.44 to 2.96, and 2.75 at the median |
| with it | 7 | 2.42 to 2.67, and 2.57 at the median |
| with no padding at all in the burst | 3 | 2.34, 2.34 and 2.92 |

The machine was crowded, and the table leaves out five runs that had an eviction. One before 2060 took 6.6 s, one before the fix 1.9 s, and one with no padding 3.6 s.
Two with the fix ran side by side while the machine stood still for half a second, and took 11 and 12 s.
So we froze all nodes for half a second in the burst, four times each: 3.7 to 6.0 s before the fix, and 3.4 to 6.1 s with it. One run of each had evictions.
The test itself, alone on six cores, took 2.34, 2.35 and 2.68 s. It failed once, with 5.8 s, on six cores that another cluster's start and a compiler had taken: payments waited a second before the burst began.

## What is left

A payment costs the leading site about 700 bytes, nearly all for four copies of each log. So the link carries 2.1 times the steady load, where the script says 2.5, and the wait cannot be much under 2.35 s.
A validator at the leading site sends little to other sites, and so may still make one write of padding a second.

Followers could pass entries on during a burst, as they do after a failover, which would nearly halve those bytes. That was not built: it would also hide a leader whose link is thin.

## Cost

While a busy node's link is full, its cold connections stay cold. A failover in that time opens their windows with payments.

## Tests

`TestABusyNodePadsNothingWhileItsLinkIsFull`. `TestABurstEvictsNobody` is unchanged.

## The attack

It was only read, and nothing was found. Only the watcher touches the new counts, and the pause ends by itself.
A path whose round trip stays 20 ms over its least, with no queue, would keep a busy node from padding. That was not measured.
