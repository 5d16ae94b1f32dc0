# 1012. Damage to a large wallet file is found late, or ends the process

Open. 2027-01-09. Listed as K61 and part of K128, by a review of the known issues.

## How it shows

A file of over 32 MiB that was read within a day is opened unread. Rot in it is found at the next check, and a loop of pages overflows bbolt's stack.

## Cause

Rot can be found only by reading, and bbolt's search has no bound on its depth.

## Why it is open

No fix has been built. Reading every file at each opening would take a bank's service minutes to restart. Walking only the branch pages would still need to know that each leaf is one, which means reading it.
A bound on the depth needs a change to bbolt. Neither fault gives a wrong answer.

## Tests

`TestRotInALargeMirrorIsFoundAtTheNextOpening` fails. No test shows the loop.
