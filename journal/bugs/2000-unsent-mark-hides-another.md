# 2000. A mark that was never sent hides another copy's

Open. 2027-01-09. Found by reading, while mending [1820](1820-repeat-reports-an-unreported-sale.md). It was shown only against the tests' ledger.

## How it showed

A store saves a mark's number, and dies or is cut off before the cluster admits that mark. An older copy then makes the same sale, and sends a mark with that number and expiry.
The first store returns, takes the mark for its own, and reports the sale too. It does not learn that it lacks whatever else the copy did under that mark.

The copy must act within the same half window, and send no more marks than the store left unsent. Any later mark of the copy's shows the store to be stale.

## Why the present marks cannot mend it

Two histories leave the same store and the same cluster. In one, the store's mark arrives and the store then dies. In the other, the copy sends it.
The first is an ordinary crash, after which a repeat is promised its result. So no rule in the returning store is right for both, and saving the number after sending would make that crash look like a later copy.

## What could

A store could add a second mark to its first after each opening, named by the time within the half window, and save which those were. One that is unsure of its last mark would ask about all the other times.
That was not built. It changes what a first mark is, which `TestMarksKeepTheirBytes` fixes. It doubles the marks of a merchant that runs a command for each sale, and adds some hundreds of questions to a look after a crash.

## Test

`TestAMarkThatWasNeverSentHidesNoOtherCopys`, which fails.
