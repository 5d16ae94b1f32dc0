# 117. After a power cut, a group sends one replica's large uncommitted log ten times over before it commits

Open. 2027-01-05.

## How it showed

In seed 40036397 of the simulator, at 5a8e6a5, the map's leader was cut off, and logged 8 MB that nobody else got. Then all five sites lost power and came back.
Every site was sound, and the links carried 2.2 MB a second. The map had committed nothing 33 s later, when the run gave up. Payments went on, but the same can happen to any group.

## Cause

The replica with the newest log is the only one that may win the poll ([bug 102](102-poll-gives-up-on-a-sound-holder.md)). It commits nothing until two followers have its whole log, so it is evicted or steps down, and then wins again.
In the seed that happened about a dozen times. Meanwhile all four followers fetched the log from it at once, in pieces. They can take none of those until they have all, and none passes the log on to another before that.

In the test below, the holder sends 87 MB to deliver 8, and nothing commits for 72 s. At bb55f52, before the fix of bug 102, the same case took 57 to 72 s, so that fix is not the only cause. No fix has been tried.

## What a user would see, and what to do

After a power cut, a group changes its term every few seconds and commits nothing, for about ten times as long as one site needs to send the entries that only it holds. No answer is wrong.
This takes a link that needs seconds to carry a leader's uncommitted entries. Wait, or give that site a faster link.

## Tests

`TestAGroupCommitsInTimeThoughItsNewestLogTakesSecondsToSend` is expected to fail.

## Cost

None, since nothing was changed.

## Attack

Not yet made.
