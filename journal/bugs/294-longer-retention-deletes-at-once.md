# 294. A longer retention, set while the clocks are ahead, deletes every outcome at once

Mended. 2027-01-08.

## How it showed

A review read it, and a test of the map showed it. A shared time server puts every clock a year ahead. An operator who fears for the outcomes lengthens the period from 30 days to 90, and that deletes them all. It was never released.

## Cause

The map dated every new period by the caller's and its leader's clocks, and coordinators delete at once what expired a period before that date. A longer period has no wait.

## Fix

A longer period keeps the date of the one before. A shorter one that was dated by wrong clocks waits its day, and then [the corrected clock holds it back](293-longer-retention-ignored-after-a-leap.md).

## Tests

`TestALongerRetentionDeletesNothingThoughEveryClockIsAhead`.

## Cost

Only a shorter period now makes up the time in which a coordinator had no leader.

## Attack

Nobody has attacked the fix yet.
