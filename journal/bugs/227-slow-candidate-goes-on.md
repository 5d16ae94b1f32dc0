# 227. A successor that finds itself slow during its pre-vote stands all the same

Fixed. 2027-01-08.

## How it showed

`TestASlowSuccessorIsPassedOverWithEverySeed` failed at seed 20. A slow replica was elected, and had to be evicted too, which cost over a second.

## Cause

When the leader was evicted, b's entries had waited 125 ms, which is under the 150 that count as slow. So it asked for pre-votes. The new term reset its measure of that wait, and nothing looked at its fitness again before it stood.

## Fix

A follower's waits outlast the term, and a replica that has become less fit since it asked ignores the answers to its pre-vote. At seed 20 it then measures 210 ms, and makes way. The first change alone did not mend that seed.

## Tests

That test, which has 200 seeds. Of 3,000, seed 879 still elects the slow replica, which has measured no more than 130 ms when it stands. No threshold can see a slowness that has yet to show.

## Cost

None that we measured.
