# 660. A base crowds the logs off the backup's link

Mended. 2027-01-08. The loss of every site would have cost half a minute of payments without claims, and not five seconds.

## How it showed

In [the hour at full size](../runs/hour.md), the backup fell 29 s behind, and later 24 s, while it copied its first base. With `--mib-per-second 200` on the same machines, it was 32 s behind within 45 s.

## Cause

The backup's machine could move about 110 MB a second, and the base and the logs asked for 93. When the link slowed, all of the base's 32 requests were under way at once, against one for each of eight logs.
The index showed every log going on, but too slowly.

## The mend

A piece of a base now waits while the logs are late, though for no more than five seconds, so that a base ends even if they stay late. `TestABaseDoesNotCrowdTheLogsOffAFullLink` shares a simulated link equally among requests for 30 s.

| | the logs' most lag, s | pieces copied |
|---|---|---|
| before | 28.5 | 210 |
| pieces wait once the logs are 3 s behind | 5.5 | 166 |
| at 2.5 s | 4.5, and 5.5 in one run of eight | 155 to 168 |
| **and half as many pieces at once** | **3.5** in twelve runs | 152 to 167 |

No figure from separate machines bears this out. The second row was run there, but we lost its output. A base from distant sites may now be slower.
