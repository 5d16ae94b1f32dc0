# 1901. Two false messages of the status

Mended. 2027-01-09. An outside test of the core found both, with controls. Both broke A2.

## Validators at one site

No default Go client got an answer, but the status said that payments settle and running clients go on. Only the count of spare sites knew that a client believes no fewer than two.

`settling` now needs two sites with a validator that is ready, has the map, and at which payments do not fail. One is still enough if most sites are hidden from the status and test payments settle.

`TestNothingSettlesWhileValidatorsServeAtOnlyOneSite` failed before. On real processes the finder's case is now critical, and its control still degraded.

The cost is a critical status on a machine that reaches three sites' replicas, but only one site's validators.
A validator that lacks a version of the coin key still counts, since from level 2 it can give the second word without one. We did not try that below level 2.

## A false alarm of theft

A site that `upgrade finalise --without` had excused returned on 1bac1a95. Its validator passed on level 2's stamps without the tails that they cover, so coordinators judged them wrong, and called it and sound checkers stolen or faulty for an hour.

Such a stamp is now unknown. Its swap is refused as before, with no alarm. A thief gains nothing: a stamp that names no known key never raised one.

`TestAStampIsNotCalledWrongForLackOfItsTail` failed before. On real processes the finder's case shows the alarm without the fix, and ends healthy with it.
Two older tests forged swaps that had no tail, and wanted the alarm. The story's swaps now have one, and the other test expects "unknown" of its one swap without.

## Attack

A second reader only read both fixes, and ran their tests. A swap with a dropped tail is still never good, and a changed tail is still wrong. No fault was found, and both changed tests are as strict as before.
