# 1382. New coins are made under a replaced coin key

Mended, but for orders and payments with consents. 2027-01-09. K130 and K45, from a review.

## How it showed

With version 1 in use, a payment whose output had version 0 was confirmed. The old key's thief can read its amount.

## Cause

Validators only advised a version.

## Fix

From level 2, a validator that has known a version for a window and an hour tells a transfer that makes an older coin to try again. It first asks whether that has settled, and lets it through once it has expired, so every payment keeps its final answer.
The released manual already has old programs restarted at that step, after which they use the new version.

## What is left

Orders and reservations fix their outputs long before they are sent, so orders and payments with consents are let through. A thief can use a consent to go on aiming its own coins at one shard.
A validator that restarts grants the hour again. Old coins must stay spendable, so no key can be removed.

## Tests

`TestNoNewCoinIsMadeUnderAReplacedCoinKey` and `TestAPaymentThatWasSignedBeforeANewCoinKeySettles`.

## Cost

A program that nobody restarts stops paying after the hour, and each of its payments stays pending until it expires.

## Attack

A tester found that wallets' marks, whose outputs have version 0 for good, were refused too, and so had an old copy sell twice. A payment that only passes one unit to its own owner is now let through. A thief can aim coins in that way as well.
