# 408. Damage to a large mirror goes unseen, and damage that was seen is forgotten

Mended. 2027-01-08.

## How it showed

By reading. With the commands alone, nothing ever read a mirror of over 32 MiB, so its owner would learn of damage only once the store was lost too. After a check had found damage, the next opening went on as before, so a service would exit and start again every five minutes.

## Cause

Opening skipped a large file by its size alone.

## Fix

Opening reads a large file through if nothing has for a day, or if an empty file marks it as damaged. It then mends it as it does a small one, up to 2 GiB.

## Tests

`TestDamageToALargeFileIsFoundWithinADayAndThenMended`. The planted bug is `wallet-large-mirror-is-never-read`.

## Cost

One command a day reads both files, and so does a service that has been down for a day.
