# 574. The issuer's book kept a bank's redeem that a restore had lost

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

`recheck` undid only the wallet's own payments. A bank's lost redeem stayed settled in the book, and an order that it had made void stayed void, though that could now settle.
The issuer's report would have disagreed with every audit from then on.

## Fix

`recheck` asks about the book's settled orders too. A void order is asked about afresh whenever its file is given.

## Tests

`TestTheIssuersBookFollowsARestore`.
