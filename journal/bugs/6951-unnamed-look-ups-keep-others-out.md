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

## Second reading

Sound. A dropped look-up has had no answer, and the rule by which one is answered is unchanged, so the mend can cost only a resend. The test failed with the mend taken out, and passed with it.
One wait is left. A follower that is full of such look-ups also drops a sound one whose entry has yet to arrive. It keeps the name, so the validator's next copy makes room for itself.
