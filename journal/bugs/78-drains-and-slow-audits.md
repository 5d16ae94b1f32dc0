# 78. Drains never end, and audits wait over 30 s behind a crawling one

Mended. 2027-01-05.

## How it showed

In the third outside trials, a drain was called off again and again beside a cut link and a dead site. An audit at a site whose links flapped held up a drain for minutes, and other audits for over 30 s.

## Cause

A move found out that the way to its destination was blocked only once its ranges were paused, when there was no time to find another. An audit's turn ended only for another audit, never for a move.
The turn doubled each time in case the audit was merely long, and the crawling caller joined every later audit, so it doubled again and again.

## Fix

Each move begins by the direct way and sends at least one chunk, so it has found an open way before it pauses (`shard/sender.go`).

A move that is ready also ends an audit's turn. That alone did not finish the drain, since each round of moves then waited for a doubled turn. So moves now get as long a turn as the audit had, unless a new caller comes.
The turn doubles only if no caller has read the shards within a quarter of it. We first went by the callers that had ended their requests, and a second reader showed that a long audit then never finished.
Our next version missed a lone caller, which ends its request before it asks for the supply, so the turn never grew shorter again.

## Tests

`TestADrainEndsBesideACutLinkAndADeadSite`, `TestACrawlingAuditDoesNotHoldUpADrain`, `TestASlowAuditorDoesNotLengthenItsOwnTurns`, `TestQuickAuditsShortenTheTurnAgain` and `TestALongAuditFinishesThoughCallersKeepComing`.

## Cost

During a drain, an audit that takes over ten seconds is begun again until its turn is long enough, and waits as long again for the moves.
A coordinator cannot tell a long audit from a crawling one until some caller has been quick. So a crawling audit that is alone through a long drain still lengthens the turn, and the next caller may wait for one such turn, of at most 640 s.

## Attack

Not yet made.
