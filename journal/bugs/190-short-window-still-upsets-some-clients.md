# 190. A short admission window still upsets a provider with a very low limit, and one of a second upsets any

Mended. 2027-01-08.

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

The sites' times cost the provider nothing, and each bounds that site's offset to within a second and the length of the call. If three sites are surely ahead of the client's offset, or surely behind, it moves to the nearest of them.
It asks questions only if no three sites are near the result. Asking one at a time was not tried, since the provider's own expired payments would still have used up its allowance.

`Info.Expiry` rounds half of the window up. No window is refused, so every cluster file that opened before still does.

## Tests

`TestAShortWindowUpsetsNoClient` has both cases, and `TestThreeRightClocksCorrectASmallErrorInOneRoundAtNoCost` adds two wrong clocks. Neither case was run again on real processes.

## Cost

A client that hears fewer than three right clocks still needs its questions to be answered.

## Attack

No second tester has attacked the fix.
