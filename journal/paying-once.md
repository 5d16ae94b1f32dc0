# Paying at most once

## The problem

The wallet had three rules against paying twice, for requests, refunds and orders, and none for a plain payment. Each had a hole. A request was paid four times when it was pasted in four ways
([bug 209](bugs/209-pasted-request-is-paid-again.md)). A refund to a corrected address was called confirmed, and a job that retried on exit code 1 paid twice ([bug 210](bugs/210-a-script-pays-twice.md)).

## The rule

`wallet/once.go` has one rule. A call may name what it pays for, by a caller's key, by a request or refund, or by both. Each name's row is written in the commit that saves the payment.
A repeat with the same contents gets the first payment, and one with other contents is refused. For an order, the key's row holds the unsigned order, so a repeat of `mint` gets the same order, which the cluster settles at most once.

The options below were weighed by argument. Only the chosen ones were built, so there are no numbers to compare.

| question | chosen | instead of | why |
|---|---|---|---|
| Where is a key kept? | In a row of the wallet. | In the payment's nonce, so that the cluster finds the repeat. | A repeat would choose other coins and another expiry, and so be another payment. |
| How is a request found by its address? | By a scan of the existing rows, which begin with the address. | New rows, and a migration. | Requests that bccdaaf2 has paid count at once, and a salvage has one kind of row to rebuild. |
| The same address and amount, with another reference? | It is refused. | It is a repeat. | A payee may have used one address for two bills. "Confirmed" would then be said of a bill that is unpaid. |
| Does a rejection free its key? | No. | Yes, as for a request. | A caller who is told "rejected" pays under a new key. A late copy of the first call must not then pay too. |
| Does a refusal, as for lack of money, use up its key? | No. | Yes. | A payroll that ran short must be able to run again. |
| Whose are the keys? | Each owner's. | The store's. | A bank's customers choose theirs without knowing of each other. |
| What is the flag called? | `--idempotency-key` | `--key` | `issuer sign --key` takes a secret's file. |

## A wrong guess

We first took any error but `ErrPending` for "not paid". That is true of the call, but the caller asks about the key. A retry that finds the wallet locked by the first run, or the cluster away, has paid nothing, and yet the key may be paid.
So a call that can be a repeat says "not paid" only once it has read the key's row in a wallet that is not stale. Until then its error is `ErrMaybePaid`, and its exit code 4.

## What is left

A key has no date. A wallet that has lost history, and whose owner has accepted that, paid a key that it had forgotten, until [bug 405](bugs/405-a-forgotten-key-pays-again.md) let callers date their keys.
