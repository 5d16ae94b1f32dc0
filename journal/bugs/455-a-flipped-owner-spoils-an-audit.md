# 455. A flipped bit in a range's owner spoils an audit

Mended. 2027-01-08.

`TestNoFlippedBitInTheWorkingStateChangesAnOutcomeOrStopsWork` failed in its case `shard's_follower/ranges.places.Shard/1`, after other changes had moved its timing.
A follower whose record of a range's owner had changed showed an audit the wrong ranges, before its digest gave it away. The second site's reading differed, so the audit blamed a thief. No coin was affected.

A replica now keeps a checksum of its ranges' owners. It checks that before it shows a view and before each step of a move, and stops if it has changed. The test is unchanged.
