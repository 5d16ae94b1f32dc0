# 572. A lost coin was said to be kept, and owed back to its payer

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

After a recheck, showing the receipt again gave `ErrMismatch`: "the wallet has kept the coin, which is owed back to the payer". With its key, `Take` succeeded. A salvage listed the coin as a doubtful refund.
The payer has its coins back already, so a merchant who believed that would pay it a second time.

## Fix

Such a receipt is refused, as one whose coin does not exist, and a salvage lists no refund for it.

## Tests

`TestALostCoinIsNeitherKeptNorOwedBack`.
