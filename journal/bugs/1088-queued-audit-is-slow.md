# 1088. An audit that has waited its turn takes 30 s over one coin

Mended. 2027-01-09. It was X36.

## How it showed

An outside check of the promises stopped two replicas of a shard, and the validators at two other sites. Of two audits at once, one took 5 s and the other 30 s.

## Cause

An audit took the time until it had its number for a round trip, and waited that much longer for each reader that was down. The second audit's time included all of the first.

## Fix

That allowance is now at most the time until the coordinator first replied, plus five of the round trips that the coordinator has measured. The test is `TestAnAuditThatHasWaitedItsTurnIsNotMuchSlowerForIt`.

## Cost

After a slow start, an audit turns from a busy reader to another sooner.

## Attack

In the tester's script the second audit now takes 13 s, of which 5 s are its wait. Each audit still tries every site before it reads from afar.

A first version left out that first reply. A tester showed that an audit then failed at a site with round trips of 1.6 s to the rest. `TestAnAuditEndsAtASiteThatIsFarFromTheRest` covers that.
That second change was tried only in the simulator.
