# 409. The service says that it delivers a receipt, and never does

Mended. 2027-01-08.

## How it showed

By reading. A request was paid before its host was listed. The operator listed it, and the caller repeated the call, which answered `"delivering": true`. The payee never got its coin.

## Cause

Only a new payment saved a delivery, but the answer went by the list of hosts. It was true for a rejected payment too.

## Fix

A repeat adds the delivery, if the payment has never had one.

## Tests

`TestARepeatThatSaysDeliveringDeliversOnce`.

## Cost

One byte for each payment.
