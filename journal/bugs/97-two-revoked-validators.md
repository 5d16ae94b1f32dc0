# 97. Two revoked validators can fool a client that starts while two other sites do not answer

Mended. 2027-01-05.

## How it showed

It was found by reading, as what is left of [bug 83](83-revocation-fails.md) in the client.

## Cause

A client that starts needs three answers, of which two agree. Two thieves who still hold the addresses in its settings then outvote the one honest site.
The client takes their list of validators, and would believe their answers about payments.

## Fix

Counting answers cannot mend this. Two thieves who call the third site revoked look just like two honest sites beside one thief. Demanding three equal answers,
or giving way to any dissent, would let one thief keep every client from starting while two sites are lost. So the honest site now brings evidence that no thief can forge.

The hash of a version of the map now covers its *roll* separately: the serials of the validators and the map's replicas that it accepts (`internal/provider/roll`).
So the three signatures that make a version count also prove its roll, to someone who may not see the rest. `Info` gives the signed roll. The client keeps the newest that any site shows,
leaves out the answers of validators that it shuts out, and refuses those from then on. A thief can show only an older roll, or none.

That also mends two cases that we found on the way. Two thieves could repeat the true list with a low version, and so pass for validators that were newer than the list.
And a running client kept a revoked validator for as long as two other sites were lost, since no three agreed on a new list.

The client goes on listening once three sites have agreed, since the last to answer may be the only ones with the proof (`TestAClientHearsTheProofOfItsFarthestSites`). As it starts, it waits 250 ms for them.
So it can ask a revoked validator only if none of the first three sites to answer both is honest and knows of the revocation. That ends when such a site answers.

That holds even if the thieves have given it a false list, which hides the honest addresses. Every three seconds the client asks each site to which it has no connection for its roll, at an address of its settings.
Once a roll leaves fewer than two of the validators that gave the list, the list refuses nobody, and the addresses of the settings are used again. The next list that three sites agree on replaces it, whatever its version, and so do that list's terms.
No client can do better than that: until an honest site has answered, the thieves look just like honest sites whose peers are lost.

## Tests

`TestAClientDoesNotStartOnTheWordOfTwoRevokedValidators`, with four kinds of lie, and `TestTwoRevokedValidatorsStartNoClientWhileTwoSitesAreLost` on real processes.
The others are `TestAFalseRollKeepsNoClientFromStarting`, `TestARunningClientLeavesARevokedValidatorOnOneSitesProof` and `TestACopyOfTheLastFormatIsNotTakenForDamage`.
`TestAClientLeavesAFalseListOnceAnHonestSiteAnswers` has the two cases of a false list, and failed in both before.
The planted bugs are `false-list-is-kept`, `revoked-validators-outvote-a-roll` and `two-sites-sign-a-roll`.

## Cost

- The map's format goes from 2 to 3, since its hash changes. A node refuses a copy of the older format with a clear error, and leaves its data alone. Nothing converts one.
- `Info` has one more field, of about 2 KB and 23 bytes for each validator. A client checks three signatures for each new version of the map.
- While a site cannot be reached, a client dials it once more every three seconds.
- `Dial` waits for the farthest sites, and takes 250 ms longer while one is silent.
- Whoever holds credentials of the map's replicas at three sites, even retired ones, and a validator's too, can make a starting client refuse honest validators. It cannot make it trust any.

## Attack

A second reader broke the first form of the fix. The client stopped listening once three sites agreed, so one thief and two near sites that had been cut off kept it from the proof for good.
That is mended, and `TestAClientHearsTheProofOfItsFarthestSites` holds it.

One limit was found by reading. If a starting client does take a false list, that list replaced the honest addresses, so no later proof reached it until it was started again.
That takes three thieves who answer 250 ms before any honest site, or two thieves and a site with an old map while the other two are silent. It is mended above.

Another reader ran 80 random forms of that case, with five kinds of false list, five versions, and any site as home. Twelve seconds after just one honest site had returned, no client asked a thief. Each had the true terms once three honest sites agreed.
Until they agree, the false addresses stay in use beside the true ones. In 34 of the runs, from a tenth to seven tenths of the look-ups then failed with an error.
