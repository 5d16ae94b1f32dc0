# 177. A stale wallet lists a refund that it has paid as owed

Mended. 2027-01-06.

## How it showed

A tester of the wallet found it. A shop with no mirror paid a refund, and its backup was put back. `kestrel wallet check` said that the wallet was stale, but `kestrel wallet refunds` said "owed" until `accept`, in three runs of three.
The wallet would not pay it again, but its owner might have done so from elsewhere.

## Cause

Only `Accept` and `Salvage` mark refunds as doubtful, and `Refunds` went by that mark alone.

## Fix

While the wallet is stale, `Refunds` doubts every refund for which it has no payment.

## Tests

`TestStaleWalletDoubtsItsRefundsBeforeAccept` fails without the fix. In the tester's steps, the refund is now listed as doubtful in three runs of three.

## Cost

None.

## Attack

A second tester put back the backup of a shop that had paid a refund, for the default owner and for another, and tried to pay the refund again.
The cluster rejected that payment. From then on the refund was doubtful, in CSV and in JSON, before and after `check` and `accept`, and the wallet would not pay it. Nothing was found.
Until the wallet learns that it is stale, it still lists the refund as owed.
