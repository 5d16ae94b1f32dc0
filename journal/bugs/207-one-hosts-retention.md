# 207. One host's file deletes the outcomes at all five sites

Mended. 2027-01-08.

## How it showed

With `outcome_retention_seconds = 30` at site c alone, a routine restart of the others turned a settled payment into "too old to say" everywhere, for good. The status was healthy.

## Cause

Whichever replica led put its own file's period into the log.

## Fix

The period is in the map, and [a cut waits for a day](../settings.md). The old key loads, does nothing, and draws a notice that names the command.

## Tests

`TestOutcomesAreDeletedOnlyByACutThatHasWaitedItsDay` and `TestACutOfTheRetentionCanBeTriedSeenAndCalledOff` use the real commands. `TestNothingShortensTheWaitOfACut` tries wrong clocks and repeated commands.

## Cost

A cluster that had set the key keeps everything until the command has been run and a day has passed. No period under seven days can be set.

## Attack

Nobody has attacked the fix yet.
