# One workload for the benchmark, the chaos test and the simulator

2027-01-04, from b531e7e to 62d404a. Current.

Each of the three had its own way to make payments, its own record of coins, and its own faults. The benchmark also
judged answers by rules of its own. A kind of traffic that found a bug in one never reached the others: only the simulator
sent sums that overflow, and only the chaos test sent truncated bytes.

Now `workload` makes all traffic, `check` judges it, `fault` names the faults, and `inject` makes them on real processes.

## Choices

- **Callbacks, not goroutines.** The chaos test ran a goroutine for each action, and needed a limiter of its own to keep
  100,000 of them from stalling the network ([chaos.md](runs/chaos.md)). The simulator can have no goroutines at all. So a
  generator belongs to one goroutine, and reaches the world through an interface of six methods. Answers still enter the
  history on the goroutine that receives them, so a busy generator does not blur their order.
- **The benchmark's history is cut into parts.** A whole history takes about 100 bytes a payment, or 30 GB for half an hour
  at the peak. Each generator instead starts a new one every 512 actions, declares the coins that it takes as existing, and
  checks the part when its actions have ended. No rule is lost, since an action has its coins to itself. The benchmark
  compares audits with its own totals, as before. The price: a wrong answer is reported with the payment's number within
  its part, and no longer with its id.
- **One ledger, which has no pointers**, so that the garbage collector does not read millions of coins.
- **A run borrows the authority coin** from the issuer's wallet, as the chaos test did. The benchmark used to mint through
  the wallet so that a killed run could not lose that coin. Each mint's id is now written to a file before it is sent.

## What it cost

| `BenchmarkGenerator`: `payday` at 170,000 a second, without the client | CPU a payment (µs) | allocations a payment |
|---|---|---|
| the benchmark's own generator, which reused its objects | 6.5, 6.7 | 1.3 |
| shared, first version | 10.8, 10.2 | 24 |
| with room for the usual outputs inside a payment | 9.8, 9.5 | 15 |

That is half a core more at the peak. These runs shared a busy machine.

We expected the code to shrink much more than it did. The traffic of the benchmark and the chaos test was 3,320
lines, and is 3,100, which include the behaviours that only the simulator had. Most of the saving is in the simulator,
which no longer makes traffic of its own. The benchmark and the chaos test had less in common than it seemed: one is a
model of an economy, and the other a list of attacks.

## Is the chaos test as strict?

Its behaviours, their weights, its limits and its checks are as they were. It gained seven ways to break a rule, and the
faults `cut-off`, `late`, `mute` and `stutter`. `thin` and `black-hole` were added later, once the cluster survived
them. We ran the command before and after with [planted bugs](planted-bugs.md), for a few seconds each:

| bug | runs that caught it, before | after |
|---|---|---|
| `staged-input-is-absent`, `look-up-ignores-locks`, `trap01-repeated-input` | 1 of 1 each | 1 of 1 each |
| `sum-overflows`, `issuer-not-checked` | 0 of 1 each | 1 of 1 each |
| `trap07-loser-frees-the-lock`, at 1,000 a second | 2 of 4 | 0 of 4 |
| the same, at 3,000 a second | 4 of 5 | 4 of 5 |

The third row looked like a loss, which is why the fourth was run. With `trap03-admit-ignores-expiry`, neither version
finished within the 100 s that we allowed.
