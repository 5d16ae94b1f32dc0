# 4400. The lead returns to a site that loses large packets

Mended, but for the client's part. 2027-01-10. No answer was wrong.

## How it showed

`jumbo-black-hole` failed in CI at a3b41ce9: in its first measured load, 3,406 payments took over 2 s. That run kept no log, so **its cause is inferred.**
We ran the script with logs, up to four copies on five cores. The load that meets the fault had 1,100 to 2,000 payments over 2 s, and up to 10,000 beside other work. That is the size of CI's failure, so site b had probably led again.

## Causes

We suspected the new rules for leaders, and credit. But the rules below are all in 1952eb96, which we read and did not run. Only the hand-over for speed is new, and it gives one more occasion for the second.

1. **The faulty site's validator drew the lead to itself.** Clients put some questions to every site. Site b's got no answers, so it blamed each leader. One site's word is enough while no other is asking, on the ground that a needless change then delays nobody.
   But only a leader at b can content it. Three runs had such a hand-over as a load ended. In one, the test payments of `kestrel status` took both groups to b, a minute after it had failed.
2. **Time alone forgave a failure.** After 30 s site b stood first again, and was the first choice of any leader that made way. Only the planned return asked it for a sample. A follower sends no large frames, so nothing else shows this fault.
3. **A client may wait out a deaf validator's three seconds.** With no change of leader, 187 and 15 payments took over 2 s while the home validators were starved. By our reading, payments then spill to b, and the client takes its lag for a queue. This is not traced.

## Fix

- A leader that only one or two sites blame does not hand over to those.
- A replica that has failed as the leader stands last until a leader has had a large frame from it. It sends one a second, from the end of its 30 s.
- A script that fails now prints its loads, the changes of leader and the nodes' warnings.

A site that has not failed since it started is still tried, which costs about three seconds once. That takes a second fault, or a hand-over. The lone validator still moves an idle group's lead among the sound sites.

## Runs

At fb072a22 the script passed 21 times of 21, three at once on five cores, and two of each three with their data in memory. The longest wait of any measured load was 0.94 s, and most were under 0.3 s.
While the fix was being written, it failed eight times on a machine with a load of 140 to 340, whose five cores also ran builds and sweeps. Three of those failed before the fault. Of the other five, three had no change of leader, with the shared disk under pressure, and two had evictions at sound sites.
Site b led in none of those loads. **So a machine that stalls can fail this test with no fault of the leaders,** and may have done so in CI. The script now logs such stalls.

## Tests

`TestASiteWhoseOwnRequestsAreLostDoesNotDrawTheLeadToItself` and `TestASiteThatHasFailedStandsLastUntilItsLargeFramesArrive`, each with a planted bug.
