# 481. A client's backlog drains at a trickle once the path has become longer

Mended in the sender's model. 2027-01-08.

## How it showed

Five sites restarted within eight seconds at the peak, and the leaders ended up at two sites. When the load ended, only 400 to 8,000 of the clients' refused payments settled in each of seven seconds, although none was being refused.

## Cause

We infer it from the rate, and did not trace it. A retry earns more than one only while waits are near their shortest. Leaders at two sites made all waits longer, which passed for a queue, and no new payments came to earn any.

## Fix

A client whose answers come at under a third of its best recent rate takes no wait for a queue of its making. `TestALongerPathDoesNotKeepABacklogToATrickle` fails without that. We did not repeat the real run.
