# 116. A tall burst at the peak costs leaders, though nothing has failed

Open. 2027-01-05.

## How it showed

In the sweeps of [bug 90](90-simulators-blind-spots.md), one simulated run at 0.68 of the links' capacity met a burst of 14 times its load for a second. About five seconds later, four leaders handed over for delivering too little,
and the fifth was evicted. Payments waited up to 11.6 s, most of which the backlog alone explains.

## Cause

The leaders' link is full while they work off the backlog, and they are blamed for it. This came with the mends of bugs [75](75-scarce-processors.md) and [93](93-chain-of-evictions.md).
The test below passes with all twelve seeds at bb55f52, and with the three that we tried at 304222c. It fails from 56a954c on. At 50cea5d, 40 of 48 such bursts cost a leader, at loads of 0.68 and 0.8, and of 14 and 28 times the load.

## What a user would see, and what to do

After a very large burst on links that are two thirds full, the leaders move to another site, which costs about half a second. No answer is wrong. Leave the links room.

## Tests

`TestATallBurstAtThePeakCostsNoLeader` is expected to fail.

## Cost

None, since nothing was changed.

## Attack

Not yet made.
