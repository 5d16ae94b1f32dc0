# 1122. One copy that a retired authority signed can become the map

Mended. 2027-01-09. A review of the fix for [880](880-replacing-the-authority-takes-the-map-back.md) found it. No release had it.

## How it showed

After `authority replace`, with the map lost, `refound-map` took a later version that one validator had saved, without a word.

## Cause

A copy at one site is believed if its signers are in service. The thief of the old authority can issue itself their credentials.

## Fix

Under a retired authority, signatures show only that a file is whole. A copy is believed if nodes at two sites bear it out, over connections that the new authority vouches for.
If another copy has a change that those lack, the command refuses until the operator joins it or moves it away. Leaving it out with a warning could lose a true revocation for good, since its holder would overwrite it.

A version that the thief gave to two sites before the replacement is still taken. Nothing tells it from a true one, so the manual has the operator check the credentials.

## Tests

`TestUnderARetiredAuthorityOneSitesCopyIsNeitherTakenNorDroppedUnasked`.

## Cost

An operator may have to read one file.

## Attack

A second tester founded the map from three honest sites under a retired authority. That tester did not try a copy that only one site has.
