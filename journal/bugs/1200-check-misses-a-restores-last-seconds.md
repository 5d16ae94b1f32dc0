# 1200. The independent check misses a double spend in a restore's last seconds

Mended. 2027-01-09. K117, which the author of the check's restores had noted.

**Cause.** The check dropped all that a restore may take back. Two confirmed spends of one coin therefore passed, unless the restore kept both.

**Fix.** Rule 25 also judges the record as it stood when the old cluster ended, by rules 2, 3, 4, 5 and 7, and wants its audits to balance.
A payment with no answer by then counts as confirmed if the restore kept it, or if an output of it was found or spent. Any other may or may not have taken effect, so it excuses the absence of its inputs, and nothing else.
The totals of those seconds' audits are still not compared with the payments.

**Test.** `TestAWrongAnswerIsCaughtThoughARestoreTakesItBack` plants twelve falsehoods. A real record with 326 confirmations taken back keeps the rule.
Eight losers of races in its last seconds were turned into winners, one at a time, and each was caught. Nobody else has attacked the fix.
