# 1424. `receive` and `pay-list` say that nothing happened, when only their output failed

Mended. 2027-01-09. It was an open lead.

## How it showed

`receive` exited with 1 though it had taken the receipt. The repeat of a paid list did if its file of outcomes could not be written.

## Cause

Neither error had an exit code of its own.

## Fix

Both exit with 5, and a list that is partly paid with 4.

## Tests

`TestAShopsCommandsSayWhatIsTrueAfterMishaps`.

## Cost

`pay-list` opens the wallet before it refuses `--out`. A list that cannot be read still gives 1, since nothing says which list it is.

## Attack

A second reader's report: "Ran `receive` and `pay-list` with output that cannot be written. The exit codes were true."
