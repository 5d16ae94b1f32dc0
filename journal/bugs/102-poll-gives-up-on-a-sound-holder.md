# 102. A poll gives up on a sound site that is still passing its log on, and a committed entry is lost

Mended. 2027-01-05.

## How it showed

A second reader attacked the fix of [bug 62](62-returning-majority-is-flooded.md). Site a is lost, and c's disk has gone back. Site b is sound, and alone holds the last entry, which it does not know to be committed.
It cannot stand, since it is loading. The others have missed 6 MiB, and b's link carries 1 MiB a second. They elected a leader that lacked the entry, in 8 of 8 seeds. At f4573d5 that case stalls instead.

A first fix left 8 of 300 variations that still lost an entry. In those, b held a burst of entries behind a link of 128 or 256 KiB a second. It won the election, was evicted for being slow, and won again, until the others gave up on it.

## Cause

A poll gave a peer with a newer log three seconds to win or to pass that log on, and then counted it as faulty, though it was still answering. The limit was there because a peer could answer and yet be unable to deliver:
heartbeats are small and have a lane of their own, while entries may be large and take another. Such a peer must not stop the three sound sites.

## Fix

The three seconds are gone. **A poll never backs a log that is older than that of a peer which still answers.** Three things go with that rule.

- **Whoever can answer can deliver.** If its log has not grown for half a second, a replica asks the holder for the rest in *pieces* of 1,400 bytes (`consensus/pieces.go`). These take the heartbeats' lane, and are smaller than
  the padded heartbeats without which the holder counts as silent. So no fault of a lane or of a size stops them and spares the answers. Each request follows the answer to the last, and shrinks if its pieces came far apart.
  Entries that are known to be committed get three seconds to come by an ordinary pull first.
- **Heartbeats leave room.** They take about 45 kB a second during a poll. So while one is under way, a peer whose round trip is over 250 ms gets only four in each round trip, or five a second if that is more.
- **Replicas that have recovered keep the rule too,** while they hear of a poll. Otherwise a holder that was cut off from the poller alone was passed over, though the other two knew of its log.
  They are free of it if three of them lack that log, since it then cannot have been committed. So two faulty sites never hold up three that have kept running.

**This fix caused a bug, which is mended too.** In seed 40021733 of the simulator, at 304083d, the holder's link went up and down about as fast as a frame crossed it. Its heartbeats passed, but every answer that it sent at once met the link down,
and the three sound sites waited for over 30 s. After a request has brought nothing, the next and its answer are now each put off by a varying share of the round trip.
In seed 40031317, at 074fbbe, the holder lost three frames in four each way, and the wait was 13.5 s. While nothing comes over a link that has no queue, further requests now go every 25 ms (`TestAPollEndsInTimeBesideAHolderThatLosesMostFrames`).
That did not help if the link was also long. [Bug 118](118-poll-waits-for-a-faulty-holder.md) has since replaced the way in which pieces are asked for, and [bug 127](127-voter-has-not-heard-of-the-poll.md) has widened the rule for replicas that have recovered.

We also tried letting only the first of the entries that a holder adds during the poll object, so that it could not stay ahead by winning one election after another.
That loosens the rule, and in 166 runs with flapping, late and lossy holders it changed no wait by more than a second, since a leader that has failed stands last. We took it out again.

The first fix only restarted the three seconds whenever the log grew, and made offers start small. One entry that takes longer than that to arrive defeats any such timer. Offers remain as the quick way.

## Where the line is, and why

A holder is passed over only when it has given no new answer for two seconds. An *answer* is a heartbeat that echoes one of ours from less than four seconds before. A holder that is heard has those four seconds for its first answer too.
So the holder is down, or was not heard in the poll's first two seconds, or is cut off from every replica that votes in at least one direction, or its round trips take over four seconds.
When the whole network is slow, all these times grow by up to six seconds ([bug 120](120-restart-on-a-slow-network.md)).
All this was measured in the simulator, which has no connections. On real packets those must first open, which is [bug 162](162-poll-ends-before-connections-open.md), and on a very thin link they may not ([bug 163](163-own-traffic-hides-a-thin-holder.md)).

At first the bound was two seconds for all, and a second reader showed that this still lost entries. With 96 KiB a second for both directions, the group's own traffic lifted a sound holder's round trips to 2.4 s
(`TestAPollWaitsForAHolderWhoseLinkTheGroupItselfHasFilled`). Four seconds cover the second for which the transport lets a heartbeat wait each way. The reader proposed nine, but a queue that only grows would then hold up three sound sites for over ten.

