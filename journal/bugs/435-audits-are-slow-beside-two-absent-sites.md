# 435. Audits are slow beside two sites that are dead or rebuilding

Mended. 2027-01-08. No answer is wrong, and every audit balanced.

## How it showed

In run r189 of [the independent check](../promises.md#the-runs-with-checkers), at 2,500 payments a second with 40,000 coins, an audit took 0.6 s. With two sites killed it took 5.2 s.
While those two rebuilt from empty disks, for 29 s, calls took 4 to 17 s, also at the three sound sites. Three of the examiner's calls gave up after their 14 s, which breaks rule 23.
No audit passed the rule's 30 s. Payments stayed under two seconds.

## Cause

Each stretch of a shard found out for itself that a site was absent, by waiting over a second, and could then move to the other absent site and wait again.
A caller waits for up to two audits, which multiplied that.

## The fix

Once two sites have finished a stretch of a shard, any site that is still far from that half a second later is passed by, for all of that shard's stretches. It takes two, since one may lie.
We first counted the sites that had begun to read (`2c910a7a`). Counting those that have finished also relieves a site that is only slow.

`TestTwoAbsentSitesCostASmallAuditUnderASecond` simulates it. Two absent sites added 1.2 to 2.4 s, and now add 0.7 to 0.8.
The run below then kept rule 23, on a busy machine: of 126 calls at sound sites none gave up, and the slowest took 5.3 s.
A large set still takes up to twice as long with two sites absent, since two sites may have to do the reading of four.

## To see it again

```sh
go run ./independent --plan peak --rate 2500 --sized-for 4250 --examine --duration 2m --seed 382458954
```
