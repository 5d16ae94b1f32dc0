# 116. A tall burst at the peak costs leaders, though nothing has failed

Mended. 2027-01-05.

## How it showed

In the sweeps of [bug 90](90-simulators-blind-spots.md), one simulated run at 0.68 of the links' capacity met a burst of 14 times its load for a second. About five seconds later, four leaders handed over for delivering too little,
and the fifth was evicted. Payments waited up to 11.6 s, most of which the backlog alone explains.

The test below passes at bb55f52, and failed from 56a954c on. At 50cea5d, 40 of 48 such bursts cost a leader, at loads of 0.68 and 0.8, and of 14 and 28 times the load.

## Cause

A mend of [bug 72](72-leader-that-cannot-serve.md) had a validator send a trial whenever it gave a payment up, as it does in a long backlog. The leaders' link was full already, and the echoes of 9 KiB took a large share of it,
since they do not shrink with the simulated cluster. Switching off the rule for noisy hosts changed nothing, and leaving out those trials ended it.

## Fix

A payment that is given up starts no trial if its coordinator has told of a backlog in the last three seconds.

## Tests

`TestATallBurstAtThePeakCostsNoLeader` has lost its tag, and passes with all twelve seeds. The other 36 bursts have not been run again.

## Cost

A leader that loses large requests and also has a backlog may be found only when that backlog has gone.

## Attack

A second reader ran again eight forms of [bug 72](72-leader-that-cannot-serve.md) that had stalled, among them those that need the trials which this fix limits. All settled, in 5 to 15 s. No other burst was tried.
