# 2462. Lists that wait shut out the repeat that they wait for

Mended. 2027-01-10. An outside test of the clients found it.

## How it showed

The shards were away for 11 s during a payroll. Four lists waited for it, and its repeats got 429 twice a second. After five seconds all four were refused with 409.

## Cause

A waiting list holds one of the service's four places for large calls. A call that gets no place is not read, so the wallet never heard of the repeats, and took the payroll for abandoned.

## Fix

The service tells the store whenever it puts a `PayList` off. For five seconds from then, a list that would be refused because another is abandoned gets 503. That frees its place, and its repeat goes on waiting.

## Cost

While some `PayList` gets 429 in every five seconds, a corrected list is told to try again, and not yet why it will be refused. Waiting lists still hold their places for up to five seconds after the other's last call.

## Tests

`TestAListWhoseRepeatsArePutOffIsNotTakenForAbandoned` fails without the fix. The script that showed it now has all five lists paid on real processes.

## The attack

The change was read for a way to pay a list twice, and none was found: it only turns a refusal into "try again". The script was run again on real processes, and all five lists were paid.
