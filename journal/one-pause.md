# One pause for all groups

2027-01-08. Current. It amends [one verdict](one-verdict.md), and replaces what [who leads](who-leads.md) says of returns in turns.

## The problem

On separate machines [`leaky`, `starved` and `thin` missed two seconds](runs/full-size.md), and [one slow shard moved every spread coordinator](bugs/501-one-slow-shard-moves-every-coordinator.md).
A restart of each site in turn took up to 2.5 s, where it may take one.

The logs had one thing in common. Groups changed leaders at different moments, and went to different sites. Nearly every payment needs a coordinator and several shards,
so each change stops nearly all payments for about 300 ms, and changes in a row add up. Scattered leaders then work the backlog off slowly, over cold connections.

**So gathered leaders now move at one moment, to one site. Spread leaders do not follow one another.**

## Each change

Runs are `payday` with real packets, and figures are the longest wait in ms. *Busy* is 20 threads with AVX-512 IFMA, beside other work. *Quiet* is a 32-thread EPYC without IFMA.
No answer was wrong or missing in any run. The host took under a core on average, unless a row says otherwise.

| change | case | before | after |
|---|---|---|---|
| A replica whose kernel resends over 2.5% of its packets to three sites, with no queue, does not lead. | `leaky` for 6 s, 120,000 a second, busy | 756, still rising | 1,422 |
| It has its site's other leaders leave at that moment. | the same | 1,422 | 850 |
| A stopping leader waits 4 s if its successor has just restarted, and a stopping validator answers what it has taken. | `--change restart` at the peak, quiet | 1,629, 1,717, 1,729 | 779, 712, 778 |
| All groups return to the preferred site in one shared turn. | six groups return, 130,000 a second, busy | 909 | 583 |
| None returns until all that site's replicas are fit. | simulated `one-port` at 0.8 of the processors | a shard stays behind, and the backlog grows | all four return together |
| A replica that nobody hears has its site's leaders leave, as one that hears nobody did. | the same seed's failover | 2,499 | 1,629 |
| Groups scatter at a second eviction within 10 s, even if the leader between had settled. | simulated links that carry 0.6 of the need | 4,602, six evictions | four evictions, and 1,364 in the fault's last second |
| [Blame names its term](bugs/630-late-blame.md). | `thin` on machines had five needless hand-overs | | Not timed. |
| A blamed leader forgets failures after 30 s, as an election does. | `thin-machine` on machines left leaders at four sites | | Not timed. |
| A gathered coordinator follows another's eviction too. | `thin-machine` at the peak, busy | | 1,428; not timed without it. |
| Every replica counts the returns to the preferred site, so its probation really doubles. | | | Not timed. |

The rows on the busy machine are one run each. For the returns we cut the probation to 2 s in both builds.
Finding a leak gained nothing in so short a fault. But the p99 had risen by 50 ms in each second of it, and on machines it rose until payments were refused. Now it is calm again after 2 s.
With `--wan lossy` at 150,000 a second for 25 s, no node reported a leak, and there was no election.

## Results

These are on the quiet machine at 2ce6888c and its parent, on fresh seeds. The first two rows are at 170,000 a second with `--site-mbit 1224`.
The others have five spread groups of each kind at 100,000 a second, with no cap. No sound leader was evicted.

| case | longest wait, ms | bound |
|---|---|---|
| `--change rotate-authority`, which took 54 to 60 s | 876, 788, 787 | 2,000 |
| `leaky`, for 4 s | 951, 942, 1,064 | 1,500 |
| `two-sites` | 1,100, 1,173, 1,308 | 2,000 |
| `late` | 1,554, 1,515, 1,409 | 2,000 |
| `thin`, while the host took 2.8, 0.4 and 1.1 cores | 1,552, 1,729, 1,668 | 2,000 |

One pair of the spread runs took a minute longer than the others, and we did not find where.
On the busy machine, earlier and once each, `thin` took 1,464 and `late` 1,672. `two-sites` took 1,267 there, but **2,316 as the sites returned.**

[On separate machines](runs/full-size.md), in one run at b6fce4cc, `leaky` took 702 ms, `thin` 1,281 and `starved` 1,919.

## What failed, and what we did not try

- **Handing over for a leak, group by group,** was worse than staying: three hand-overs 300 ms apart stopped payments for a second. That showed us the rule.
- **A gathered coordinator that took its site's leaders along for any blame** would have saved a rule in `roles`. But one site's validator could then move busy shards, and two coordinators kept moving each other.
  It is "a gathered coordinator that makes way takes its site's leaders along".
- **Waiting until the successor is fit,** for a stop, has each group leave at its own moment. The wait is fixed instead, since all of a site's nodes are told to stop together.
- **Turns for each group** had been chosen by each second's p99, with an older flow control. They went, and so did the coordinator's wait for a shard to return first.
- **Reading the kernel's run queue** might find a starved leader sooner. But the leader's machine is also the first to fill under overload, so we did not try it.

## What is left

- `starved` has no new rule. Its 2.8 s on machines came four seconds into the fault, with leaders scattered, while the successors' host lost most of its cores. Finding it still takes 0.8 to 1.5 s there.
- [An overload of the processors](bugs/501-one-slow-shard-moves-every-coordinator.md#what-is-left) can still move leaders.
- At 0.8 of the processors, even one return leaves a p99 of 0.9 s for over two seconds. `sim --fault one-port --seed 16894183172943` failed for that when we last ran it, and with 1.6 s before these changes.
- A coordinator whose host lost over half of its cores for 15 s was never replaced in that last run, and payments waited 2.4 s.
- A thin site looks sound while it only follows, so it is still handed the lead again, at doubling intervals.
- The heartbeat still has 70 fields. None of these rules added one, and none made one needless. Package `replica` grew again.

At f496aaf8, `--change restart` took 6,129, 988 and 1,244 ms, while the host took 3.7, 1.5 and 2.4 cores. Each run had four elections, and no wrong or missing answer.
Three more on a quiet host took 682, 685 and 725 ms, and `rotate-authority` then took 934, 756 and 748.
