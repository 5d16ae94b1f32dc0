# 67. A replica that knows it is wrong keeps the right one in dispute

Mended. 2027-01-05.

## How it showed

In the simulator's seed 107541 at f4573d5, two replicas outvoted a third, and one of the two was then lost. The two sites that were behind never caught up, though all five were up.

## Cause

The survivor was tied with the outvoted replica, and a replica in a tie gives its checkpoint to nobody. No further check could commit until somebody had copied it.

## Fix

A replica says in its heartbeats that it is outvoted, and its opinions then count as silence. A true tie ends when both load their confirmed checkpoints again. [An earlier page](../log-without-state.md) has the choices.

## Tests

`TestAReplicaThatKnowsItIsWrongDisputesNoOtherState` scripts that seed in four ways, all of which failed at f4573d5. `TestAnOutvotedStateDisputesNoOther` fails with the planted bug `outvoted-state-disputes-a-right-one`.

## Cost

Heartbeats gain a flag.

## Attack

A second reader ran 1,400 fresh seeds of `TestRandomFaultsLeaveTwoWitnesses`, and 900 with more harms. Wrong memory and condemned states are among the faults of most, and every run ended with a leader and two right witnesses.
