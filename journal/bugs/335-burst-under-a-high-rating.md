# 335. Under a rating that is far too high, a burst costs leaders

Mended. 2027-01-08.

## How it showed

    kestrel-lab bench --local --shards 2 --coordinators 1 --validators 1 --site-mbit 36 --rate 3000 --duration 6s --then retail:20000:1s --then retail:3000:5s --rating 20000

The links carry about 7,500 payments a second. In three runs of three, two to five leaders were evicted, and payments waited 2.9 to 4.4 s. One run of CI, on a busy machine, had a wait of 29 s. No answer was wrong.

## Cause

[A window begins open](../one-queue.md), with room for the rating over one trip and its queue. Here that is 350 ms of the link, and it leaves before any word of a queue comes back.
The router holds less, and the packets that it drops hold the shards' logs up for long enough to cost their leaders. The simulator's links drop nothing, so `TestTrap41ARatingThatIsFarTooHighCostsLittle` passes.

## Fix

[No rating opens a window](../after-the-election.md#windows-without-the-rating) any more. Four runs then had no eviction, and waits of 2.4, 2.8, 2.9 and 4.3 s. Two without a rating took 2.4 and 2.5 s.
In the run of 4.3 s the leaders were still moving to the preferred site when the burst came. Two later runs shared a disk that was so busy that flights took 250 to 600 ms with no queue. They had evictions, and waits of 4.6 and 6.0 s.

## Tests

`TestABurstEvictsNobody` now runs with the rating of 20,000. `TestNoRatingLetsABurstMakeALeaderLate` allows no lateness at ratings of up to seven times the link.
