# 435. Audits are slow beside two sites that are dead or rebuilding

Open. 2027-01-08. No answer is wrong, and every audit balanced.

## How it showed

In run r189 of [the independent check](../promises.md#the-runs-with-checkers), at 2,500 payments a second with 40,000 coins, an audit took 0.6 s. With two sites killed it took 5.2 s.
While those two rebuilt from empty disks, for 29 s, calls took 4 to 17 s, also at the three sound sites. Three of the examiner's calls gave up after their 14 s, which breaks rule 23.
No audit passed the rule's 30 s. Payments stayed under two seconds.

## Cause

It has not been shown. Each range is now read at two sites, so more readings begin at a site that cannot answer, and may wait out its timeout in turn. Nobody has timed the released program in this plan.

## To see it again

```sh
go run ./independent --plan peak --rate 2500 --sized-for 4250 --examine --duration 2m --seed 382458954
```
