# 1420. A wallet that has just been opened needs every coordinator

Mended. 2027-01-09. It was a cost of [1000](1000-machine-is-put-back.md).

## How it showed

With one of two coordinators lacking a majority, 7 of 8 runs of `wallet receive` failed. Payments that do not touch such a group are promised to go on.

## Cause

Each mark had one coordinator, by chance, and the first look needs an answer about every one.

## Fix

A mark is two payments, which are steered to the first site and the last. A look takes either's answer.

## Tests

`TestAStoreSellsOnceWhileEitherOfTwoCoordinatorsIsAway`, `TestAShopsCommandsSayWhatIsTrueAfterMishaps`.

## Cost

Twice the payments for each mark. Marks have other bytes than before, but no release has sent any. A mark that only one coordinator took is missed while that one is away, and may be once it is 16 hours old.

## Attack

A second reader's report: "Ran. With either of two coordinators killed, a sale took 2 to 3 s, and a copy from before it doubted the receipt."
