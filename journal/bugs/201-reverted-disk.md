# 201. A reverted disk loses a payment, and its coin is spent twice

Fixed. 2027-01-08.

## How it showed

Sites a, b and c confirmed a payment while d and e were away. Then a and b went away, and c's device went back to a snapshot. With d and e, it confirmed a second spend within seconds. The audit balanced.

## Cause

A restarted replica asked its peers how far their logs went, and voted once the silent ones had had their time. Nothing outside its disk said what it had promised.

## Fix

[Anchors](../anchors.md). A reverted disk is unproven, and never counts among three.

## Tests

`TestADiskThatGoesBackWithoutATraceLosesNothingWhileTwoSitesAreAway`. The scene `reverted-disk` of `TestAnAccidentCostsNoPayment` has it on real processes.

## Cost

With anchors in memory, a reboot beside two absent sites waits for one of them, or for the word.
