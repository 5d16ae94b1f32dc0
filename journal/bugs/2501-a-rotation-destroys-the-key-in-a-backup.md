# 2501. A rotation destroys the key in a backup of `offline/`

Mended. 2027-01-10. An outside test of the operator's tools found it. It broke CT3, and lost a key.

## How it showed

`offline/` was copied after `authority begin`, as the manual asks, and that copy was put back after the rotation. `credential issue` failed on it. The next `authority begin` overwrote the key in service, and failed.

## Cause

In that copy the key in service is still in `authority-next.pem`. Most commands look there, but `credential issue` did not, and `begin` took that file for a leftover.

## Fix

The key in service gets its proper name before a next one is written. `credential issue` finds it as the other commands do. It costs nothing.

## Test

`TestTheCopyOfOfflineFromARotationsFirstStepStaysGood` failed without either half. The real case now holds.

## The attack

The copy from after `begin` issued a credential after a real rotation, also in a cluster of 1bac1a95. The other readers of the key's file were only read. Nothing was found.
