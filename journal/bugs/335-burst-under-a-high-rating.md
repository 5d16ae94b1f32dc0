# 335. Under a rating that is far too high, a burst costs leaders

Open. 2027-01-08.

## How it showed

    kestrel-lab bench --local --shards 2 --coordinators 1 --validators 1 --site-mbit 36 --rate 3000 --duration 6s --then retail:20000:1s --then retail:3000:5s --rating 20000

The links carry about 7,500 payments a second. In three runs of three, two to five leaders were evicted, and payments waited 2.9 to 4.4 s. One run of CI, on a busy machine, had a wait of 29 s. No answer was wrong.

## Cause

[A window begins open](../one-queue.md), with room for the rating over one trip and its queue. Here that is 350 ms of the link, and it leaves before any word of a queue comes back.
The router holds less, and the packets that it drops hold the shards' logs up for long enough to cost their leaders. The simulator's links drop nothing, so `TestTrap41ARatingThatIsFarTooHighCostsLittle` passes.

## What to do

Set `peak_payments_per_second` no higher than the links and cores can carry, or leave it at 0. A cure might trust the rating only up to a few times a load that has been steady for some seconds. We have not tried that.

## Tests

`TestABurstEvictsNobody` has no rating. With `--rating 20000` in its script it fails.
