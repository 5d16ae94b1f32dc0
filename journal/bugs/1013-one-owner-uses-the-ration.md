# 1013. One customer can use up its provider's allowance of extra outputs

Open. 2027-01-09. Listed as K47, by a review of the known issues.

## How it shows

One owner of the bank's service pays long lists to itself, and other owners' payrolls are then refused.

## Cause

Validators cannot tell a provider's customers apart, and the service counts nothing.

## Why it is open

No fix has been built. The service does not know the allowance, which differs between providers and is kept at each validator. A fixed limit for each owner would refuse a payer of pensions whom the released documents allow.
So `Info` must first give the allowance and what is left of it.

## Tests

None yet.
