# 2300. A refund's search holds up its owner's other calls

Mended. 2027-01-09. An outside test of the fix for 2220 found it, in the wallet's package with a stand-in for the cluster. No release had it.

## How it showed

A shop had taken 100,000 coins while a request was open. Twenty refunds of that sale at once held up one of its receipts for 2.1 s.

## Cause

A refund searches the coins for its sale's payment, from the time of the request, at about 1 µs each. It did so under the lock for which all of the owner's calls wait.

## Fix

It reads a snapshot, as the lists do. The transaction that saves the refund already checks that the sale is still the one that was asked about. The same receipt now takes 31 ms.

## Cost

None that was measured. The refund itself still takes the time of the search, 0.3 s for 300,000 coins.

## Tests

`TestARefundLooksForItsSaleWithoutTheOwnersLock` fails without the fix.