Some such line must exist. A holder that is silent looks like a site that has vanished, and the group must go on when two have vanished and a third restarts ([the argument](../five-sites.md#a-disk-that-goes-back-without-a-trace-while-two-other-sites-are-away)).
One that is heard and does not hear cannot be asked for anything. And one whose queue only grows is heard for ever, ever later, and would stop the group for ever. The two seconds are a choice: each further second would be added to every restart beside two lost sites.

A holder's first answer also had to come within two seconds, so one with round trips of 2.2 s lost its entries. A slow site is heard before it can have answered, and a dead one is never heard, so waiting for the first costs nothing beside the second.
`TestAPollWaitsForAHolderWhoseRoundTripsTakeSeconds` holds that. The line could not move much further. If a site's frames take over ten seconds to arrive, the others have by then seen exactly what they would see if it were dead, and must have gone on.
Below that, a holder needs one round trip to learn of the poll and send a short log, and at least two for a longer one. Two of four seconds, and an election, are all that ten seconds hold.

## Tests

`TestAPollWaitsForAHolderWithAVeryThinLink` lost entries with 37 of its 40 seeds, and now passes with all. `TestAHolderThatCanAnswerPassesItsLogOn` has one entry of 300 KiB, and a holder that loses the log's lane, loses large frames, or is thin.
`TestRecoveredReplicasWaitForAHolderThatThePollCannotHear`, `TestHeartbeatsLeaveRoomForAHoldersLog` and `TestACandidateThatHasFailedTakesALogInPieces` go with the other parts. Each part has a planted bug.
`TestAPollWaitsForAHolderThatIsStillPassingItsLogOn` is the first case. `TestAPollEndsBesideAHolderWhoseRepliesAreLostToAFlap` holds the later change.

`TestNoFormOfAHoldersFaultLosesAnEntry` draws the second reader's variations, and wider ones: entries of up to 512 KiB, links from 32 KiB to 2 MiB a second, peers that have or have not restarted, and a further fault at the holder.
In 1,000 of them none lost an entry and none stalled. An earlier 600, before heartbeats made room and before committed entries could come in pieces, lost none, and 7 stalled.

## Cost

**Availability.** If a poll is needed and the newest log is behind a thin link, the group waits until that log has crossed it, up to three times over, whether or not any disk has gone back. With 300 KiB on a link of 128 KiB a second that takes about 17 s.
With megabytes on a link of under 64 KiB a second it has taken up to 16 minutes. This needs a third fault, such as a restart beside a lost site, or a power cut at all five. An operator who knows that no disk was reverted can stop the slow site's nodes, and the others go on after two seconds.
A second reader drew 1,200 runs in which two very faulty sites held entries that were never committed, and the three sound ones restarted. The wait was over 30 s in 35, where it had been in 6. In 5 it was over five minutes, where it had been in 2; the new ones had links of 8 to 16 KiB a second.
A holder that loses only the log's lane, or large frames, costs about what it did: 3 to 4 s in the test.

**Protocol.** `PieceRequest` and `Piece` are new messages between replicas.

## Attack

The first fix: a second reader ran 300 random forms of the case. None stalled, and 8 lost entries.

This fix: a second reader drew forms with random roles, entries of up to 300 KiB, stale ends of logs, thin links in either direction, slow disks, restarts, and a second disk that has gone back or is wiped.
Before the fix, 47 of 300 lost entries. With it, none of 1,000 did, with links from 48 KiB a second each way. In 65 of those nothing had committed after two minutes, mostly on links of 48 or 96 KiB a second.
In 800 more, 11 lost entries, all with 48 KiB a second for both directions together. With 96 KiB, 7 of 240 did. The group's own traffic had made the holder's answers late, which led to the longer bound above.
With a bound of nine seconds, none of 640 such runs lost an entry. With the four that we kept, only the 34 seeds that had lost entries were run again. None lost any, and in 16 nothing had committed after two minutes.
We then ran that reader's 640 seeds again, with the four seconds. None lost an entry, but in 158 nothing had committed after two minutes, which is [bug 118](118-poll-waits-for-a-faulty-holder.md).

The reader also gave two faulty sites a log that was never committed, and restarted one to three of the sound ones. Commits took over 30 s to resume in 40 of 1,200 runs, where before the fix 6 did. That is the cost above.
After the later changes to pieces, and before the longer bound, it was 17. In three of those nothing committed for five minutes: one was [bug 115](115-load-beside-a-lost-lane.md), and two had links of 32 KiB a second or less.

The same reader checked the argument that some line must exist, and found it sound. But the fix had two holes on the safe side of the line, which are [bug 121](121-forgotten-vote-is-cast-again.md) and [bug 127](127-voter-has-not-heard-of-the-poll.md).
