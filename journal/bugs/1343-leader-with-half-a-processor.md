# 1343. A coordinator's leader that has lost half its processor stays

Mended in the simulator. 2027-01-09. K95, from [a run at full size](../runs/full-size.md). No answer was wrong.

## How it showed

We halved one leader's processor at the simulated peak. It settled two thirds of the load and refused the rest. After 15 s it still led, and payments waited 5 to 7 s.

## Cause

A leader was held to three quarters of the usual load, and the copies that it took in counted too. So this one just passed.

## Fix

While payments wait for its processor, and no path is jammed, a leader is held to all of the load that was usual before they began to wait. The group has shown that it can take that in.
In four seeds the leader made way, and the longest wait was 1.2 to 1.5 s. `TestALeaderThatLosesHalfItsProcessorIsReplaced` fails without the fix.

## Cost

If all sites' processors slow down alike, by enough to fall behind, there is one needless hand-over. As before, a third as much is then expected of the successor.

## What is left

A weak site looks sound while it only follows. So it is handed the lead again, at intervals that double.

## Attack

Nobody has attacked the fix yet.

## 2027-01-10

Replicas now compare their machines' speeds, also while they follow. That replaces the fix above and mends what was left: `TestAWeakSiteIsNotHandedTheLeadAgain` passes.
