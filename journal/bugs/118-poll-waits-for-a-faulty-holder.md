# 118. After a restart, three sound sites wait for minutes for the log of a site whose link is bad

Open. 2027-01-05.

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

None. A time limit is what lost confirmed payments in bug 102, so we keep the wait. It could be shorter if one replica fetched the log and passed it on, which has not been tried.

## What a user would see, and what to do

After a restart or a power cut, a group has no lasting leader although three sites are sound. No answer is wrong. Mend the faulty site's link.
If you know that no disk was reverted, stop that site's nodes, and the others go on after two seconds.

## Tests

`TestThreeSoundSitesDoNotWaitLongForAFaultyHoldersLog` is expected to fail, with a thin link and with a flapping one.
