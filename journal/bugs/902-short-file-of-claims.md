# 902. An old or short file of claims speaks for its provider

Mended, but for a sender that takes no turns. 2027-01-09. K7 in the list of 1bac1a95.

## How it showed

An attack on the restore's design read it. A file from last week's rehearsal took its provider off the plan's list of those whose payments may be lost.
An outside test of restores also suspected that the manual's hour was too short for a payment that had long been in doubt.

## Cause

A file did not say which time it covered, and the plan took any file for all of a provider's claims.

## Fix

A file has a signed line `covers SINCE WRITTEN`. The plan works out from when claims are needed, by the earliest expiry that the logs leave open, and prints that time.
It names a provider if any of its files begins later, was written before the last node was retired or the backup last heard of a group, or lacks the line. Such a file's claims are still redone.
The test is `TestAnOldOrShortFileOfClaimsDoesNotSpeakForItsProvider`.

## Cost

The restore of 1bac1a95 refuses a file with the new line, so the operator needs today's program. A retired node's record has one more field, its time.

## What that left

If every node is destroyed, nothing says when the cluster stopped, so a file that was written between the backup's end and that stop passes. Nor does anything list a provider's wallets. A journal that was begun late still says that it covers the whole time.
[1462](1462-build-does-not-use-all-its-evidence.md) dates the stop by the latest claim too.

## Attack

We first went by the earliest record, so one retired host with a slow clock cancelled the check. Files from a damaged journal, or an empty directory, also said that they were whole. Both are mended.
So did those of a wallet that is stale, or was in the time asked for. `wallet claims` now writes its file without that line, and exits with 1, and the service sets `mayLack`. The test is `TestAWalletThatHasLostHistoryDoesNotSayThatItsClaimsAreWhole`.

## The cure

2027-01-10. Each of the three gaps now has its evidence, or else counts against the file.

- **A wallet that is left out.** From level 3 the shards list every store that has paid, since each has a [turn](../one-fence.md), and a store claims its last turn with its payments. The plan lists each store whose logged turn no claim has reached.
  That also shows claims from an old copy. The cluster does not know whose a store is, so `wallet claims` prints the name by which the plan knows it. A store that nobody uses any more is listed at every restore.
- **A journal that was begun late.** Its claims say that they cover a time only if it has a line from before then. That needs no new file, so it holds for the journals of every release. A program that really is new is named too.
- **A file from just before the end.** If no node was retired, the plan names every provider until the operator gives `--stopped-by`.

A list of each provider's stores, kept by hand, would miss just the wallet that its provider has forgotten.

The tests are `TestAPlanNamesAWalletThatIsLeftOutOrClaimedFromAnOldCopy`, `TestAJournalThatWasBegunLateDoesNotSayThatItsClaimsAreWhole` and `TestAFileOfClaimsThatMayBeFromBeforeTheEndDoesNotSpeakForItsProvider`.

## What no restore can see

A sender that has no turn in the logs: a program with its own journal, a wallet below level 3, or one that first paid after the backup's end. If its provider leaves it out, the restore has the same input as if it had paid nothing.
That is [a silent provider](../what-a-restore-cannot-know.md#payments-that-nobody-claims). The old expected failure had just that input, so it gave way to the first test above.
