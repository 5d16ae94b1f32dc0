# 810. Another wallet's redeem is booked

Mended. 2027-01-09. Listed as X16. An outside test of the issuer found it.

## How it showed

The issuer submitted a bank's settled redeem, and its statement showed it as its own.

## Cause

Only the change said whose an order was, and this had none.

## Fix

A redeem is recorded only if one of its coins is the owner's. A mint that came by its receipt gets no second line.

## Tests

`TestAnOrderThatIsSubmittedAgainBooksOnlyWhatIsNew`.

## Cost

None.
