# 120. On a slow network, a restart stops a group for good

Mended. 2027-01-05.

## How it showed

Every round trip takes 600 to 800 ms, two sites are dead, and a third restarts. Nothing committed in two minutes, in 8 of 8 seeds. With round trips of over a second, even a power cut from which all five returned never ended,
and a replica that was wiped, or was behind the log, never came to vote. It is enough that one of the three sites that are left is so far away, or that every process is stopped for 600 ms in each 1.5 s, as on a starved host.

## Cause

The timeouts of elections have *slack*, which grows with the round trips to the quickest majority ([bug 98](98-slow-cluster-loses-its-leader.md)). Those of the poll and of fetching had none.
A peer counted as answering, or as in touch, only if its echo was under a second old. And a learner was promoted only if its heartbeat showed it within 600 ms of the leader's commits, which no heartbeat that is older than that can.

## Fix

The same slack is added to every time in a poll, to the time within which a peer is in touch, and to the waits for a pull or a file. While there is slack, a leader takes a learner's word that it is not behind.
The slack is zero while any replica's round trips to a majority are under 400 ms, so two faulty sites cannot raise it.
A replica that keeps being stopped also adds its noise ([bug 75](75-scarce-processors.md)) to the times of its poll. Those stalls now cost 2 to 7 s, where 6 of 10 runs never ended. With one of the three sites 1.2 s away, a restart takes 13 s.

| round trips | 0.8 s | 1.4 s | 3.8 s |
|---|---|---|---|
| a third site restarts beside two dead ones | 6 to 8 s | 7 to 13 s | 26 to 49 s |
| three return from a power cut | 6 to 7 s | 9 to 19 s | 21 to 50 s |
| a wiped replica votes again | 5 to 7 s | 10 to 13 s | 28 to 44 s, and once 143 |

One far site beside four near ones gets no slack. It counts as faulty, and if it is wiped it does not vote again until its round trips are under a second. A checkpoint must also arrive before the log has moved past it:
with a log of only 64 KiB, which lasts seven seconds, a wiped replica did not catch up over round trips of 1.4 s.

## Tests

`TestReplicasReturnThoughEveryRoundTripIsLong` has five kinds of return, on three networks. `TestAPollEndsThoughEveryProcessKeepsBeingStopped` has the stalls. Each has a planted bug.

## Cost

On such a network a poll waits up to six seconds longer for sites that are dead, and on such a host up to 0.9 s longer. That also protects a holder that is as slow as the rest.

## Attack

A second reader ran 250 forms of bug 102's case with every round trip between 0.4 and 3.6 s. None lost an entry, and all committed within 56 s.
In 300 more runs the network was slow for a while, and two sites went back, were wiped or lost any kinds of frame. None lost an entry, and every replica voted again.
