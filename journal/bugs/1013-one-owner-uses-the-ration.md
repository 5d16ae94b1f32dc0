# 1013. One customer can use up its provider's allowance of extra outputs

Mended for a customer with one address, as each owner of the service has. 2027-01-09. Listed as K47, by a review of the known issues.

## How it shows

One owner of the bank's service pays long lists to itself, and other owners' payrolls are then refused.

## Cause

Validators cannot tell a provider's customers apart, and the service counts nothing.

## Fix

A validator does see the inputs' owners. It now counts each payer's extra outputs, under 16 bits of a hash of the address, and forgets them over about a day. A payer must leave a third as much as it has used.
So one can take three quarters of a full allowance at once, and all that each day adds. To leave as much as it has used would refuse two payrolls that the released rules allow.

## What is left

- A customer who moves its money to a new key for each split looks exactly like many customers, so only its provider can stop it.
- A quarter is less than what is kept from payrolls of under 2^16 units, so those can still be stopped. A restart forgets the payers' counts, though not the provider's.
- A split of coins that do not exist holds its share until it is rejected. At the default rate limit that is, by reckoning, about a thousand coins at a time.

## Tests

`TestARichCustomerCannotStopASmallerPayroll` and `TestALonePayerCanUseEachDaysWholeRation`. `TestARichCustomerWithManyKeysCannotStopASmallerPayroll` shows what is left, and fails.

## Cost

A provider with one payer can use a quarter less in one burst at each validator.

## Attack

A second reader's report: "Read, and not run. No flaw was seen."
