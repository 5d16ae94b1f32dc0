# 816. An unfinished list is answered with last month's receipts

Mended. 2027-01-09. An outside test of clients found it.

## How it showed

January had no key. February, the same list, was begun under a key and interrupted. Run without the key, it exited with 0.

## Cause

Without a key, the list was January's.

## Fix

Such a repeat is refused while the same list is unfinished under a key.

## Tests

`TestLastMonthsReceiptsDoNotPassForAnUnfinishedLists`.

## Cost

None.
