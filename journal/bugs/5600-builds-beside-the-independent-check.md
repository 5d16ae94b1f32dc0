# 5600. A cluster that loses half of its cores keeps changing leaders

Open. 2027-01-10. No answer was wrong. Nothing shows that it is new, and no code was changed.

## How it showed

CI's plan `spare,unseen` failed at 7c7205e6, with seed 61293354. At 150 payments a second, with site e cut off, payments waited up to 13 s. The limit is 10.

| time | what happened |
|---|---|
| 12:50:23 | By Go's build cache, two builds of `kestrel-lab` begin in another checkout. Their cores were not recorded. |
| 12:50:24 | The tester's timer is 40 ms late, and payments begin to take over 2 s. There is no fault yet. |
| 12:50:25 | Site e is cut off, until 12:50:50. |
| 12:50:32 to 12:51:06 | The timer is up to 634 ms late. Followers miss heartbeats, and evict their leaders. Successors hand over again ("somebody waits in vain") or lose their majority. Most groups have four or five new leaders. |
| 12:51:27 | The builds' last packages are compiled. From then on the timer is under 80 ms late, through two more cuts, until two sites return at 12:52:10. |

## Comparison

The same seed and plan, ended after about 90 s, on five cores. The rest of CI ran on the machine, at a load of about 200 to 300.
Cores in use before the first fault, as the mean of three runs:

| | shards | coordinators | validators | checkers | map | tester | all, with commands |
|---|---|---|---|---|---|---|---|
| a3b41ce9 | 1.77 | 0.98 | 0.46 | 0.11 | 0.13 | 0.66 | 4.25 |
| 7c7205e6 | 1.69 | 0.99 | 0.43 | 0.11 | 0.15 | 0.63 | 4.16 |

Neither uses more while a site is cut off, so there is no busy loop or storm. Then builds were started on those cores, just before the cut. One run each:

| beside it | program | cores left to it | timer, ms late | slowest payment with three sound sites, s |
|---|---|---|---|---|
| no build | a3b41ce9 | | 142 | 2.7 |
| | 7c7205e6 | | 125 | 3.0 |
| two builds | a3b41ce9 | about 2.6 | 440 | 8.0 |
| | 7c7205e6 | about 2.6 | 348 | 4.6 |
| two builds under `chrt --idle 0` | a3b41ce9 | about 2.8 | 634 | 3.9 |
| | 7c7205e6 | about 2.7 | 367 | 3.0 |
| four builds | a3b41ce9 | about 2.0 | 459 | 5.4 |

The waits of 2.7 and 3.0 s followed the outage of a shard, and not the cut. The late timer came back on both programs. **The 13 s and the long run of elections did not, on either.**
The failed run's builds took 69 s, and these 32 to 44. So few runs cannot exclude a small difference between the programs' rules for the lead.

The idle class does not help, because Linux's autogroups share a core equally between terminal sessions. Priorities count only within one.

## The return of two sites

The failed run also missed two seconds at 12:52:10, with 2.9 s, as two sites came back. The builds had ended, and a simulation was running.
That moment fills five cores, as [bug 2400](2400-pings-pile-up-for-a-returning-site.md) says. Its first two seconds, in three returns each:

| | MB relayed | new connections | returns with a wait over 2 s |
|---|---|---|---|
| a3b41ce9 | 45 to 51 | 749 to 1,281 | one, of 2.08 s |
| 7c7205e6 | 47 to 53 | 724 to 1,241 | none |

The whole plan was then run once at 7c7205e6, beside the rest of CI, at a load of up to 508 and with syncs of up to 701 ms. It kept the ten seconds and **missed the two**, with 3.8 s.
An earlier start was ended after 20 s, to make room for the comparison of returns. There was no run on a quiet machine.

## What is left

Run nothing beside CI's timed jobs, at any priority. When all sites are starved alike, a change of leader gains nothing and costs seconds, and the rules do not always see that.
