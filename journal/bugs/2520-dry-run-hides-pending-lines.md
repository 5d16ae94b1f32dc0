# 2520. A dry run of a list hides its pending lines

Mended. 2027-01-10. An outside test of the clients found it.

## How it showed

`pay-list` was killed once its payment had settled. `pay-list --dry-run` then said "0 are paid already" and exited with 0, though all 50 lines were paid. A clerk might have paid them another way.

## Cause

The wallet's results showed those lines as undecided, but the command printed only the count of confirmed lines. `PayList` and the service give each line's state, and were right.

## Fix

A dry run counts the lines that are not yet known (`not_yet_known` in JSON), says not to pay them another way, and exits with 4. It does not finish their payment, since it must save and pay nothing.

## Cost

A dry run beside a list that is being paid may now exit with 4.

## Tests

`TestADryRunOfAListSaysWhichLinesMayBePaid` fails without the fix. The script that showed it now passes on real processes.
