# 575. While its disk failed, the client's journal dropped the payments that had no answer

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

It kept confirmations in memory until the disk came back, but neither unanswered payments nor what `Outcomes` told of them. A payment that was confirmed in that way could not be claimed.

## Fix

Both wait in memory too, within the journal's bound.

## Tests

`TestAJournalWhoseDiskFailsStillKeepsThePaymentsUnderWay`.
