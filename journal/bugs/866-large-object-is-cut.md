# 866. An object of over 64 MiB is written whole and read cut short

Mended. 2027-01-09. It was in 1bac1a95.

## How it showed

An outside test of faults read it. A base's list of files, and a build's, grow with the volumes of old outcomes. After some years every new one would have read as damaged.

## Cause

Only the reader had a limit, and it said nothing at the limit.

## Fix

The store refuses such an object both ways. Package `backup` keeps a larger one in parts under the one name, so no list can reach the limit.
The tests are `TestNoObjectIsCutShort` and `TestAnObjectMayBeLargerThanTheStoreAllows`.

## Cost

1bac1a95 cannot read an object in parts, as it could not read it whole.

## The attack on the fix

An outside test grew files to 70 MB, and found nothing. No real backup has written an object in parts.
