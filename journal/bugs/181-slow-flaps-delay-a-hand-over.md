# 181. Beside a site whose link comes and goes, a leader that cannot reach another site is late to hand over

Mended. 2027-01-06.

## How it showed

We found it in the simulator, while strengthening `TestAFlappingPeerDoesNotHideOneThatTheLeaderCannotReach`. The leader cannot reach site e, and site d is cut off and restored in turn, for 800 or 900 ms each.
A follower that reaches e should lead within 20 s. In ten runs that took 15 to 51 s, and four took over 20. The leader keeps its majority meanwhile, but e falls behind.
We have not run it on real processes.

## Cause

We have only read the code. A leader hands over once a follower has been in touch with more replicas than it for ten seconds in all, and the time in which none is counts against that (`lessReachFor`).
The leader and the follower do not notice d's coming and going at the same moments, so for a part of each flap their counts are equal.

## Fix

None has been tried. No promise about payments is broken, and the rules for handing over have often had effects that we did not expect.

## Tests

`TestASlowlyFlappingPeerDoesNotHideOneThatTheLeaderCannotReach` has the build tag `findings`, and is expected to fail.

## Cost

None.

## Attack

There is no fix to attack.

## 2027-01-08

The leader now keeps one timer for each site that a follower reaches and it does not. All ten runs take under 20 s, and the test must pass.
