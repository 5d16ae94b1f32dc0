# 1380. One stolen validator fools the Go client by default

Mended, but for audits. 2027-01-09. The rest of K51, from a review of the bank's service.

## How it showed

A stand-in at the home site confirmed payments that the other four rejected, and called an absent coin unspent. The client passed both on, and its journal would have claimed the payments.

## Cause

`Send` and `Submit` took the first final answer. `Outcomes` and `Coins` asked two sites only under `WithTwoSites`.

## Fix

All four need the same answer under two sites' certificates, unless `Config.OneSite` or `WithOneSite` says otherwise. Neither `Observe` nor the journal hears a final answer before that. [The options](../client-defaults.md).

`Audit` still needs `WithTwoSites`, since we promise that a caller waits for at most two audits, and two sites' totals differ while mints go on. A thief can still ignore limits, and delay a payment until the client leaves it.

## Tests

`TestOneStolenValidatorDoesNotFoolAClientByDefault`, `TestSubmitDoesNotFallBackOnOneSitesWord`, `TestALyingSiteEndsNoPaymentThoughTwoOthersAreLost` and `TestTwoSitesAgreeInTimeThroughTheLossOfHomeAndTheLeaders`. The planted bug is `payment-ends-on-one-sites-word`.

## Cost

Below level 2, about 0.2 s for each payment, which validators and checkers verify twice. [1600](1600-second-site-doubles-the-work.md) removes most of that. A client that reaches only one site gets no final answer. Wallets are unchanged.

## Attack

A second reader's report: "Read, and not run. No flaw was seen. The benchmark and the fault tests set `OneSite`, so none of them meets the new default."
