# Checking credit, the shard's columns and the new rules for leaders

2027-01-10, at 03eb597f and dc7c0f44. Current. The check was made from outside, in a quarter of an hour, by someone who wrote none of the code.

**No run lost a confirmed payment, spent a coin twice, changed a final answer or failed to balance.** Six runs recorded all that clients sent and were told, with 990,569 confirmed payments.
**Limits on time were missed, and two clusters that were short of cores collapsed** (runs 5 and 7).

## The runs

Each cluster shared three cores with its load, on a machine of 32 whose load average was 56 to 226. Other work used those cores too. Every seed was fresh, but runs 9 to 11 repeat run 7's, to compare the releases.
`I` is `go run ./independent --examine --small`, and `B` is `kestrel-lab bench --local`. `B` checks answers and audits, but keeps no record for a second checker.

| run | commit | command | seed | confirmed | faults |
|---|---|---|---|---|---|
| 1 | 03eb597f | `I --plan peak --rate 1000 --chains --log-kept-bytes 1048576 --duration 2m` | 662486658 | 145,445 | Two sites killed, wiped and cut off, the leaders paused, and two outages. The log is kept short, so that returning replicas need checkpoints. |
| 2 | 03eb597f | `kestrel-lab chaos --rate 1500 --duration 100s` | 1413462438 | 164,182 | 26, with pauses, restored disks, a moved replica and the loss of all five sites |
| 3 | 1952eb96 to 03eb597f | `I --plan upgrade --kestrel OLD --upgrade-to NEW --rate 400 --chains --duration 1m` | 734815956 | 36,742 | An upgrade by sites, a rollback, and a kill of all nodes while the releases were mixed |
| 4 | 03eb597f | `I --plan move --rate 400 --chains --log-kept-bytes 1048576 --duration 1m` | 320308670 | 48,375 | A moved replica, and a new shard that is called off, under random faults |
| 5 | 03eb597f | `I --plan peak --rate 9000 --sized-for 2000 --duration 1m` | 932157801 | 347,301 | Far more load than the cores carry, beside two sites killed and the leaders paused |
| 6 | 03eb597f, with sites b and d on 1952eb96 | `I --plan peak --rate 1500 --sized-for 300 --chains --log-kept-bytes 1048576 --duration 1m` | 855085225 | 248,524 | As run 1. `--kestrel` was a script that chose the program by the node's site. |
| 7 | dc7c0f44 | `B --workload conflict --rate 1500 --duration 21s --shards 3 --change drain-shard --fault two-sites --audit-every 1s --dependent 0.1` | 55229970 | 817 a second | Two sites lost while ranges move |
| 8 | dc7c0f44 | `B --workload payday --rate 1000 --duration 24s --fault robbed-two-sites --audit-every 2s --dependent 0.1` | 3908953745 | 1,000 a second | The longest wait was 1.4 s, with no wrong answer. |
| 9, 10 | 1952eb96 | as run 7 | 55229970 | 1,500 a second | As run 7, to compare the releases |
| 11 | dc7c0f44 | as run 7 | 55229970 | 1,500 a second | As run 7, at the same time as run 10 |

## The promises

