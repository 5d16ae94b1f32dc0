# 118. After a restart, three sound sites wait for minutes for the log of a site whose link is bad

Fixed on 2027-01-08, by [anchors](../anchors.md). The sections before the last describe the state at `bccdaaf2`.

## How it showed

It is a cost of the fix for [bug 102](102-poll-gives-up-on-a-sound-holder.md), and breaks the promise that three sound sites go on within ten seconds beside two faulty ones.
A leader logs 1 MB that nobody else gets, a second site is lost, and the other three restart. If the leader's link then carries 48 KiB a second, nothing has committed after five minutes.
If it has round trips of about 500 ms and is up for 200 ms in every 1.2 s, nothing commits for 38 s. With a flap of about the round trip's period, 20 kB has taken from 13 s to over 90 s.

In 1,200 random runs with two faulty sites, commits took over 30 s to resume in 17. Before that fix, 6 did. Those runs were made before a holder's answers were allowed to be four seconds late.
After that change we ran 240 forms of bug 102's own case, with a holder's link of 96 KiB a second for both directions together. In 89 nothing had committed after two minutes. Of 400 forms with other links, 69 took as long.

## Cause

A replica that has restarted cannot tell whether its disk has gone back, and so whether the holder's newest entries were committed. A poll therefore waits for them for as long as the holder answers.
On a thin link, heartbeats leave little room for them, and each of the three fetches its own copy ([bug 117](117-large-uncommitted-tail.md)). On a flapping one, most requests for pieces or their answers are lost.

## Fix

The wait stays, since a time limit is what lost confirmed payments in bug 102. What has changed is how well the link is used.

- The replicas share their pieces, and do not elect the holder meanwhile ([bug 117](117-large-uncommitted-tail.md)).
- Requests for pieces go by the clock, and no longer in reply to a heartbeat. Their rate grows until the pieces' round trips show a queue of 250 ms, and losses do not lower it. So a flapping link is used whenever it is up.
- While a log is passed on, at most one heartbeat in 1.2 s is padded. The holder's heartbeats then take about 11 kB a second, where they took 45.
- A holder whose round trips take over a second sends up to 44 kB unasked, so that its lateness is paid once. Seed 50006347 of the simulator showed the need, with a holder that read its frames 2 to 4 s late.
- If only one peer has the committed entries, and a pull brings under 1 MiB of them in three seconds, they come in shared pieces too.

A first form of this lost entries in 9 of 800 runs. On a link of 24 KiB a second the pieces filled the queue, the heartbeats behind them were dropped, and the holder counted as silent. A piece now counts as an answer, for up to four seconds after the last heartbeat that was one.
A later form stalled in 1 of 800. The holder had dropped the beginning of the span from its memory, and the shorter span that it sent was ignored (`TestPiecesAreTakenOfAShorterSpanThanWasAskedFor`).

| case | e4df687 | now |
|---|---|---|
| 1 MB behind the flapping link | 38 s | 7.8 to 8.9 s |
| 160 kB behind 48 KiB a second | not run | 7.8 to 8.4 s |
| 1 MB behind 48 KiB a second | over 5 minutes | 34 to 36 s |
| 240 forms of bug 102's case, with 96 KiB a second for both directions: median, over 30 s, over 2 minutes | 91 s, 215, 84 | 15 s, 26, 2 |
| 800 forms of it with other links: the same | 13 s, 299, 144 | 6 s, 116, 16 |
| 1,600 forms with two very faulty sites: over 10 s, over 30 s, over 5 minutes | 77, 39, 4 | 65, 18, 0 |

None of those 2,640 runs lost an entry, before or after. Some are slower than they were, by up to a minute and a half. In those that we traced, a holder that used to be passed over for being late is now waited for ([bug 102](102-poll-gives-up-on-a-sound-holder.md#where-the-line-is-and-why)).

## What is left, and why

The group waits for about three seconds, and for as long as the holder's link needs to carry the entries that only it holds. If that is over seven seconds, the promise is broken. Three ideas for not waiting fail.

- **Judging by the answers.** Take two runs. In one the holder logged the entries alone. In the other they were committed with two more sites, of which one is now away and the other has gone back without a trace.
  Every replica that answers has the same disk in both, and the second run's payments exist only behind that link. So whatever goes on within ten seconds in the first run loses them in the second.
- **Asking the holder what it saw committed.** A follower does not know. Nor does a leader, since its followers commit early, on acknowledgements that it may never get. And one that has restarted has forgotten, unless every commit cost a further sync.
- **Bounding the uncommitted end.** A leader already steps down within a second of losing its majority, and a coordinator's windows bound what is in flight. At the peak that is still megabytes. No bound that carries the load can also cross every thin link in seven seconds.

A holder whose round trips take seconds also needs several of them for a log of over 44 kB.
On real packets a site needs two or three to be heard at all. So one that is over about three seconds away can cost more than ten, even if it holds nothing new ([bug 162](162-poll-ends-before-connections-open.md#cost)).

## What a user would see, and what to do

After a restart or a power cut, a group has no leader although three sites are sound. No answer is wrong. Mend the faulty site's link.
If you know that no disk was reverted, stop that site's nodes, and the others go on after two seconds.

## Tests

`TestThreeSoundSitesDoNotWaitLongForAFaultyHoldersLog` is expected to fail, with the thin link. Its flapping case is now `TestThreeSoundSitesDoNotWaitLongForALogBehindAFlappingLink`, and passes.
`TestALogCrossesItsHoldersThinLinkAboutOnce`, `TestAPollEndsInTimeBesideAHolderThatReadsItsFramesLate` and `TestPiecesStandInForTheHeartbeatsThatTheyCrowdOut` hold the other parts, and each has a planted bug.

## Cost

While a log is passed on, a path that loses large packets is noticed after about 1.6 s, and not 150 ms. The messages have changed; see bug 117.

## Attack

A second reader ran these forms at e4df687 and with the fix. None lost an entry.

| forms | what is counted | before | after |
|---|---|---|---|
| 500 of bug 102's case, with links from 24 KiB a second | nothing committed in two minutes | 92 | 3 |
| 1,200 with two very faulty sites | over 30 s | 23 | 20 |
| the same | over five minutes | 4 | 2 |

The last two have links of 8 and 16 KiB a second, and logs of 1 MB and 512 KiB.

One more wait is left, which takes three faulty sites. Pieces come only from the part of the holder's log that is in its memory. If the others lack committed entries from before that, they need a pull or a checkpoint,
and over a link that flaps those may never arrive. That seems to be the cause of 16 of the 22 stalls under [bug 123](123-flap-in-step-with-heartbeats.md#attack), which all had a very short log.

A tester later made eight power cuts on real processes that left the newest log at only some sites, with the holder killed, fetchers restarted, links slow or a disk wiped. Nothing was lost. The four runs on links of 400 kB a second, which the load probably overfilled, had not settled a payment after 40 s.

## 2027-01-08

Three proven replicas elect as in plain Raft, and need no uncommitted log. `TestThreeSoundSitesDoNotWaitLongForAFaultyHoldersLog` passes, with durable anchors.
After reboots with anchors in memory the group waits instead, for all five sites or for the word.
