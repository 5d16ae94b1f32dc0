# 4200. A slow quorum shrank the windows, until little was settled

Mended. 2027-01-10. No answer was wrong. One run on fifteen machines then settled the whole load through the sites' return.

On fifteen machines at 60cb0e3e, while two sites caught up and two hosts lost 55 to 68% of their time, one shard's quorum took 230 ms and not 90. The cluster settled 80,000 to 125,000 a second of 170,000 for 45 s,
with its machines 70% idle and its links a fifth full. Payments waited at the coordinator to start, in the end for 25 s.

## The cause

A shard calls all of its commit time beyond an idle one a queue, and a window shrinks while there is one. Here the delay did not depend on the load, so the window fell to its floor, which is room for the usual load.
That floor went by the shortest recent trip, and so carried less than the usual load. And in a backlog the usual load decays towards four fifths of what is carried. Each lowered the other.

## The cure

Delay alone cannot tell a slow quorum from a full link, but the leader's link can be seen. It is *proven* full if even the quickest follower's heartbeats have shown a queue for half a second without a break. Unless it is:

- 1.2 times the usual load may always start, evenly, unless more has lately been carried, with up to half a second of it in flight beyond an idle trip;
- a backlog does not lower the usual load, and may raise it as far as the rating.

| longest wait | before | after |
|---|---|---|
| `TestASlowQuorumBuildsNoBacklog`: three sites, and one shard's entries 100 to 300 ms late at one follower for 20 s | 11.2 s and growing, with a quarter of the load settled | 0.78 s |
| `TestASlowQuorumDoesNotSlowTheUsualLoad`, the windows alone, for a minute | 49 s | under 0.5 s |

## What was tried

- **The second quickest follower's heartbeats,** which the other rules go by. With three sites that is the slow follower, so the link passed for full.
- **Stopping that follower** for 100 to 300 ms at a time does not show the bug in the simulator: 0.5 to 1.0 s before and after. Its heartbeats are then late too, and some flights are quick. So the test delays its entries, and we only infer that the machines did the like.
- **Keeping the usual load only while payments wait** left waits of 4 s beside noisy heartbeats. It decayed whenever the queue was empty for a moment.
- **Giving that room also to a group that was carrying more** drained a burst's queue too slowly, and cost a shard's leader in `TestLongerLinksLetNoBurstReplaceALeader`.
- **A floor from the rating** was not tried again. Paced or not, one that is too high overflows a router before heartbeats can show it. So a step from idle is no quicker than before.

## What is left

The delay rule stays, since it alone keeps a burst within a router's buffer, and this adds a rule to it. A shard that is led from another site may have a full link that the coordinator cannot see.
If that carries less than 1.2 times the usual load, or if processors or disks do, up to half a second now queues in the shard's log, where the limit was 0.3 s and fell.
