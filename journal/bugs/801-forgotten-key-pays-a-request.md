# 801. A forgotten key pays a request again

Mended. 2027-01-09. Listed as X4. An outside test of the wallet found it.

## How it showed

After lost history and `accept`, a job made its request again, paid it under the same key, and sold twice.

## Cause

A call with a debt skipped the check of its key, and the new request had a new date. Refunds skipped it too, and a refund of a forgotten sale was called unpaid.

## Fix

Every key is checked, by `history`. `Refund` has `keyMade`, and the commands pass it through the service.

## Tests

`TestAForgottenKeyPaysNoRequestThatIsMadeAgain`.

## Cost

After a loss of history, keys of requests and refunds need dates too.
