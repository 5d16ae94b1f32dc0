# 1429. A sale gets no mark if the wallet is killed just after it

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

The repeat reported the sale. A copy from before it sold again, long afterwards.

## Cause

That a mark was owed was saved only after the call had tried to send it.

## Fix

The sale's own commit saves that. `Maintain` checks that the last saved number's mark has arrived, and a repeat under a key sends a mark too.

## Tests

`TestACrashBeforeASalesMarkLeavesItOwed`.

## Cost

A short-lived row for each sale.

## Attack

A second reader's report: "Reran the finder's script, which holds."
