# 566. A coordinator that had yet to start made the span of lost payments begin in 1970

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

A real cluster was restored while `add-coordinator` was waiting for its nodes. The span began at the earliest unsealed expiry of any home, and that group had sealed nothing.
Every payment that had ever expired would have been called lost. A wallet would have taken any received coin that was absent for a lost one, and not found itself stale.

## Fix

An added group counts from the first expiry that a known handover gives it.

## Tests

`TestACoordinatorThatHadYetToStartWidensNoSpan`.
