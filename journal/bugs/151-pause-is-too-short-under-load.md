# 151. Under load, with round trips of 0.3 to 0.4 s, a drain's moves are called off again and again

Mended. 2027-01-06.

## How it showed

A tester of the payment path found it. With 330 ms added to every round trip and a load of wide payments, five of six moves of a drain were called off. With no load, none was.
In the simulator such a drain never ended. That breaks P38 of [the promises](../promises.md), and is a form of [bug 130](130-drains-on-a-slow-network.md) that its fix missed.

## Cause

Under load a pause must first wait for the hashes that payments hold, and then takes over four round trips. Its limit began to grow only once a chunk took 300 ms, so between 200 and 450 ms it was too short.

## Fix

The limit now grows once the quickest chunk takes 150 ms. We did not let it double after each move that is called off, since another shard's outage would then lengthen the pauses for payments that do not touch that shard.

## Tests

`TestADrainUnderLoadEndsThoughRoundTripsAreLong` fails without the fix, with 40 moves called off and no end in four minutes.
The tester's script was run again after that first fix, and still showed the bug: with 330 ms added and under load, three runs called off 6 of 6, 4 of 8 and 5 of 7 moves, while with nothing added the drain went at its usual pace. An earlier run on starved cores called off one of five, but its control failed too.

## Cost

Where chunks take over 150 ms, a pause that meets a fault can last up to 1.2 s longer before it is called off.

## Attack

A second tester found that the fix does not hold on real processes: in three runs of the first tester's plan, 15 of 21 moves were still called off. The cause was not proved. By reading, the coordinator's own limit on a switch, which is two seconds or twice the time of the last one, was not changed, and the source's new limit may also be too short. No other fault was tried during a drain.

## What is left

We then traced it. The source's leader was blamed and replaced during nearly every move. Each new leader had timed no chunks, so its pause had only the usual 0.8 s.
`TestADrainUnderLoadEndsOnASlowNetworkThoughEachMoveHasANewLeader` shows that, and is expected to fail.

We tried two cures. Letting the limit go by the group's own round trip, which a new leader knows, made that test pass. But the tester's plan still had three of four moves called off, on a starved machine,
and `TestSlowLinksMoveNoLeader` then failed with three needless elections, so we took it out. Letting a shard leave an order unanswered through more repeats did not stop such elections.
Our guess is that orders which wait at a paused range count as the shard's silence. If so, that must be mended first.

## 2027-01-08

A pause now goes by [the group's measured round trip](../one-verdict.md), which a new leader knows. Our guess about the needless elections was wrong: the source repeated chunks every 400 ms whatever the network,
and after ten repeats blamed the destination. Those repeats now follow the round trip too. Both tests must pass. The tester's plan was not run again on real processes.
