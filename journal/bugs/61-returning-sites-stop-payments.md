# 61. When two sites return, all payments stop, though the other three never failed

Mended. 2027-01-05.

## How it showed

The third outside trials ran `kestrel-lab bench --local --fault two-sites --duration 60s --rate 2000 --coordinators 2 --shards 3 --site-mbit 50 --patient`.
At f4573d5 the longest wait was 10 to over 45 s, and it began when the two sites came back.

## Cause

A replica took itself to be needed whenever it was not in touch with a healthy majority. That is so just after a start, and it stays so while its own pulls fill a link.
A needed replica is not paced, and it asked for 8 MiB at once. Every group at both sites did that at the same moment, and the leaders lost their majorities.
[Bug 62](62-returning-majority-is-flooded.md) then kept the links full.

## Fix

This bug and bug 62 have one rule. **A replica that is behind asks for every byte that it gets. If nobody needs it, it takes only spare bandwidth, but always more than its log grows by.
If it is needed, it gets the link's speed, and each byte about once.**

Commit 60776bc already sized a needed pull by how long the last one took, which removed the first burst. A replica that was out of touch still took the whole link.
Now it is not needed while any peer's heartbeats show that the group has, in the last half second, committed an entry that it lacks. The prototype counted any commit. It thus took
a commit that the replica had itself made possible as proof that it was not needed.

A paced pull also paid for 100 ms, however long its answer took. With slow or varying round trips a follower then fell further behind. It now pays for two round trips, if that is longer.

## Tests

`TestReplicasThatNobodyWaitsForDoNotFetchTheirLogAtOnce` is the first case, and fails at f4573d5. `TestAReplicaThatIsOutOfTouchIsNotNeededWhileTheGroupCommits` and
`TestADistantFollowerGainsOnTheLog` fail without the two later changes, as their planted bugs show.

The benchmark above had six cores, which it shared with builds and tests. These are all its runs.

| code | longest wait |
|---|---|
| 845d15c, before these two changes | 1.09 and 1.13 s |
| with them | 0.97, 1.24 and 1.54 s; the last had three of its cores kept busy by the simulator |

No payment waited two seconds, and no leader was evicted. In every run the longest wait fell in the first second of the return, while the nodes of two sites started on those same cores. We did not find whether that is its cause.

At b40cc58, on a quiet machine, three runs of the command that first showed it had longest waits of 0.90, 0.98 and 0.90 s.

The first case was run three more times at `f92d89b`, on a quiet machine. The longest waits were 0.90, 0.87 and 0.95 s. At `29f30df`, beside two other clusters, they were 0.87, 0.99 and 0.89 s.

## Cost

A replica that is needed is paced for the first half second after it hears of commits that it missed. Its poll takes longer than that anyway, unless all five sites are up.

## Attack

A second reader looked for a replica that is needed and takes itself to be spared. That takes a peer whose commits keep passing all that the replica has heard of, which three sites that reach one another cannot show for more than a moment.
The least rate cannot pass `transfer_bytes_per_second`. This was by reading, and the benchmark was not run again. The other half of the rule had [a real flaw](102-poll-gives-up-on-a-sound-holder.md).
