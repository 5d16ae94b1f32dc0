# 865. One pruning by root shuts the store's owner out

Mended. 2027-01-09. It was in 1bac1a95. Its id is X31.

## How it showed

An outside test of faults pruned as root. The backup's own user could then neither check nor prune the store.

## Cause

New folders and files belonged to whoever wrote them, and only their owner may read them.

## Fix

Root gives them to the owner of the store's directory. That also covers a restore's builds and founders, in the store and in `offline/`.
The test is `TestWhatRootWritesBelongsToTheStoresOwner`. The outside test holds.

## Cost

None. Files that root wrote with 1bac1a95 still need a `chown`.

## The attack on the fix

An outside test found the same fault in a directory that is root's and open to a group. The owner is now that of the index, if there is one (`TestInADirectoryOfRootsTheStoresOwnerIsThatOfItsIndex`).
