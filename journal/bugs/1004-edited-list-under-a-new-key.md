# 1004. A program's edited copy of an unfinished list pays again

Mended in part. 2027-01-09. It was left by the fix of [802](802-two-lists-pay-one-line.md).

## How it showed

`PayList` was given an unfinished list with one line changed, under a new key. It paid every line again.

## Cause

Without `knownAs`, only identical lists were compared, since a bank's lists may share a line by chance.

## Fix

Two lists are compared if over half of the shorter one's lines are in the other. A copy that shares fewer is taken for another list.
So is a copy of a finished list, which is the same input as next month's.

## Tests

`TestAProgramsEditedCopyOfAnUnfinishedListIsRefused`.

## Cost

A program cannot have two lists unfinished that are mostly the same, such as two that share a list's only line. The second [waits for the first](1821-second-list-is-refused.md).

## Attack

On real processes, a program's copy with one line of ten corrected was refused. The wait that 1821 added let it through, until [2100](2100-wait-ends-with-its-call.md) was mended.

## A second fix

Lists are also compared if they have most of their addresses in common, as when the amounts were corrected (`TestAnUnfinishedListIsKnownThoughMostOfItsAmountsAreCorrected`).

## The cure

2027-01-10. There were three ways left: a copy that shared half or less, a copy in which every line was corrected, and any copy of a list that the wallet had meanwhile finished by itself. A service does that within seconds of a call that times out.

One rule ends them. A list is unfinished until a call has told its payer the outcome, and until then no new list may pay an address that it has paid.
A program's list still [waits for the other](1821-second-list-is-refused.md) before it is refused, so lists that meet by chance are both paid. The measure of resemblance is deleted, and so are the saved waits of [2100](2100-wait-ends-with-its-call.md), since the first list now stays unfinished.
A payer that has lost a list could never pay those addresses again, so a list can be given up by its key alone.

| option | why not |
|---|---|
| A key for each line. | Every released caller would be refused, and files have no such column. A program that makes a new key for an edited list is likely to make new ones for its lines too. |
| One line in common, and not one address. | A list whose references were all corrected would be paid again. |

It costs one more commit for each list. A copy of a list whose success the wallet has reported is still the same input as next month's, even if that reply was lost.
A list that an earlier release began is compared by its lines, and only while some are unpaid, since the store does not say what its payer was told.

The tests are `TestAListThatIsEditedBeyondRecognitionPaysNoLineAgain`, `TestAListThatTheWalletHasFinishedByItselfIsNotPaidAgainUnderANewKey` and `TestAnUnfinishedListIsKnownThoughEveryLineIsEditedUntilItIsGivenUpByItsKey`.

## Attack on the cure

The tests fail on the old code. A second reader found no way past the rule while a list is unfinished. The list is finished just before its reply is sent, so a lost reply, or a file of outcomes that cannot be written, leaves a copy free to pay under a new key.
Only the payer's next call could show that it has heard, and that call is the same as next month's. The known issues list it.

## After a lost reply

2027-01-10. Only the payer knows whether it has heard a reply, so it must now say so. A new list is refused if one of the last 35 days has paid any of its lines, unless `after` names that list or a later one.
A caller that missed June's reply still gives May's key, and is refused. One whose references have the month in them needs no change.

| option | why not |
|---|---|
| A flag that says "again". | A program would always set it, also in its second try. |
| One address in common, as for an unfinished list. | Every payroll would be refused, and a program that runs many lists at once has no last one to name. |
| Over half of the lines in common. | That is the measure of resemblance that we deleted above. |
| All history. | Each new list would decode every line that its owner has ever paid. |

A copy in which *every* line is edited, or which comes after 35 days, is another list by anything that the wallet can see.
The test is `TestAListWhoseReplyWasLostIsNotPaidAgainUnderANewKey`.

## Lists of any age

2027-01-10. We had guessed that all history was too dear to read, and measured it. With a list of 200 lines each day, a list took 34 to 38 ms of CPU throughout a year. With no limit of age it took 96 ms at the year's end, on a busy machine.
That is about a second for each million lines. So the limit of 35 days is deleted, and the last test now has a copy refused after 36.
The cost grows with an owner's history unless the payer gives `after`, which leaves only the later lists to read.

A list with a new key and no line in common has the same bytes as another payroll to the same people, which must be paid. But that was true of an unedited copy too, until `after` told them apart.
Comparing addresses unless `after` is given would cure it, and make every payroll give that. We did not build it, so it is a known issue.
