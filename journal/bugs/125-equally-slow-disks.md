# 125. Equally slow disks at all sites stop a group

Mended. 2027-01-05.

## How it showed

In a story in which every sync takes up to 2 s at every site, with no other fault and no load, a payment was not confirmed in 55 s in most seeds. With syncs of up to 700 ms, it took over ten seconds in 15 of 50 runs, and up to 41.

## Cause

The times that judge a leader allowed for slow links and for noisy hosts, but not for a time of writing that all replicas share. A leader was evicted whenever its write happened to be slower than its followers'.
Its coordinator then blamed the shard, whose votes took over 1.5 s. Each new leader had two seconds before it made way, which was too short to be elected, commit and answer. So the lead went round for as long as anybody waited.

## Fix

Each heartbeat says how long the sender's last few writes have taken. One slow write alone does not count, and the figure falls by a quarter with each quick one. Every replica takes the time of the quickest three, which two faulty sites cannot raise.
Four times its excess over 150 ms, and at most six seconds, is the *slack of the disks*. It is added to whatever waits for a write: a leader's allowance, the timeout for a commit, a round of voting, a new leader's time to settle, and a coordinator's patience with a shard.

We first added it to the timeouts for silence too. That made the loss of a leader cost 6.7 s in place of 4.2, with syncs of up to 700 ms.
And we first left it out of the shorter timeout for a commit that holds during a poll. A power cut then cost up to 29 s.

These are the longest waits of one payment, in seconds, with 10 seeds before and 20 after. A wait of 55 s is one that had not ended.

| | 700 ms, before | after | 2 s, before | after |
|---|---|---|---|---|
| no other fault | 39 | 2.1 | 55 | 5.2 |
| the two leading sites are lost | 37 | 5.4 | 55 | 22 |
| all five lose power | 40 | 5.6 | 55 | 18 |
| and only three return | 41 | 12 | 55 | 25 |
| two are lost, and a third restarts | 26 | 6.9 | 55 | 27 |
| the disks become slow under load | | 11 | | 10 |

Slower disks have not been tried, and would pass 30 s after a fault, since an election and a payment need several writes in a row.

## Tests

`TestEquallySlowDisksStopNoGroup` fails without the fix. `TestTwoSlowDisksExcuseNoLeaderAndThreeDo` holds the other side, with the planted bug `two-slow-disks-excuse-a-leader`.

## Cost

While three disks take over 150 ms for a write, a leader that is slower still is replaced later. Heartbeats gain a field, which is part of protocol version 10.

## Attack

A second reader tried to make the slack outlast its cause. In 150 runs all disks were slow for a spell, and 2 to 30 s after it the leading site was lost, delayed, hung, or cut off in part.
The longest wait was 3.4 s, where before the fix it was 1.7. That was with a lost lane two seconds after the spell. With five seconds or more between the two, the waits were as before.

In 400 runs of one group, with syncs of 20 to 700 ms, no election failed. With 700 ms and two sites lost, a new leader took 6.3 s in the mean and 9.2 at most, where it had taken 5.3 and 7.3.
