# 208. A question with a missing or misnamed field gets a final, wrong answer

Mended. 2027-01-08.

## How it showed

Asked about a confirmed payment with `expiry` left out, null or spelt `Expiry`, `Outcomes` said "rejected". Asked about an unspent coin with `amount` for `value`, `Coins` said "absent".
The admin port read its JSON in the same way, so `limit` for `amount` would have lifted a limit.

## Cause

Unknown JSON fields were dropped, and missing ones read as zero. The answer was then true of another payment or coin.

## Fix

Every call refuses an unknown JSON field by name, and a missing field whose zero is not valid. The admin port and the console also refuse an unknown or unreadable field in a query, except where a scraper or probe reads: `/status`, `/metrics`, `/healthz` and `/readyz`.
Entries of the map's log are read as before. Unknown fields of binary protobuf are still skipped, since nobody misspells those, and a later client may send them.

## Tests

`TestAMissingOrUnknownFieldIsRefusedByName`, `TestAFieldThatIsMissingFromProtobufIsRefusedByName`, `TestAMissingOrUnknownFieldOfAnOperatorsRequestIsRefusedByName` and `TestAButtonRefusesAFieldThatItWouldIgnore`.
The planted bugs are `missing-expiry-is-answered` and `unknown-field-is-dropped`.

## Cost

A caller that sent fields of its own must stop. A missing `index` or `keyVersion` still means 0, since protobuf's encoders leave zeros out.

## Attack

The first fix allowed the issuer a value of 0 only at index 0. A run of `chaos` then never ended its final reads, since one of its cheats looks up an authority coin at index 1. Any index is now allowed.
