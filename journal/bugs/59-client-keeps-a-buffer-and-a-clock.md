# 59. The client sends its caller's buffer again, and keeps the clock offset of `Dial`

Mended. 2027-01-05. This page covers the client's part of bug 59. [The wallet's part](59-killed-wallet-create.md) has its own.

## How it showed

The third outside trials found both by reading. The tests below reproduce them.

## Cause

`Submit` kept its caller's bytes, and the sender uses a payment that has just been confirmed as its next probe. So a caller that built its next payment in the same buffer could have it sent before it was saved.

`Info.Expiry` added the offset that was measured at `Dial`. If the client's clock was then corrected by minutes, every payment expired or was too early until the program restarted.

## Fix

`Submit` copies the bytes. `Send` does not, and its documentation has always said that they must not change.

The client already asks every site for its terms every three seconds. If one tells a time that is over nine seconds from what the client expects, it reads all the clocks, and takes their median if three agree.
An `Info` that the caller has kept follows too. We did not use the monotonic clock instead, because that stands still while a machine sleeps, and says nothing of the cluster's clock being set.

## Tests

`TestSubmitSendsNothingFromItsCallersBufferAfterItReturns` and `TestExpiryFollowsAClockThatIsSetAfterDial` fail without the fixes. In the second, two sites' clocks are wrong as well.
The planted bug is `submit-keeps-its-callers-buffer`.

## Cost

`Submit` makes one more allocation. For three to six seconds after a step, expiries are still wrong, and such payments are answered "expired" or "too early".
While one site's clock is wrong, the client may ask for the terms twice as often.

## Attack

A second reader looked for other bytes that outlive a call, and for a minority of clocks that could move the offset, at `Dial` or later. Neither was found.
A step of under nine seconds was not followed, which mattered only with an admission window of under twenty. That was [bug 174](174-small-clock-error-and-a-short-window.md).
