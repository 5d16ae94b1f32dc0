# 1474. The status costs groups their leaders, and is then critical

Partly mended. 2027-01-09. K71, and one cause of K31, in the list of 1bac1a95, from a review.

## How it showed

80 nodes shared three cores with other work. Each status caused elections, and its own test payments were late.

## Cause

All nodes opened the connections for their pings at once. Each spread out its own, as if it had a core to itself.

## Fix

Nodes that report one machine now take turns: 200 pings at once, and then 100 a second. The test payments begin with the last turn.

| three statuses with | elections | critical | time of each |
|---|---|---|---|
| no turns | 119 | 3 | 3 to 10 s |
| turns | 19 | 3 | 13 s |
| turns, and then the test payments | 2 | 1 | 15 s |

Each row is one run, and the other work varied: 30 s without a status had 36, 1 and 9 elections.

## Tests

`TestASurveyOfWaysKnocksAndSpreadsOutOneMachinesPings`.

## Cost

A status takes a second longer for each 100 pings that one machine makes beyond 200, also when its connections are open.

## What is left

On a starved host, test payments can still be late, which makes the status critical. Providers' payments are then late too.

## Attack

Nobody has attacked the fix yet.
