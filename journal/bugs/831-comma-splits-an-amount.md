# 831. An unquoted `1,250.00` is paid as 1.00

Mended. 2027-01-09. X7, found by an outside test of the wallet and the service.

## How it showed

`ADDRESS,1,250.00,January,` under four headings paid 100 minor units, with exit code 0.

## Cause

Surplus cells were refused only if they had text. A writer who leaves out empty cells at the end makes no surplus at all. A comma in an earlier cell could likewise push another number into the amount's column.

## Fix

A line is refused if its amount and the next cell are written as one amount would be, and the file's shape allows that reading: the line is longer than another, or nothing shows that the next column holds numbers.
So is a long line in which a later number could be the amount. Refusing every such pair would have turned away sound lists whose references have three digits.

## Tests

`TestADelimiterWithoutQuotesChangesNoAmount`, `TestSoundListsThatResembleSlipsAreRead`.

## Cost

A sound list that can be read both ways needs quotes.
One case is left. If every line has one cell for each heading, and the next column has nothing but numbers of the same form, then `ADDRESS,1,250` pays 1 with the reference 250. A sound list has the same bytes.

## Attack

A tester got nine more lists past our first form. One number among the references excused every line, and an amount with a currency, a space or odd groups was not taken for one.
Now only a column of like numbers excuses a line, and a line that is longer than another is refused if any short number follows its amount. The test is `TestNoOtherLineAndNoSpellingExcusesASplitAmount`.

## The cure

2027-01-10. No reader can pay both meanings of the same bytes, so it now pays neither. A line is refused whenever its amount and the next cell could be one number, whatever the other lines have.
So is one in which a split number before the amount could have pushed it along. The rules by which a column of like numbers excused a line are deleted.

A sound list with commas, whole amounts and short numbers just after them must have its columns moved, its amounts quoted, or semicolons. Its lines are then the same, so an unfinished one can be finished.
Text with a comma just before the amount, as in `May, 2027,500`, is still found only if it makes its line longer than another or than the headings. To refuse the rest would refuse every list with a name, an amount and a numbered reference.
The test is `TestAmountsThatAreSplitInEveryLineAreRefused`.

## Attack on the cure

The tests fail on the old code. A second reader then had `May, 2027,5000` pay 2027, and `Lee, Ann,1017,5000` pay the id, in lists whose lines were all full.
Such a comma has a space after it, where the delimiter after the address has none. That now counts as a split (`TestADelimiterWithASpaceAfterItPushesNoAmountAlong`).
It is still missed if the writer puts a space after every delimiter, or after none, since a sound list then has the same bytes. The known issues list that.

## The last case

2027-01-10. A line is now refused whenever a cell without quotes stands between its address and its amount, and anything like an amount stands after that, whatever the delimiter, the spacing and the other lines.
That is every line in which a split could have pushed the amount along, so the rules about spacing and about the lines' lengths are deleted.
The cost is the one that we would not pay before: a list with a name, an amount and a numbered reference, in that order, needs its columns moved or its names quoted.
The test is `TestADelimiterInTextPushesNoAmountAlongHoweverItIsSpaced`.
