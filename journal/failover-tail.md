# The tail of a failover

2027-01-10, from ba8cb13d. Current. It amends [telling a slow leader from a busy one](slow-leaders.md).

**Problem.** `two-sites` usually cost 1.2 s, but [now and then 1.9](testifying-early.md), where the aim is 0.9. On a hundred machines, waits passed 2 s around four changes of leader.

**Result.** Three causes are mended. On a quiet host the fault now costs 1.0 to 1.35 s, so **the aim is missed.**

Runs are `kestrel-lab bench --local --workload payday --rate 170000 --duration 12s --site-mbit 1224 --fault two-sites --brief`, on 32 threads without IFMA. All but the first eight carried a trace.

## Leaders at two sites

The slow runs were those in which the four groups did not all elect the same site ([bug 7050](bugs/7050-one-stop-splits-the-leaders.md)). We logged by how much the first in turn seemed slower than its peers.
It gives way beyond 1.3, or 1.15 if it is busy.

| how its stops count | the two traced followers that gave way needlessly | twelve robbed ones, at the third tick of the silence and at the fourth |
|---|---|---|
| all | 1.33, 1.16 | 1.35 or more; 2.09 or more |
| **all but the worst** | 0.94, 1.05 | 1.02 once, and else 1.89 or more; 1.40 or more |
| all but the worst two | 0.82, 0.87 | 0.98 to 3.07; 1.03 once |

| | runs | split | longest wait of the fault, s |
|---|---|---|---|
| before | 17 | 3 | split: 1.57, 1.88, 2.23; others: 1.14 to 1.48, and 1.95 on a noisy host |
| after | 16 | 1 | split, on a noisy host: 2.38; others: 1.01 to 1.35, and 1.68 on a noisy host |

So few runs do not prove the gain, and the margins are the better evidence. The host also took about one to three cores in all four split runs. In the simulator, `robbed-two-sites` still has four elections, and costs 1.35 to 1.61 s.

## Questions that were asked three times

We then recorded each step of every slow payment in the client. In three runs of eleven, the last payments had moved to the site that held their question ([bug 7052](bugs/7052-a-moved-payment-follows-its-question.md)).
They took 1.34, 1.23 and 2.36 s, where the next took 1.12, 1.14 and 1.96. In five pairs of runs the change gained nothing on a quiet host: 1.04 to 1.26 s before, and 1.12 to 1.19 after. No payment among the slowest had that history any more.

## What stands in the way

| step, on a quiet host | ms from the fault |
|---|---|
| the first asks for pre-votes | 280 to 350 |
| it stands | 340 to 430 |
| it leads, after two round trips of 60 ms | 475 to 560 |
| the first confirmations | 625 to 740 |
| the backlog is gone, at about twice the load | 1,130 to 1,600 |

Payments that were under way at the fault are 150 ms old already, and their answer takes 50 more. So the quickest recovery costs about 0.9 s, and the p99 of a run is 0.8 to 0.97.
In half of the quiet runs, the last payment was due 20 to 50 ms after the fault, and was answered only as the backlog ended, though the oldest should start first. **That is worth about 0.2 s, and is not traced.**
The client had sent it once, to a sound site. We guess that it spends change which a batch in doubt had staged, and so needs a retry. The simulator does not show it.

The sites' return costs 0.5 to 1.6 s on one machine, and up to 8 on a noisy one. On a hundred machines that second cost nothing, so we put it down to the restarts' use of the shared cores. We did not measure that.

## A hundred machines

| second | what the logs and records show | what we did |
|---|---|---|
| 55 to 74 | Two robbed leaders of one coordinator stayed for 9 s or more. | [Bug 7051](bugs/7051-a-robbed-successor-keeps-the-lead.md). |
| 99 to 109 | A shard's leader stayed while its host took three quarters of its time, and handed over when that was seven eighths. Only three sites were up. | Nothing; see below. |
| 109 to 111 | A coordinator's host began to take 4.6 cores. It handed over 1.6 s later, and its successor confirmed after 0.75 more. | Nothing. |
| 154 to 157 | A shard's followers sent up to 800 Mbit/s to the returning sites, and both reported lost packets. The leader fell silent for one of them, and the election took 0.9 s. | Not traced further. |

- **Handing over sooner for what a host takes** would not pay. We sorted the seconds of two runs by their most robbed leader. Where that had 27 to 33% of the time that it wanted, the median p99 was 570 and 512 ms, against 398 and 525 in the calmest. Only three seconds had less, at 0.9 to 1.3 s. A hand-over costs a p99 of 700 to 900.
- **Few hand-overs were needless.** Of the 43 elections, 13 were the loss of two sites, and 5 returned to a preferred site, all in the same second.
- **A hand-over is no cheaper than it was:** a shard's takes 130 to 310 ms, and a coordinator confirms 210 to 750 ms after it.

## A second reading of 1aa97bf9

That commit keeps a path on TCP if its packets hold over 2,896 bytes. It only chooses between two ways that were both in use, so it cannot lose a frame. No test holds the threshold.
The size is read once, as the link opens. Between jumbo hosts on a path of ordinary packets, the first link may thus go without datagrams, which costs only their gain.
