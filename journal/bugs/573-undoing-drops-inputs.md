# 573. Undoing a lost payment could drop its inputs without a word

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

There were two cases. A wallet that had only learnt of its redeem, which another copy had sent, lost the change and did not get the inputs back.
And an old copy, whose newer copy had already rechecked and paid again, dropped the spent inputs and stayed free to pay a second time.

## Fix

An input goes back if the wallet has its key. One that is absent, and that no other lost payment made, is missing, so the wallet is stale. Before it says so, the recheck looks a week further back.

## Tests

`TestALostRedeemThatAnotherCopySentGivesItsCoinsBack`, `TestAnOldCopyIsFoundStaleByTheInputsOfALostPayment`, `TestARecheckFromTooLateATimeMakesNoWalletStale`.
