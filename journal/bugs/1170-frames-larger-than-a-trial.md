# 1170. A leader that loses only frames of over 9 KiB stays

Open. 2027-01-09.

## How it showed

K76. In `TestALargePaymentSettlesThoughItsLeaderLosesOnlyFramesLargerThanATrial`, which has the tag `findings`, a large payment has not settled after 30 s. Without the fault it settles.

## Cause

A trial is as large as the requests that it stands for, but has at most 9 KiB.

## Fix

With `JumboBytes` raised to 60 KiB the test passes. We did not keep that. The released decoder refuses a larger trial, so it needs a level, and the same constant sizes pings and samples.
A cure would give trials a limit of their own, behind a level.
