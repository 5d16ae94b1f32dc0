# 6950. Each new leader is removed before it can clear the backlog

Mended in the rules' own tests. 2027-01-10. It costs time, and never a right answer.

## How it showed

On fifteen machines at three times the rated load, a dip of a second ended three terms. Blame then passed one shard through three sites in terms of 0.3 s. There were 28 elections in 14 s, and almost nothing settled.
On a hundred machines, after a step from idle to a million a second, one coordinator's leader was evicted five times in 20 s, round all the sites.

## Cause

A new leader is sent the whole backlog at once, so it is late and its callers wait. Three dampers should have kept it, and by our reading of the logs none could.

- Blame moves three leaders at once, and then one every 2 s. That time never grew.
- Patience excuses a third leader only while it echoes a heartbeat and applies an entry in every second, and only at a site that has not yet failed.
- A [loaded leader](../loaded-leaders.md) must carry more than the usual load. These carried almost nothing.

## Fix

Once two leaders in a row have failed amid a backlog, the next has a *tenure* of 4 s, in which neither lateness nor blame removes it. That doubles with each removal, up to 16 s.
It ends when a leader has settled and no payment queues for a second. A backlog is a queue at a coordinator, or messages that wait 250 ms for the leader to read them.
Silence, a log that commits nothing for 3.5 s, and a slow machine end a term as before. The site at which blamed groups meet is named for as long as a tenure. `tenure_test.go` holds the rule.

| option | why not |
|---|---|
| A tenure for the first successor too. | It may be at the second faulty site, and `late` already takes 1.8 s of its two. |
| A tenure without a backlog. | Groups that blame one another would take longer to meet, for no gain. |

## What it costs, and what is left

A leader that really is faulty, and comes to lead after two removals amid a backlog, stays for its tenure. So two sites with narrow faults can take longer to leave under load.
The first two removals are as quick as ever, though they may be useless. No damper was deleted, since the older ones also serve groups that have no backlog.

## Second reading

A second reader read `tenure.go` and its three users, and found no fault. A tenure only withholds a complaint or a hand-over, so it cannot cost an entry, and it lasts at most 16 s of a term.
Each replica counts for itself. One that has restarted knows of no tenure, but two of those are too few to evict. The count outlives any backlog that stays long, so in such an overload removals that are minutes apart add up.
