# 6830. An order's exact time depends on when a wallet asks for it

Mended. 2027-01-10. A second reader found it in the cure of [1422](1422-order-is-booked-early.md), before any release.

## How it showed

A mint settled. Three wrong clocks then put the cluster's time two days ahead. A wallet that first asked after that booked the mint two days early, called the time exact, and saved it.
So two wallets counted one order on different days, and `issuer report` named no doubt.

## Cause

The wallet took the cluster's present lead off a time that was logged under another lead, or none.

## Fix

It books the time as it was logged, so all wallets agree. The test is `TestAnOrdersTimeDoesNotDependOnWhenAWalletAsks`.

## Cost

An order that settles while the cluster is ahead counts on the cluster's day, as the issuer's guide now says. The log does not have the lead of that moment.
