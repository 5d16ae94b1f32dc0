# 586. A slip at `authority begin` can be mended only by stopping payments

Mended. 2027-01-08.

## How it showed

If the new key was lost, as when `offline/` was put back from its backup, `begin` said that it had begun and `reissue` failed. Only `replace` was left. `begin` also took `--valid-for 10h`, after which the whole cluster would expire that day. It was never released.

## Cause

`begin` went by `ca.pem` alone.

## Fix

It makes another authority if the new one is lost or has expired. It refuses a lifetime that is under 180 days and ends before the present one's.

## Tests

`TestARotationGetsOverItsOperatorsSlips`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
