# 421. Keys that crowded one home could look absent

Mended. 2027-01-08. It was never released.

## How it showed

By reading, in the [review](../hot-path-review.md) of what a thief can do with `coin.key`. `TestKeysThatCrowdOneHomeAreAllFound` then lost a key.
We did not carry the theft out on a cluster.

## Cause

Each group of `hot.Map` counts the keys that have passed it, in 15 bits, and a search stops where that count is zero. With 32,768 such keys it wrapped.
Random keys never come near that, and the map's comment says that no outsider can choose them.

But a stolen validator or checker has the coin key, so it can work out the hashes of its own coins and keep those that fall close together.
Its payments are then signed and stamped like any others. With enough of them in flight a staged output could look free, and be spent although its own payment later fails.
That would make money. In a coordinator, an admitted payment could likewise look new.

## Mend

A count that is full stays full until the map is next resized. That only lengthens searches.

## Left

Such a crowd still makes searches slow, as it did in the map before: 32,768 keys take about half a second to add.
A secret seed for each map would end that, but the simulator's flipped bits would no longer be repeatable.
