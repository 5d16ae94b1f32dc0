# 87. After an outage, the client's questions and resends fill a small provider's link

Mended. 2027-01-05. This page covers the client's part of bug 87. [The test's own page](87-recovery-test-in-ci.md) has the rest, and the runs.

## How it showed

After an outage, on providers' links of 240 kB a second, `TestTheClusterRecoversByItself` confirmed 5 to 255 payments a second for 31 s.

## Cause

Questions had no bound. Beyond 32, a new request left every 5 ms, outside the payments' window. On a full link each was late, so it went to all five sites, timed out and was asked again.
The payments then expired, and their callers asked about more coins.

The window also never fell below 256 KiB, which is six seconds of a link of 40 kB a second, and probes could take over half of such a link.

## Fix

- At most 32 requests of each kind are under way, and later questions share the next.
- Every copy of a question waits for the room that payments leave in the window, or a quarter of it (`client/window.go`). It is late only once it has left. No receipt says that a question
  has been read, so it counts until it is answered, or for a second. Turns are drawn by lot: in the order of arrival, each question of a long queue would leave just as its caller gave up.
- The 256 KiB are only a first guess. Once a batch has queued for half a second, the window may fall to 16 KiB, and probes take at most a quarter of the link.
  A low floor from the start would have slowed every step in the load.

The floor of 1,000 resends a second stays. The window bounds their bytes, and a backlog needs the floor to get going.

## Tests

| test | without the fix | with it |
|---|---|---|
| `TestQuestionsThatPileUpShareABoundedNumberOfRequests` | 149 requests at once | at most 32 |
| `TestQuestionsOnAFullLinkAreNotSentToEverySite` | 4,206 copies of 160 questions, and no end in a minute | 164 copies, in 14 s |
| `TestASmallLinkIsNotGivenSecondsOfQueue` | a queue of 9.1 s | 0.5 s |

`TestQuestionsGetTheRoomThatPaymentsLeave` and `TestQuestionsThatGetNoAnswerDoNotKeepTheWindow` hold the other rules, and the planted bug is `questions-take-the-link`.

These fixes do not make up for a lack of cores. With the race detector and ten busy loops on five cores, the outage still left a doubt of 33 s, since the validators hardly ran.
Before the fixes that case took 51 to 70 s.

## Cost

While a shard is stalled, a question may wait up to three seconds for one of the 32 places. While payments fill the link, questions get about a quarter of it, and one may wait a second before it passes a lost site.

## Attack

A second reader looked for a question that could wait for ever, or keep its room: one whose caller leaves while it waits or is on its way, one larger than the window, and a shared request whose callers have all gone.
Each gives its room back within three seconds. The client's tests passed three times with the race detector on two cores.
