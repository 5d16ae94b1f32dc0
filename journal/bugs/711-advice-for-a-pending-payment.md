# 711. The advice for a pending payment led to another owner's wallet

Fixed. 2027-01-08. Found by [the trial from the manual](../newcomer-trial.md).

## How it showed

`kestrel wallet pay --owner ann` showed a pending payment as "try again (undecided)", which reads as "pay again". It then advised `kestrel wallet status` or `kestrel wallet sign`, without the `--owner` or `--wallet`.
Run as printed, `status` shows only the default owner's payments, so the payer sees nothing pending. `sign` said that the wallet "signs by itself".

## Fix

The text says "pending", and the advised command has the flags that chose the owner, the wallet and the cluster. The JSON is as it was.

## Tests

`TestAPendingPaymentAdvisesACommandThatReachesItsWallet`.
