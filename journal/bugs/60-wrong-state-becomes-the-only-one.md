# 60. A wrong state can become the only one

Partly mended. 2027-01-05.

## How it showed

It was found by reading, and did not show in 800 random runs. It is now scripted. Site c's memory goes wrong, and a damaged file makes it save that state without waiting to have it confirmed.
Sites d and e are far behind, and copy it. Sites a and b are right, but before any comparison commits, they copy it too. Five copies of one state then agree.

## Cause

There were two ways for a and b to give up their states.

1. They were running, but each lacked a file. They could be spared, since c and its copies were three whole voters, and so they took whatever checkpoint was offered.
2. They were away, and meanwhile the log grew by more than `log_kept_bytes`.

## Fix

A running replica that is neither outvoted nor far behind now takes only a confirmed checkpoint. If it is offered another it asks for a check, which either confirms that one or outvotes it.

## Tests

`TestRightStatesMakeWayOnlyForAConfirmedCheckpoint` scripts the first way, and fails with the planted bug `right-state-makes-way-for-an-unconfirmed-one`.

## Cost

Such a repair can take a second longer.

## Attack

Not yet made.
