# 588. A stolen authority can be replaced by a key that was stolen with it

Mended. 2027-01-08.

## How it showed

After a `begin` that was killed, or with an old `ca.pem`, `authority replace` took up the key in `offline/authority-next.pem`. It was never released.

## Cause

It shared that rule with `begin`.

## Fix

Both always make a new key. Since [586](586-rotation-cannot-go-on.md), `begin` does not need the rule.

## Tests

`TestAStolenAuthorityIsNotReplacedByAKeyThatLayBesideIt`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
