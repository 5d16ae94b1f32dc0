# 914. An audit behind a move that is stuck never says "try again"

Mended. 2027-01-09. No answer was wrong.

## How it showed

An outside check of the promises killed three replicas of a shard that was being drained. `RunAudit` gave no answer for as long as its caller waited, where ten seconds are promised.

## Cause

Audits wait for a move that may be switching owners, and only its source can end that. The leader went on saying that the audit was queued, which a validator counts as progress.

## Fix

While audits wait for a move that has run out of time, the leader's answer names no request. The validator's ten seconds then run. The test is `TestAnAuditBehindAMoveWhoseSourceIsLostIsToldToTryAgain`.

The finder suggested not answering at all. But a validator that waits in vain for a leader complains of it, and the lead would have gone round.

## Cost

An audit behind an inherited move is told to try again if calling that off takes over ten seconds. Validators of 1bac1a95 pass over such an answer in the same way.

## Attack

The first script holds, and a tester found nothing more.
