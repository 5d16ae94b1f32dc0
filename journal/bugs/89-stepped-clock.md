# 89. A step of the machine's clock makes the checker report early expiries

Mended. 2027-01-05.

## How it showed

Three chaos runs of the third outside trials failed with "called expired before its time", each after the machine's clock had been stepped by 9 to 60 s. The cluster was right.

## Cause

The servers judge expiry by the wall clock. The checker took the wall clock at the start, and added the time that had passed by the monotonic clock, which no step moves.

## Fix

Each event now has both readings. Waits are still measured by the monotonic clock. An expiry is early if the wall clock has never yet shown the payment's time.
The reading at the answer would not do, since a payment that has rightly expired stays expired when the clock is set back.

## Tests

`TestExpiryIsJudgedByTheWallClock` steps the recorder's clock both ways. Without the fix one of its cases is a false alarm, and in another an early expiry is missed.
We did not step a real machine's clock, because other work shared the machine.

## Cost

A history file is now of version 2, and an older one must be checked by the program that wrote it.

## Attack

A second reader checked the rule against steps of the clock in both directions. It allows only times that the clock can really have shown, and a millisecond of rounding that does not add up.

Another reader gave the checker 5,000 random histories, with steps of up to 20 s in both directions. It raised no false alarm, and found all 4,083 expiries that were over a second early.
A step forward that is undone before the next event would still go unseen.
