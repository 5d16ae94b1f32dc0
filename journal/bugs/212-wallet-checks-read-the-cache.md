# 212. The wallet's checks read the page cache

Mended. 2027-01-08.

## How it showed

The pages of a store and of its mirror were zeroed on a loop device. The wallet read both from end to end, and passed them. After a fresh mount, neither could be read.

## Cause

bbolt reads through a memory map, and Linux does not read a cached page again. The cure of [bug 144](144-scrub-reads-the-cache.md), which drops the cache, does not reach mapped pages.

## Fix

Once the cached pages have passed, each check reads both files with `O_DIRECT`, compares them with the cache, writes again what differs, and reads that back.
If the cache has the damage too, opening makes the damaged file again from the other. It does so only if what is left of the damaged file shows that the other is no old copy.
Either mend fails the call once, with `ErrMended`. A message alone would be lost in a script, and the disk is probably failing.

## Tests

`TestAWalletThatIsZeroedBeneathThePageCacheMendsItself` and `TestACheckOfTheStoreReadsTheDevice` use loop devices. `TestWhatADeviceHasLostIsWrittenAgain`, `TestEachFileIsMendedFromTheOther` and `TestAnOldCopyMendsNothing` need none.
The planted bugs are `wallet-check-reads-only-the-cache`, `wallet-old-store-mends-the-mirror` and `wallet-old-mirror-mends-the-store`.

## Cost

Each opening and each hourly check reads both files from their devices. Changes wait for one mebibyte at a time. Outside Linux, the checks still read only the cache.

## Attack

Nobody but its author has tried the fix yet.
