# 54. One flipped bit in the list of sealed files calls a confirmed payment expired

Mended. 2027-01-05.

## How it showed

In the third outside trials, a flip in the first or last bucket of a sealed file made the leader say "expired" of a confirmed payment, with no alarm, until it was restarted.

## Cause

What a search of a complete bucket reads is checked against sums. The numbers by which it finds the bucket were not, and "no such bucket" was taken for "no outcome".

## Fix

`Store.checkWayTo` checks all those numbers before each search: the neighbouring files' against their names, and the width of a bucket, how far outcomes are pruned, the numbers of the live ones and the lengths of both lists against second copies.
A difference condemns the replica's state, and the payment is told to try again. Our first version left out the lengths and the pruning, which a second reader found. A question and its answer are also kept twice while they wait for the disk.
"Too old to say" also rested on one number, and now needs a witness.

## Tests

`TestAFlippedBitInTheListOfSealedFilesMakesNoConfirmedPaymentExpired`, `TestAFlippedBitOnTheWayToABucketChangesNoAnswer` and `TestAFlippedBitInTheLengthOfAListOfBucketsMakesNoConfirmedPaymentExpired`.
`TestAFlippedBitInWhatIsPrunedMakesNoConfirmedPaymentExpired` and `TestLeaderStopsIfAQuestionChangesWhileItWaitsForTheDisk`. The planted bugs are `way-to-a-bucket-is-not-checked` and `too-old-needs-no-witness`.

## Cost

Each search parses two file names. "Too old to say" takes a round of consensus.

## Attack

A second reader looked for other numbers on which "no outcome" rests, and twice got a confirmed payment called expired by one flipped bit. The first was in the length of either list of buckets
(`TestAFlippedBitInTheLengthOfAListOfBucketsMakesNoConfirmedPaymentExpired`). The second, with a retention set, was in the expiry before which outcomes are pruned
(`TestAFlippedBitInWhatIsPrunedMakesNoConfirmedPaymentExpired`). A search that waits for the disk was not guarded either. All three are mended, and a reading of those mends found nothing more. A later attack did: saves trusted the same numbers, which is [bug 109](109-flipped-bit-is-saved.md).

A sweep that flipped every number of the store, and then saved and restarted it, found five more. They are [bug 109](109-flipped-bit-is-saved.md).
