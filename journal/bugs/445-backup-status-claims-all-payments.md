# 445. `backup status` claims all payments of a store with a gap, or with no base

Mended. 2027-01-08.

## How it showed

A backup was killed before its first base. `kestrel backup status` began "The store has all payments up to" two seconds ago, and only its last line and its exit code said otherwise. The same line came with a gap, and `current_at` in JSON agreed.

## Cause

It printed the time up to which the logs had been copied, whether or not they led on from a base.

## Fix

With no base, or a gap since the newest, `status` and `verify` give no such time. `status` also says that it has read only the index.

## Tests

`TestAStoreClaimsNoPaymentsWithoutABaseOrAcrossAGap`.

## Cost

None.
