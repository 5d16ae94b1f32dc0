# 174. A small clock error stops a client's payments if the admission window is short

Open. 2027-01-06.

## How it showed

It is what remains of [bug 143](143-client-shares-a-wrong-clock.md), and was found by reading that fix. A test with stand-ins for the validators shows two cases. Neither has been run on a real cluster.

- The window is four seconds, and the two nearest sites are three seconds slow. A client that starts there chooses expiries that have passed already.
- The window is ten seconds, and a running client's clock is set back by eight. Its expiries have passed too.

Such payments are rejected as expired, and those of a fast clock are refused as too early. No money is lost, and the default window of five minutes is not affected.

## Cause

The client puts an expiry in the middle of the window, so it can bear an error of half the window. But the errors that it ignores are fixed, whatever the window is.
`Dial` takes clocks within three seconds of each other to agree, which is too much for a window of about six seconds or less.
A running client follows only a change of over nine seconds, which is too much for one of about 18 or less.

## Fix

None has been tried. The limits cannot simply be lowered, since a site tells its time in whole seconds, and the answer may take seconds to arrive. The client would then follow the network's delays.
It could time each reading, to know how far that may be off, and doubt its offset whenever a new payment is called expired or too early.

## Tests

`TestASmallClockErrorDoesNotUpsetAShortAdmissionWindow` has both cases. It has the build tag `findings`, and is expected to fail.

## Cost

None.

## Attack

There is no fix to attack.
