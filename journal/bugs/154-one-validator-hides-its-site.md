# 154. A client gives up on a site at which one validator of several is down

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools met it on the way to [bug 135](135-audit-runbook-cannot-be-followed.md). A validator was running at site a, and `kestrel audit` said "no site answered", naming only the stopped one beside it.
With two sites lost and one of two validators down at each of the others, that would happen to one question in eight, at `Dial` too.

## Cause

A question went to one validator of each site, picked at random, and so did the reading of the sites' clocks.
The round that learns the list of validators did try them all, but one after another, so one that hung used up the whole round. We found those last two by reading.

## Fix

When a validator cannot be reached, a question goes to the next one at its site, once the other sites have had their turn. A refusal still counts for the whole site.
The clocks and the list are now read by one function, `askAny`, which asks one more of a site's validators whenever those asked so far fail, or are a second late.

## Tests

`TestASiteAnswersWhileAnyOfItsValidatorsDoes` and `TestASiteTellsTheTimeThoughOneOfItsValidatorsHangs` fail without the fix.

## Cost

When the whole cluster is out of reach, a question fails only after it has tried every validator. If packets are dropped, that takes about five seconds for each validator of a site, unless its context ends first.
On links that take over a second to answer, a client opens connections to more of each site's validators.

## Attack

A second reader paused the validators, where we had stopped them, and 9 of 48 commands still failed. A handshake that times out has another error code than a refused connection, and only the latter led to the next validator.
Both now do, and the first test has both.
