# 117. After a power cut, a group sends one replica's large uncommitted log ten times over before it commits

Mended. 2027-01-05.

## How it showed

In seed 40036397 of the simulator, at 5a8e6a5, the map's leader was cut off, and logged 8 MB that nobody else got. Then all five sites lost power and came back.
Every site was sound, and the links carried 2.2 MB a second. The map had committed nothing 33 s later, when the run gave up. Payments went on, but the same can happen to any group.

## Cause

The replica with the newest log is the only one that may win the poll ([bug 102](102-poll-gives-up-on-a-sound-holder.md)). It commits nothing until two followers have its whole log, so it is evicted or steps down, and then wins again.
In the seed that happened about a dozen times. Meanwhile all four followers fetched the log from it at once, in pieces. They can take none of those until they have all, and none passes the log on to another before that.

In the test below, the holder sends 87 MB to deliver 8, and nothing commits for 72 s. At bb55f52, before the fix of bug 102, the same case took 57 to 72 s, so that fix is not the only cause.

## Fix

**Each byte crosses the holder's link about once, and the holder is not elected before that.** The code is in `consensus/pieces.go` and `consensus/asker.go`.

- Each replica asks the holder for the pieces in an order of its own, and asks the others for those that come first in theirs. Pieces are numbered from the end of the log, so that replicas whose logs end at different places can share them.
  We did not choose one replica to fetch for all, since a fault at that one would have held up the rest.
- A voter ignores the pre-votes of a candidate whose log is on its way to it, unless nothing has come for two seconds. The same holds while it pulls committed entries that only the candidate has.
- A long uncommitted end is no longer offered during a poll. Pieces begin at once, where they used to wait for the offers to stall.
- A pull names the end of the follower's log, and the answer leaves out what that shows it to hold. A restarted follower used to pull the whole uncommitted end again from its new leader.

The test's case now takes about 10 s, in which the holder sends 11 MB to deliver 8. [Bug 118](118-poll-waits-for-a-faulty-holder.md) has the rest of the change, and the figures of the random runs.

## Tests

`TestAGroupCommitsInTimeThoughItsNewestLogTakesSecondsToSend` has lost its tag, and is otherwise unchanged. `TestAFaultyPeerDoesNotSlowTheFetchingOfALog` and `TestAnUncommittedEndThatAllHoldIsNotPulledAgain` go with it.
The planted bugs are `pieces-are-not-shared` and `shared-end-is-pulled-again`. The simulator's seed replays only at its own commit, and was not run there with the fix.

## Cost

On sound links a poll can take up to two seconds longer, if a long log has to cross first. `Pull`, `Piece`, `PieceRequest` and the heartbeat have new fields, and the protocol's version is 10.

## Attack

A second reader ran the random forms under [bug 118](118-poll-waits-for-a-faulty-holder.md#attack), with uncommitted ends of up to 2 MB, and read how pieces from different senders are put together.
No replica took a wrong entry. Ends as long as the test's 8 MB were not drawn.
