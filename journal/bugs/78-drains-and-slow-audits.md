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

There is no longer one turn for all. A caller waits for twice what its own site's last audit took, or the last that was cut short while it asked, but for 10 s at least and 640 s at most. A move waits as long as the audit's own callers would.
So a long audit still finishes, and a site that crawls lengthens no other site's wait. We first kept one turn, which doubled unless some caller had been quick.
A second reader broke two forms of that rule, and the third still let an audit that had crawled alone hold up the next caller for 640 s.

## Tests

`TestADrainEndsBesideACutLinkAndADeadSite`, `TestACrawlingAuditDoesNotHoldUpADrain`, `TestASlowAuditorDoesNotLengthenItsOwnTurns`, `TestQuickAuditsShortenTheTurnAgain`,
`TestASiteThatHasCrawledAloneHoldsUpNoOthersFirstAudit`, `TestALongAuditFinishesBesideASiteWhoseAuditsStall` and `TestALongAuditFinishesThoughCallersKeepComing`.

## Cost

During a drain, an audit that takes over ten seconds is begun again until its turn is long enough, and waits as long again for the moves.
Where audits take over ten seconds, each site must learn that anew under each leader of the coordinator, and its first caller cuts short the audit under way.

## Attack

A second reader found two new bugs in the rule for an audit's turn, one after the other. In its first form an audit of 30 s never finished while callers kept coming to one validator
(`TestALongAuditFinishesThoughCallersKeepComing`). In its second a lone quick audit never shortened the turn again, so a sound caller later waited 160 s behind a crawling one
(`TestQuickAuditsShortenTheTurnAgain`). Both are mended. The change to the moves' first chunk was not attacked.

Another reader broke the first form of the turn for each site. A site that reached the coordinator but heard no tallies gave up each audit and asked again, so it never learnt to wait longer.
In five minutes it cut short 15 audits of 30 s, and none finished. That is mended, and `TestALongAuditFinishesBesideASiteWhoseAuditsStall` holds it.

After that mend, 24 random runs had audits of 15 to 44 s, one or two such sites, and callers at up to five. In each an audit finished by the fifth that was begun, and within 145 s.
