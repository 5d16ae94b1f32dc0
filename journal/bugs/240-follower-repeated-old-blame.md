# 240. An overloaded follower repeated old blame, and kept the shards' leaders changing

Fixed. 2027-01-08.

## How it showed

In seed 39103105 one site had a very slow processor, and another a thin link. Two sound shards changed their leaders every few seconds, and a move of ranges took over a minute. No answer was wrong.

## Cause

A coordinator's follower repeats its leader's blame of a shard that it cannot reach itself. The slow follower reached none in time, and still acted on blame from the first ten seconds nearly a minute later.
From the fifteenth second on, it was the only replica of the coordinator that blamed anybody. The restart rule has no part in this.

## Fix

A follower ignores what its leader says of the shards unless their link has worked both ways within ten seconds. In the same seed it then blames nobody after the tenth second, and the move ends in time.

## Tests

`TestAFollowerIgnoresWhatItsLeaderSaidOfTheShardsLongAgo`, and the seed.

## Cost

None.
