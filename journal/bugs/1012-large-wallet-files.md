# 1012. Damage to a large wallet file is found late, or ends the process

Mended in part. 2027-01-09. Listed as K61 and part of K128, by a review of the known issues.

## How it shows

A file of over 32 MiB that was read within a day is opened unread. Rot in it is found at the next check, and a loop of pages overflows bbolt's stack.

## Cause

Rot can be found only by reading, and bbolt's search has no bound on its depth.

## Fix

The wallet now reads bbolt's pages itself, with a bound on the depth, and follows the path of each write before bbolt does. That also covers a file that rots while it is open.

## Tests

`TestALoopOfPagesIsAnErrorWhereverItIs` overflowed the stack without it. `TestRotInALargeMirrorIsFoundAtTheNextOpening` still fails.

## Cost

A write searches twice. The wallet takes bbolt's mapping through package `unsafe`.

## A failed attempt

We had every opening read both files through. With 754 MiB in the page cache, opening went from 2.5 ms to 4.2 s. At 1.9 KB a payment in the mirror alone, a bank that has made
a hundred million would wait a quarter of an hour after each crash. Rot is found only by reading, and it gives no wrong answer. A service reads within five minutes of its start, and then hourly.

## Attack

A second reader's report: "Ran, on a small file only. A store with 5,000 owners was converted to hidden keys and salvaged whole; of twelve rounds of random damage, eleven were mended with the same owners and one was refused as damaged."
