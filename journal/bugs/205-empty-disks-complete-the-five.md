# 205. One reverted disk beside two unmounted ones loses a payment

Fixed. 2027-01-08.

## How it showed

Sites a, b and c confirmed a payment. Then c was reverted, and a and b started without their disks. With d and e they confirmed a second spend, and the status said HEALTHY. The first form of the [new rule](../anchors.md) did the same.

## Cause

In that form, a new identity on an empty disk stood in for its site among the five. But an empty directory says no more than silence of what its site holds.

## Fix

Only voters complete the five. An unreadable log is not given up for that purpose either.

## Tests

`TestSitesThatCannotShowTheirLogsDoNotCompleteTheFive`. The scene `three-stale` of `TestAnAccidentCostsNoPayment` has it on real processes.

## Cost

A power cut together with a lost disk needs durable anchors, or the word.
