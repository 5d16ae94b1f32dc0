# 179. `kestrel wallet status` says "try again" of a payment that may have settled

Mended. 2027-01-06.

## How it showed

A tester of the wallet found this last case of [bug 166](166-too-old-passes-for-cancelled.md). A `pay` timed out, the payment settled, and the payee spent the coin.
Once the outcome had been pruned, `kestrel wallet status` said only "try again (too old to say)", in three runs of three. That invites a second payment.

## Cause

The commands showed a payment's result in the protocol's words. Only `pay` and `cancel` added a warning.

## Fix

Wherever a command shows such a payment as text, it says that it may have settled, and not to pay again unless the payee has had nothing.
`--json` keeps the protocol's answer and reason. `status` still exits with 0, as it does when it lists a rejected payment.

## Tests

`TestStatusDoesNotSayToTryAgainOfAPaymentThatIsTooOldToSay` fails without the fix. In the tester's steps, `status` now gives the warning in three runs of three.

## Cost

None.

## Attack

A second tester let two plain payments, a payment of a request and a refund time out, settle, be spent and be pruned. `status` with and without an id, `cancel`, `pay` of the same request and `refund` all gave the warning.
None said to try again, and `refunds` listed the refund as doubtful. Nothing was found.