They are those of the brief and of [the guarantees](../docs/guarantees.md). The numbers are [the second checker's](../independent/README.md) rules. Run 2's own checker found no violation. Its longest wait with a majority was 5.9 s, of which 3.3 s followed the majority's return.

| promise | rules | 1 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| A confirmed payment survives the loss of two sites. | 1 | kept | kept | kept | kept | kept |
| A coin is consumed at most once, and one of valid rivals wins. No mint is replayed, and nothing invalid is confirmed. | 2 to 4 | kept | kept | kept | kept | kept |
| A payment takes effect at one instant or never, and look-ups agree. | 5 | kept | kept | kept | kept | kept |
| Every audit balances. | 6 | kept | kept | kept | kept | kept |
| Answers are final. No site calls a confirmed payment undecided, and none is admitted outside its window. | 7, 20, 21 | kept | kept | kept | kept | kept |
| Nothing is guessed without a majority. | 8 | kept | kept | kept | not tried | kept |
| Doubt ends within 30 seconds. | 9 | kept | kept | kept | **102 s** | kept |
| Payments go on, and replicas come back. | 10 | kept | kept | kept | **broken** | kept |
| Three sound sites settle within ten seconds. | 11 | 3.4 s | 3.7 s | 2.9 s | **101 s** | 5.1 s |
| A payment that meets no outage settles within two seconds. | 12 | **2.2 s** | kept | kept | **102 s** | **2.9 s** |
| A change ends, and keeps the first answers. | 14 | not tried | not tried | kept | not tried | not tried |
| The status is true. | 15 | kept | **broken,** by the plan | kept | **broken** | kept |
| Audits finish. | 23 | kept | kept | kept | **broken** | kept |

The examiner asks every site about each of its payments as soon as that is confirmed. In these five runs, 12,660 questions came within 100 ms of a confirmation, and 33,146 coins were read while a payment of theirs was under way.

## What failed

None of these was traced or mended. The guarantees let payments wait on machines that are starved of processor time, as these were, but the brief does not.

- **Run 7 collapsed under a load that it had been carrying.** It settled about 1,500 a second before and during the fault. Once the two sites returned, it settled 0 to 560 a second for over a minute, with up to 13,900 answers of "try again" a second, and at times no leader.
  79,929 payments were unanswered after 45 s. Payments were verified 4.4 times and stamped 6.0 times, so repeated work is the suspect. It recovered by itself, and the drain ended after 105 s. The load average rose from 111 to 153 meanwhile.
  The old release did better in both of its runs, as the table shows. Runs 10 and 11 ran side by side, and each release ran once on each set of cores. Two runs each on a noisy machine are no proof, but **this looks like a regression.** No answer was wrong.
  Later runs found that 1952eb96 collapses too, and traced one cause: [bug 4000](bugs/4000-late-stamps-keep-a-starved-cluster-down.md).

  | run | release | longest wait | over 2 s | "try again" | load average at the sites' return |
  |---|---|---|---|---|---|
  | 7 | dc7c0f44 | **over 45 s** | 94,870 | 290,660 | 111 |
  | 11 | dc7c0f44 | **9.3 s** | 13,333 | 19,363 | 169 |
  | 9 | 1952eb96 | 3.7 s | 3,140 | 6 | 142 |
  | 10 | 1952eb96 | 4.6 s | 6,434 | 6 | 169 |

- **Run 5 did not keep its leaders.** Leaders took office 132 times in 200 s, and the coordinator reached term 57. Two minutes after the last fault two shards had no leader, so the plan was cut short. 137,884 payments expired.
  This client ignores credit, and took one of the three cores. Its timer was up to 3.5 s late, at a load average of up to 143. So the changelog's "an overloaded cluster keeps settling under the same leaders" does not hold when cores are this short.
- **Runs 1 and 6 missed two seconds just after two killed sites returned.** In run 1, 62 payments took up to 2.2 s, at a load average of 115 and with the timer 236 ms late. In run 6, 1,173 took up to 2.9 s, at 64 and 497 ms.
- **Run 3 broke rules 15 and 22, since the plan expects a new level,** and both programs have level 2. It demands that finalising be refused, and that the old program then exit. That program rightly ran, so the status counted a node that the plan held to be dead.
  The plan cannot pass for such a pair until it compares their levels.

One more run was made by mistake: `kestrel-lab faults` at 03eb597f, with seed 2485256896, at 1,000 a second, on any of the cores and beside runs 1 and 2. Its bound is 1.5 s.
`none`, `two-sites`, `cut-off`, `black-hole` and `slow-validator` kept that. `wipe` took 1.6 s, `thin` 1.7, `stutter` 2.0, `mute` **2.4** and `late` **3.0,** with 11 elections. None of those five had a wrong answer. The load average was 60 to 118.

## Not tried

- The brief's rates and its number of coins. The tables held tens of thousands of coins, so no range was large enough to test its saving in slices, and no shard was full.
- Lost unsynced writes, which are what would show a follower that answers before it has saved. The plan `unsynced` does that.
- Wrong clocks, flipped bits, damaged files, restores, wallets and the bank's service.
- The second checker on a move of ranges that runs to its end, on lasting overload with mixed releases, or with two coordinators.
- The Go client, which heeds credit, under `overload` beside a lost leader. `bench` refuses `--fault overload` with `--lose-sites`.
- Whether credit ran short was not read from the nodes, but inferred from the backlog.
- Anything after dc7c0f44. Runs 1 to 6 came before 2e5cfc89, which changes the order of a provider's payments.
