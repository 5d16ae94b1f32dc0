# 1602. During a backlog, a client leaves a second lost site two seconds late

Mended, in the sender's model. 2027-01-09. The client's half of K138, which a review suspected.

## How it showed

With the home site lost and every payment waiting a second, another site vanished. Payments that were then sent to it took 2.7 s.

## Cause

While all payments wait long, a validator may be silent for up to two seconds more, in case it is short of cores ([754](754-patience-outlasts-the-overload.md)).

## Fix

Silence gets half a second more at most. A validator that is heard, and only lags, keeps its two.

## Tests

`TestASecondSiteThatIsLostDuringABacklogIsLeftWithinTwoSeconds`. `TestASiteThatIsLostJustAfterABacklogIsLeftInTime` still fails, since it allows no more at all, which `TestPaymentsStayWithValidatorsThatAreAllShortOfCores` forbids.

## Cost

Payments at a starved validator that sends no heartbeat for 0.85 s are sent elsewhere, within the budget for resends.
