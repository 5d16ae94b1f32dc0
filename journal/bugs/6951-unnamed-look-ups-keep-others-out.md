# 6951. Look-ups that nobody names keep the others out

Mended. 2027-01-10.

## How it showed

`sim --level 3 --seed 1187517307` did not answer its final reads within 30 s. It was one of 400 fresh seeds. No answer was wrong.

## Cause

A replica holds a bounded number of coins for look-ups, and drops further ones. A look-up that it is to back waits there until the leader's entry names it, or for three seconds.
One validator heard nothing, so it took another replica for the leader, and asked the real one only to back. Those look-ups were never named. In this seed one filled the bound, so the leader dropped nearly all that it could have answered.

## The mend

A replica that is full drops the look-ups that still await a name, if the new one can be answered. Their validators ask again.

## Test

`TestALookUpThatIsNeverNamedKeepsNoOtherOut`, which fails without the mend. The seed passes with it.
