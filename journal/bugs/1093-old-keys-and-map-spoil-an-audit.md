# 1093. A validator whose keys and map have both gone back spoils an audit

Mended. 2027-01-09. It is K106, which a review found by reading.

## How it shows

Until it hears of the new map, such a validator tallies hashes whose key it lacks. The audit then says that two sites read differently. `TestAValidatorWhoseKeysAndMapAreBothOldTalliesNothing` shows that it tallies.

## Fix

A request for a tally, and its answer, say which version of the coin key their sender's map has. A reader that lacks it stands back. If the auditor itself was behind, and some hashes were unreadable, it says "try again".
Earlier releases skip the field, so it needs no level. The second test is `TestAValidatorWhoseKeysAndMapAreBothOldBlamesNoSiteInItsOwnAudit`.

Ignoring every tally that has unreadable hashes would have hidden real damage.

## Cost

A stolen reader can turn an audit that has met unreadable hashes into "try again", except when its site is left out.

## Attack

A second reader's report: "Read it, and ran an audit with two releases and a second coin key, which balanced. A validator with old keys was not run."
