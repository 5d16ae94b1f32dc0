# 6700. Four damaged replicas drop the log that the fifth needs to mend them

Mended. 2027-01-10. Seed 131459362325444, at e62071ec.

## How it showed

One file of outcomes rotted at four sites. The fifth had just bound it into a volume, and was then away for a second and a half. It never caught up, and the four never got the file, so questions about those outcomes had no answer.

## Cause

Only the fifth's checkpoint could mend the others, and it had to reach the start of their logs. A replica that lacks a file offers no checkpoint, so the fifth could catch up only by those logs.
The four kept a long log only once they had given up asking for the file, and had cut it before that.

## Fix

A replica keeps up to eight times the usual log from the moment that it knows a file to be missing. The seed then passes.
The test is `TestFourReplicasThatLackFilesKeepTheLogThatTheFifthNeeds`.

## What is left

The same deadlock, if the fifth is away for longer than that, or the log was cut before the rot was found. It takes the same file at four sites, or a file at each.
