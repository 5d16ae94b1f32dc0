# 150. On a slow network the status is critical, though every payment settles

Partly mended. 2027-01-06.

## How it showed

A tester of the payment path found it, and so did one of the latest fixes. With round trips of 0.65 s and no other fault, every status said that payments were not being confirmed, while the whole load settled.
That breaks P49 of [the promises](../promises.md). No payment was answered wrongly.

## Cause

The status sends test payments, and gave them a fixed two seconds. A validator also says "try again" until its first probes have been answered, which a client gets past by trying again, and the test did not.

## Fix

Each replica reports the round trip to its quickest majority. If most are over 200 ms, the test payments and the pings get eight times the excess on top, up to nine seconds, and a test that fails is made once more.

**What is left.** A validator gives up a payment or a look-up after a fixed three seconds. With round trips of over a second, a first answer takes longer than that. The payment settles, and a client learns so when it sends it again,
but the status is critical. With real round trips of 1.2 s we saw just that. With 3.5 s a look-up of a coin was never answered, so `kestrel mint` failed.
We did not lengthen the three seconds. Clients rely on them to leave a validator whose own links are slow, and a validator cannot tell that from a network that is slow everywhere.

## Tests

`TestTestPaymentsAllowForASlowNetwork` and `TestTheStatusPassesTheReplicasRoundTripOnToTheTest` hold the fix. `TestAValidatorWaitsForItsAnswerThoughRoundTripsPassASecond` shows what is left, and is expected to fail.
RERUN150

## Cost

On a slow network `kestrel status` can take nine seconds longer. A replica's report has the new field `round_trip_ms`.

## Attack

Not yet made.
