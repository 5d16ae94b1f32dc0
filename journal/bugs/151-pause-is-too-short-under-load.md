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
RERUN151

## Cost

Where chunks take over 150 ms, a pause that meets a fault can last up to 1.2 s longer before it is called off.

## Attack

Not yet made.
