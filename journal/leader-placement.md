# Where leaders sit, and what losing them cost

2027-01-04, from 148637f to 67a24d5. Replaced by [the present rules](who-leads.md), on where leaders go when their site is lost. Leaders are still gathered by default.

The first part chose where groups are led in calm. The second is the first version's work on losing the sites that lead them.

## Leaders gathered at one site, or spread over five

2027-01-04, from 148637f to 6024896. [Two witnesses](two-witnesses.md) have since made spread leaders slower than they are here.

### The problem

Gathered at one site, the leaders talk to each other for nothing. But that site sends every log to the four others, and its
loss deposes every leader at once. At commit `757e94a` it sent 1,219 bytes a payment. Spreading the leaders cut that to 294,
but added 70 ms to the median (144 against 215), because each payment went from its validator to a distant coordinator, on to
distant shards, and all the way back. On 200 cores in separate machines, [spreading](runs/scale.md#a-million-payments-a-second) added 65 ms.

Two things have changed since. [Followers answer](followers-answer.md), which removes the way back. And the
[Admit has no hashes](hashless-admit.md), which halves the bytes. That leaves the way out: a coordinator should be led where its
payments come from.

### Steering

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

### Three placements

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

### The choice: gathered, and spread stays as an option

Split looked 14 ms quicker at p99 than gathered, until gathered was given five coordinators too. The gain came from their
number, and what is left is about 3 ms and a ninth of the bytes. For that, the loss of any site would mean
an election. Split is in commit `00e915f`, and was removed. We had expected it to win, but that was before the Admit lost its hashes.

Five coordinators in place of two buy about 5 ms at the median and 9 at p99, for 10 µs a payment. `kestrel init` makes five, which
also lets an operator spread the leaders later. `bench --local` makes as few as will carry the rate.

Spread now costs about 4 ms and 7 µs more than gathered with as many coordinators, and needs a third of the bandwidth at the
busiest site. When sites are lost, its groups move so that the survivors lead about equally many.

## Fitting the loss of two sites into two seconds

2027-01-04, from 475fb4e to 67a24d5.

### The problem

On one machine, losing two sites cost about 1.5 s. On separate machines, with real TCP over real delay, the first
try missed: 2,223 ms at worst, and 1,120 payments over 2 s. The set-up was five 4-core machines, one a site, with one
coordinator and two shards, 50,000 payments a second on the reference network. Sites b and c were cut off silently.

The logs split the time in two. New leaders took 1.0 to 1.2 s, against 0.7 in the simulated world. Then a second's
backlog took up to 1.0 s more to settle, with processors to spare.

### What we changed

1. **Connections were cold.** A validator's first frames to a new leader waited for a handshake, and that leader's
   links to its followers began as one connection and doubled every three round trips. Far peers now keep six
   connections for the log and two for payments open from the start. The price is sockets: 390 on each of those
   machines, against 170.
2. **The first entry of a term was refused.** With three sites left, only the one with the longest log can win, so its
   followers always lack something, and said so a round trip later. Their pulses had already told it what they
   lack, so it now sends that at once.
3. **The silence before an election** went from 500 to 400 ms. Pre-vote makes that safe from one stalled
   connection: three followers must all miss the leader.

| one run each | longest wait, ms | over 2 s |
|---|---|---|
| before | 2,223 | 1,120 |
| before, again | 2,014 | 147 |
| all three changes | 1,595 | 0 |

They were timed together, so we do not know what each is worth. [The record of runs](runs/first-version-runs.md) has the runs at
170,000 a second.

### At the peak it was not enough

At 170,000 a second the longest waits were 1,709, 1,771 and 2,215 ms. We had each new coordinator leader log, ten times a
second, what came in, what was confirmed and how long its slowest vote took. That showed two separate things.

**The backlog trickled in.** The validators of one site needed 250 ms to hand a new leader what they held, and votes then took
450 to 610 ms where 160 is normal. The connections were open, but a receiver's window starts at 64 kB and grows only
with use. Listeners now ask for a 1 MiB buffer, which opens it from the start. At the same time the kernel's least
wait before it resends a packet went from 200 to 40 ms, where the kernel allows that.

**A handful of payments waited 400 ms longer than all the rest.** They spent the change of a payment confirmed just
before the loss. The change stayed staged until the new leaders had resolved it, so they were told *busy* twice, and took the
long rest that is meant to [part rivals](rivals.md). A shard can tell a staged input from a locked one, so it now votes
*early*, and such a payment always gets the short rest.

Twenty 8-core machines, four groups of each kind, sites b and c cut off silently, twice in each run:

| | worst second's p99, ms | longest wait, ms |
|---|---|---|
| before | 1,414, 1,279 | 1,924, 1,549 |
| wide windows and quicker resending | 1,094, 1,299 | 1,602, 1,630 |
| and the vote *early*, with other changes, on ten machines | 1,139, 1,203 | 1,252, 1,506 |
| the same on fifteen, with 800 million coins: three clusters | 1,274, 1,203, 1,261 | 1,454, 1,448, 1,523 |

We also thought of counting only quick attempts towards the long rest, which needs no new vote. Under overload every
attempt is slow, and rivals would never be parted, so it was not built. Padding would warm a window on any kernel,
but costs a megabyte for each of hundreds of connections, and was not built either.

### Wrong guesses

We expected the ranked successor to lead. Mostly it does not: site a is nearer to b than d is, so it usually has the
longer log when b vanishes. The groups end up scattered over the three sites, and payments take 245 ms instead of 155 until
the leaders gather at d ten seconds later.

We thought that opening connections ahead of need had made them warm. It had saved only the handshake.

### What is left

New leaders take 0.7 to 0.9 s: 400 ms of silence, then three round trips that each need all three sites. A heartbeat
faster than 100 ms could save some of the first, at the price of elections whenever a machine pauses. It is untried.
