# 169. A wallet's balance wraps round above 2^64

Mended. 2027-01-06.

## How it showed

A second reader of the wallet's fixes found it. After 257 mints of the largest amount to one wallet, its balance was that of one coin, and it refused to pay more. The audit was right.

## Cause

A wallet's totals have 64 bits, and nothing bounded what it took in.

## Fix

One owner now holds at most 2^63. `Receive` and `Submit` refuse a coin that would take it beyond that. They record nothing, so the same receipt or order can be shown again once there is room.
Wider totals would have changed the public type `Balance`, for amounts that no currency has.

## Tests

`TestWalletTakesNoMoreThanItCanCount` fails without the fix. In the reader's steps a mint is now refused at the limit.

## Cost

There is a new limit, which the guide lists. A wallet whose balance has wrapped already is not put right.

## Attack

A second tester minted the largest amount to one wallet until it refused, and then showed it a receipt, which it also refused. After a redeem it took that receipt, and only once. The balance, `check` and the audit were right, and reading the code showed no other way past the limit.
