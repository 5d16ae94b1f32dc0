# 76. A connection that is heard but not read holds its payments for 30 s

Mended. 2027-01-05.

## How it showed

In a model, one of a client's four connections to a distant validator delivered nothing more, while its heartbeats still came. Its payments waited 30.1 s.

## Cause

Probes take only one of a validator's connections, so no lag showed. Only the limit of 30 s on an unanswered payment freed the others.

## Fix

A connection is *in touch* if it is heard and its validator reads what it is sent. One that has read nothing for four seconds is treated as a silent one is: it gets nothing new,
its payments move, and its bytes do not count in the window. A large batch gets up to four seconds more, or the largest payment would be sent again while it was still crossing a small link.
We did not choose a shorter time, since a validator that is short of cores also reads late, and every copy adds to its work. So these payments still miss the two seconds.

## Tests

`TestAPaymentLeavesAConnectionThatIsHeardButNotRead` is the case that showed it. It failed with 30.1 s, and now gives 4.2 s. `TestTheLargestPaymentCrossesASmallLink` guards the extra time.

## Cost

Payments at a validator that reads nothing for four seconds are sent to another, within the budget for resends, and may be verified twice.

## Attack

A second reader looked, by reading, for a sound connection that the new rule would shut out for good: one that carries only probes or padding, and all of them at once after the provider's own link has stalled.
Each is used again as soon as its validator reports what it has read.

The reader later ran 300 random forms in the same model, at 100 to 4,000 payments a second and on thin and ample links. Up to six connections went deaf at once, or two whole sites did, or connections did so one after another.
Every payment was confirmed, with hardly any extra copies. The longest wait was 8.6 s, when a further connection went deaf every five seconds. In all but three forms it was under 6 s.

Another reader ran 300 random forms in the sender's model. From one to all of 17 connections read nothing for up to 25 s, on links of three sizes, with the home site up or lost.
Unless all were struck, the longest wait was 8.4 s, and 4.1 s in the median run. Every payment was confirmed, every connection was usable again afterwards, and later payments took their usual 110 ms.
