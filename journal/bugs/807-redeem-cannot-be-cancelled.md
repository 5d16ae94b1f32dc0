# 807. After a succession a redeem cannot be cancelled

Mended. 2027-01-09. Listed as X13. An outside test of the issuer found it.

## How it showed

The cancel was invalid, and the advised command settled the redeem.

## Cause

The cancellation spent the authority coin too.

## Fix

It spends only coins with a value. A cancellation that has expired no longer leads the cancel to send the order.

## Tests

`TestARedeemIsCancelledAfterAChangeOfIssuerAndAnOutage`.

## Cost

None.
