# Leaders gathered at one site, or spread over five

## The problem

Gathered at one site, the leaders talk to each other for nothing. But that site sends every log to the four others, and its
loss deposes every leader at once. At commit `757e94a` it sent 1,219 bytes a payment. Spreading the leaders cut that to 294,
but added 70 ms to the median (144 against 215), because each payment went from its validator to a distant coordinator, on to
distant shards, and all the way back. On 200 cores in separate machines, [spreading](scale.md) added 65 ms.

Two things have changed since. [Followers answer](followers-answer.md), which removes the way back. And the
[Admit has no hashes](hashless-admit.md), which halves the bytes. That leaves the way out: a coordinator should be led where its
payments come from.

## Steering

Every copy of a payment must meet in one log, so its home has to follow from its signed bytes alone, and never from the site
that receives it (`trap17-any-coordinator-takes-a-payment`). So the signer chooses.

- **A field in the payment** would also have to be in every question about its outcome, which carries only an expiry and a digest.
  It was not built.
- **The id itself** names a site, and the signer tries nonces until it is the right one. That changes no format, costs five
  hashes of the payment on average, and spreads the payments of a client that knows nothing of it evenly.

The site picks a fifth of all tags, and the keyed hash the place within it. So the map from tags to groups is as it was, works
for any number of groups, and lets nobody aim at fewer than a fifth of them. The price is that an id shows its signer's choice of
site, and that a site's coordinators must be sized for its own providers.

Simulated, steering took spread leaders from 110 / 152 ms (p50 / p99) to 89 / 104, with less than half the frames. With gathered
leaders it changed no wait, and saved 30% of the frames, since fewer sites wait on each batch. So clients always steer.

## Three placements

*Gathered* leads everything at site c, from which a commit reaches all sites soonest. *Split* leads the shards there, and each
coordinator at its payments' site. *Spread* does the same with coordinators, and shares the shards out too.

```
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --coins 3000000 --duration 12s \
  --leaders spread --coordinators 5 --shards 3 --json        # and with --lose-sites 2 --duration 8s
```

Commit `853c4e1`, on a quiet 32-core machine. Each row is three runs, and two rows were run twice over. No run had a wrong answer,
an unanswered payment or a wait over 2 s.

| placement, coordinators, shards | p50, ms | p99, ms | CPU, µs | bytes from the busiest site | longest wait as two sites go, ms |
|---|---|---|---|---|---|
| gathered, 2, 2 | 125\*, 116, 114 | 194\*, 166, 170 | 67\*, 61, 60 | 597 | 1109, 1165, 1055 |
| again | 124\*, 115, 114 | 264\*, 171, 168 | 68\*, 59, 57 | 597 | |
| gathered, 5, 2 | 110\*, 110, 110 | 165\*, 161, 159 | 71\*, 69, 69 | 598 | |
| split, 5, 2 | 112\*, 110, 109 | 173\*, 156, 153 | 72\*, 69, 67 | 529 | |
| again | 111\*, 110, 110 | 162\*, 157, 158 | 71\*, 68, 68 | 529 | 1050, 1238, 1108 |
| spread, 5, 3 | 114\*, 114, 114 | 163\*, 158, 178 | 77\*, 76, 75 | 205 | 1164, 1273, 1205 |

\* In the first round, the machine's host took CPU away from it.

All send about 700 bytes a payment between sites. With three shards, spread leads them at the three central sites. With five,
at the earlier commit `00e915f`, the busiest site sent 142 bytes, and p99 was 243, 199 and 197 ms against 183, 183 and 179 with three.
`go test ./internal/lab/scale -bench Leaders -benchtime 1x` gives the same comparison in the simulator.

Under the named faults, with `payday` at 8,000 a second and no cap on the links, one run each on a busy machine, the longest waits were:

| ms | `two-sites` | `cut-off` | `late` | `mute` |
|---|---|---|---|---|
| gathered | 754 | 707 | 791 | 709 |
| spread | 930 | 806 | 889 | 857 |

In the simulator, with each site's link capped at 1.5 times what the busiest sends in calm, spread leaders failed eight of the
twelve faults, with waits of 40 s and more; gathered ones then failed four. That was one seed each, at 1,000 unsteered payments a
second on ten groups, and the cause was not traced. Our guess is that a cap of 1.5 times a spread site's small share leaves
no room to take over a lost site's groups and serve its return.

## The choice: gathered, and spread stays as an option

Split looked 14 ms quicker at p99 than gathered, until gathered was given five coordinators too. The gain came from their
number, and what is left is about 3 ms and a ninth of the bytes. For that, the loss of any site would mean
an election. Split is in commit `00e915f`, and was removed. We had expected it to win, but that was before the Admit lost its hashes.

Five coordinators in place of two buy about 5 ms at the median and 9 at p99, for 10 µs a payment. `kestrel init` makes five, which
also lets an operator spread the leaders later. `bench --local` makes as few as will carry the rate.

Spread now costs about 4 ms and 7 µs more than gathered with as many coordinators, and needs a third of the bandwidth at the
busiest site. When sites are lost, its groups move so that the survivors lead about equally many.
