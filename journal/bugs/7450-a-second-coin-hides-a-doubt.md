# 7450. A second coin shows a doubtful sale as paid

Mended. 2027-01-10. No money was at risk, and the coin's own verdict was right.

## How it showed

A second reader read it. An old copy had a sale open, and was shown another coin for the same request. It rightly called that a mismatch, but returned the request as paid, with no doubt.

## Cause

`Take` read the request, waited for a turn, and then asked whether its sale was still open. Another call that shared the turn had meanwhile closed the sale as doubtful.

## The mend

It reads the request again after the turn. `TestASecondCoinDoesNotShowADoubtfulSaleAsPaid` failed before.
