# 3100. A replica that is cut off excuses another group's faulty leader

Mended. 2027-01-10. CI's simulator found it, with seed 1950529391 at level 2. No answer was wrong.

## How it showed

Site a reached only site b, which lost frames of one size. Two shards that were led from b had ranges to hand over, and the move never ended. Their destinations changed leaders every two seconds.

## Cause

A leader that gets no answer from another group blames that group, and then itself, unless one of that group's replicas says that it has no leader. One replica that is cut off from its peers says so for ever.
The story below shows this alone. That it was the seed's cause we took from the trace's faults and terms, without following its frames.

## Fix

Replicas that hear a leader now answer too, and outweigh those that do not. Earlier releases give no such answer, and ignore it.

## Tests

`TestASourceThatLosesItsChunksMakesWayThoughAReplicaOfTheDestinationIsCutOff` fails without the fix. The seed now passes.
