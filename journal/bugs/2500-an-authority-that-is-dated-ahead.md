# 2500. An authority that is dated ahead can be neither used nor replaced

Mended. 2027-01-10. An outside test of the operator's tools found it. It broke CT3 and CT5.

## How it showed

The offline machine's clock was a year ahead during `authority begin`, `reissue` or `replace`. With the clock put right, the new authority could issue nothing, and no command would make another for eleven months.
After `reissue` or `replace` the operator had no credential either. `init` dated its authority in the same way.

## Cause

An authority began 30 days before the clock's date. That date also orders a cluster's authorities, so every successor had to begin later still.

## Fix

A successor begins one second after the authority that it follows. A first authority begins on 2026-01-01, or 30 days before a clock that says less. So a clock that is ahead only makes an authority last longer.

One that an earlier release dated ahead is passed over, and is retired as its successor is made. A `ca.pem` that has retired another's newest authority is the later of the two, whatever the dates. `begin` makes another in place of one that is not valid yet.

## Cost

- A clock that is behind was refused if it said less than the present authority's first day. Now it is refused only if it also says less than 2026. Otherwise the new authority expires that much sooner, and can be rotated or replaced again.
- Two successors that are made from the same `ca.pem` have the same date, so `unpack` orders them by their ends ([2540](2540-two-successors-of-one-authority.md)).
- An earlier release's `unpack` refuses the bundle that retires an authority which is dated ahead.

## Tests

`TestAnAuthorityMadeUnderAClockThatIsAheadCanBeUsed` and `TestAnAuthorityThatAnEarlierReleaseDatedAheadCanBeReplaced` failed before.
The three real cases now hold. `init`, `begin` and `replace` under the wrong clock were also taken on to a finished rotation and a mint, as were the three cases with the wrong step taken by the program from before the fix.

## The attack

A rotation on real processes held, also with nodes and `unpack` of 1bac1a95. Both programs refused the bundles of earlier steps. `begin` under a clock 200 days behind changed nothing.
An old copy of `ca.pem` showed [2540](2540-two-successors-of-one-authority.md). A reading found no other use of first dates that the fix upsets.
