# 93. At the peak, leaders are evicted in a chain although no site is down

Open. 2027-01-05.

## How it showed

At 7b8eaaf, on fifteen machines whose hosts took up to 32% of their time, adding shards at 170,000 payments a second cost 22 evictions and waits of up to 10.5 s.
`noisy` cost three evictions and 3.9 s. [The runs](../runs/separate-machines.md#the-peak-at-7b8eaaf) have the figures. On quiet machines the same commit had no eviction in two runs.
With more than ten groups of each kind, a step in the load [moved the shards' leaders](../runs/scale.md#the-second-version-at-scale) too.

## Cause

It is not known. All the leaders on one machine went within half a second, while that machine sent nearly all that its link could carry. Each successor then took on as much, with a backlog.
So a full link is likely, and is not shown.

## Fix

None is shown to work. The mends of bugs 61 to 63 bear on full links, and have not met this case.

We looked for harm in the work on speed that came with it: parity, the beat of 10 ms, `node/threads.go` and the rule on shortfalls. We found none, so it all stays.
In [the runs of bug 63](63-one-fault-at-the-peak.md#runs), on one machine, no run evicted more than four leaders, which is as many as a fault strikes. None without a faulty leader evicted any, even while the host took several cores.
Six runs without parity sent about a tenth fewer bytes, and their longest waits were 2.0 to 4.7 s, against 1.7 to 5.5 s in six with it. Only parity was compared in that way, and none of these runs moved a range.

## What a user would see, and what to do

Waits of several seconds, and "evicting the leader" in the logs of one site after another. No answer is wrong. Leave the links room, and add shards outside the peak.

## Tests

There is none. It has shown only on separate machines, and we had none on which to try it again.

## Attack

Not yet made.
