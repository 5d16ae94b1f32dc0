# 802. Two lists pay one line

Mended. 2027-01-09. Listed as X5 and K4. An outside test of the wallet found it.

## How it showed

A list was paid under a key, gained a line, and was run without the key. All were paid again. So were they if the file was renamed, or if an unfinished list got a new key.

## Cause

The file's name was recorded only with no key, and lines were compared only between a list with no key and an unfinished one.

## Fix

The name is always recorded, and `wallet/listoverlap.go` has the rules between lists. A name with an odd space is no longer refused. A wallet that has lost history no longer overwrites the file of receipts.

## Tests

`TestAnUnfinishedListIsNotPaidAgainUnderANewKey`, `TestACorrectedCopyOfAnUnfinishedListPaysNoLineAgain`, `TestABanksDayAgainstTheDemo`.

## Cost

Next month's list needs a key. Two lists that share a line cannot run at once.
