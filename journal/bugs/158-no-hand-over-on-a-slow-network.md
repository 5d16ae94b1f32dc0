# 158. On a slow network, a leader that is moving or cannot reach a shard never hands over

Mended. 2027-01-06.

## How it showed

A tester of the latest fixes found it. With 0.5 s added to every round trip, a coordinator's leader that could not reach one shard stayed, and half of all payments stopped.
With 1.1 s, a leader whose replica was being moved never handed over, and the move never ended. That breaks P20 and P39 of [the promises](../promises.md). No answer was wrong.

## Cause

A follower shows that it reaches a shard by a run of trials, and the run lapsed unless each answer came within a fixed 450 ms. And a leader named as its successor only a follower that had echoed a heartbeat within a fixed second.

## Fix

A run of trials allows for the round trip. A leader that is stopping or moving takes its successor's word that it is not behind, as the promotion of a learner already did.
At first every leader did, and `TestReplicasDoNotBlameOthersForTheirOwnStall` caught the needless hand-overs that followed.
With round trips of over 375 ms, a coordinator calls a shard overdue only by its silence, whose limit follows the round trip. The other signs go by fixed times that a sound shard then misses.

**What is left.** With round trips of over a second, a leader that cannot reach a shard still stays. We let it hand over, and the group then changed its leader every four seconds and settled nothing, even with no blocked way:
validators give up after three seconds ([bug 150](150-false-alarm-on-a-slow-network.md)), and blame each new leader before it can answer. That was worse, so we took it out.

## Tests

`TestALeaderThatCannotReachAShardMakesWayOnASlowNetwork` and `TestALeaderThatIsStoppingHandsOverOnASlowNetwork` fail without the fix.
`TestALeaderThatCannotReachAShardMakesWayThoughRoundTripsPassASecond` shows what is left, and is expected to fail.
The tester's script was run again, on a busy host: with 0.5 s added, the blocked leader was replaced within 20 s, and payments went on at the offered rate. With 0.25 s added it was replaced too, but other leaders also changed and the rate dipped, while our cores were overloaded.

## Cost

On a slow network, a shard that answers some orders and ignores others is found later.

## Attack

A second tester read the change, and looked for needless hand-overs with real packets. An idle cluster changed no leader of its shard or coordinator in about four minutes with round trips of 0.7 to 0.9 s, nor in 45 s at 3.8 s. The move of a leader with round trips of over a second, and a shard that ignores only some orders on a slow network, were not run.

## 2027-01-08

Validators now allow for [the measured round trip](../one-verdict.md) before they blame a leader, and so does a leader that waits for a witness. So a leader that is blamed may hand over on a network of any speed.
The test with trips of 1.1 s must now pass. It was not run on real processes.
