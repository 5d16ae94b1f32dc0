# 1763. The commands never send a mark that is owed

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

A payment waited out an outage, and was confirmed with no mark. A copy from before it paid its key again.

## Cause

The commands closed their client before their store. A payment did not try its mark again. A try that failed also cleared the saved note that a mark was owed.

## Fix

A command sends what is owed before it closes its client, and so does a payment that is confirmed after an outage. A failed try saves the note again.

## Tests

`TestWhatWaitsOutAnOutageHasItsMark`, `TestAMarkStaysOwedThoughSendingItFailsAgain`, `TestAShopsCommandsSayWhatIsTrueAfterMishaps`.

## Cost

While marks fail, a command ends up to 10 s later.
