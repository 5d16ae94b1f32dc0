# 190. A short admission window still upsets a provider with a very low limit, and one of a second upsets any

Open. 2027-01-06.

## How it showed

The attack on [bug 174](174-small-clock-error-and-a-short-window.md) found two cases on a real cluster. The client did no better before that fix. No money is lost, and the default window is not affected.

- The window is four seconds, the provider is limited to a few payments a second, and its clock is set by eight seconds. With a limit of one or two, its payments still expired or were too early 28 s later, in three runs of three.
  With three, the client corrected a slow clock after 21 s, and did not correct a fast one. With five to twenty it took up to 16 s, and with a thousand one round.
- The window is one second, which is the least that the cluster file allows, and all clocks are right. A client that starts in the second half of a second has up to about half of its payments expire.
  That befell 21 of 32 clients in two runs, and none of 16 with a window of two seconds.

## Cause

`bound` asks five questions at once, and then 19, with the latest expiry first. A provider's allowance holds one second's worth, so the rest are refused, and only those could show that a clock is fast.
Expired payments carry a surcharge, which leaves still less for the questions.

In the second case the time is rounded down twice, by the site that tells it and by `Info.Expiry`. Half of the window does not make up for that.

## Fix

None has been tried. The client could ask one question at a time, and halve the range with each. The cluster file could refuse a window of one second.

## Tests

`TestAShortWindowUpsetsNoClient` has both cases. It has the build tag `findings`, and is expected to fail.

## Cost

None.

## Attack

There is no fix to attack.
