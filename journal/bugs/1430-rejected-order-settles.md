# 1430. A rejected order settles after a restore

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

A mint that was rejected under its key was confirmed by a repeat. A redeem was listed as void, and then settled.

## Cause

The restore had lost what spent their coins. An order has later copies, which the cluster has never rejected.

## Fix

A repeat under the key returns the rejection. The book asks again about a void order until it expires. Whoever has the signed file can still settle it, as with any open order.

## Tests

`TestAVoidOrderThatARestoreOpensAgainIsListedSoAndStaysRejectedUnderItsKey`.

## Cost

`issuer orders` asks about more orders.

## Attack

A second reader's report: "Reran the finder's script, which holds."
