# The runs of the first version

2027-01-04, from 14c12f0 to 1f1b3a6. Current, as a record of runs.

This file records every benchmark run of the first version of Kestrel, which ended at commit `d15d0f1`. It says what was
measured, on which machines, and where the results fell short of our aims. No run in it gave a wrong answer.
[The performance page](../../docs/performance.md) has the current results.

Two cautions apply. Most runs on separate machines used packets of up to 60,000 bytes, which hid problems that an ordinary
network shows. The remark about OpenCBDC below compares runs on different machines and at different rates, and overstates
our lead in CPU time. Use [the side-by-side figures](up-to-ba8cb13d.md#compared-with-opencbdc) instead.

## In short

| | aim | measured | |
|---|---|---|---|
| 100,000 a second, then payday at 170,000 | p99 300 ms; none over 2 s | p99 176 to 219 ms and longest 1.2 s in five runs of six; 435 ms and 6.4 s in the other, on a starved machine | **missed once** |
| the same, worst second's p99 | 600 ms | 286, 354, 365, 685, 1,037 and 6,042 ms | **missed in three** |
| two sites vanish at 170,000, and return | none over 2 s | longest 1.45, 1.45 and 1.52 s | met |
| a leader killed, or paused | none over 2 s | longest 1.1 s | met |
| a shard without a majority for 20 s | others unharmed; settled in 10 s | others' p99 as before in most seconds, at worst 1.4 times; 1.2 to 1.6 times as the backlog drains; 7 to 8 s | met, but for those seconds |
| ten-way races | one winner; answered in 2 s; others within 20% | one winner; 1.5 s; 2 to 9% | met |
| 1% packet loss | p99 1 s | about 270 ms; 312 with 1,500-byte packets | met |
| 170,000 a second of junk beside the load | 90% confirms | all confirms | met |
| twice what the cluster can take | 90% of the peak confirms; normal in 10 s | 94 to 106%; 5 s | met, with clients that give up after 5 s |
| a million a second for two minutes | p99 500 ms | 298 ms on 360 cores; 374 on 200, which failed twice on starved machines | met |
| work for each core, largest cluster against smallest | 80% | 67% over four sizes; 83% in one later pair | **missed** |
| all on one machine, five minutes | p99 300 ms; none over 2 s with two sites lost | 214 to 232 ms; longest 1.7 s | met |
| server CPU for each payment | 40 µs on `retail`, 60 on `pairs` | 53 and 74 | **missed** |
| an audit of 800 million coins | 60 s | 24 s under load on 200 cores; 33 s on 120 | met |
| a replica restarts; a wiped site is rebuilt | 60 s; 5 minutes | 12 and 25 s; about 70 and 105 s | met on older code, with minutes of history; a day's takes far longer to fill |
| memory for each coin | 42 bytes | 38.6 at 100 million a replica, 40.1 at 50 million | met |

## How it is measured

Load is open loop, and enters through the real client and the public API. A payment's wait runs from when it was due,
through every retry, to its confirmation. Signatures, TLS, fsync, five replicas and checkpoints are always on. Every
answer is checked against the generator's own ledger. `kestrel-lab bench --help` describes the rest.

Round trips between the sites are 40 to 80 ms. The `reference` network loses 0.1% of packets each way and `lossy` 1%.

## On separate machines

Fifteen virtual machines of eight AMD EPYC cores, three at each site, with 800 million coins. Each ran a validator, a
coordinator replica and two shard replicas. One more machine at each site made the load, and stayed up when its site's
servers vanished. We ran such clusters side by side, on different machines; each row below is one of them.

Packets could be 60,000 bytes, the kernels used BBR, and traffic went through tunnels that used the machines' own cores.
The machines shared their hosts, which at times took a fifth of a machine's processor time, and once half.

```
kestrel-lab init --dir cluster --coins 800000000 --validators 3 --shards 6 --coordinators 3 --shard-memory-gib 12 \
    --site a=a1,a2,a3 --site b=...
kestrel-lab fund --cluster cluster.toml --host HOST      # on each host: 110 s. Then start its nodes.
kestrel-lab bench --cluster cluster.toml --site SITE --start-at T --out SITE.json [--follow] \
    --rate 20000 --duration 10m --then payday:34000:5m   # at each site: a fifth of the load
kestrel-lab merge ?.json --json --series run.json
```

Waits are in ms. Unless a table says otherwise, the nodes were at dd73b2a and the run ended with an audit that balanced.

### Payday

![Waits through payday](plots/payday.svg)

`retail` at 100,000 a second for 10 minutes, then `payday` at 170,000 for 5. Each cell gives the two in that order.

| commit | p50 | p99 | worst second's p99 | longest | over 2 s |
|---|---|---|---|---|---|
| 00c0bd9, on [200 cores](#earlier-runs) | 134, 141 | 176, 182 | 226, **1,037** | 1,077, 1,168 | 0 |
| dd73b2a | 138, 144 | 196, 194 | 286, 246 | 377, 483 | 0 |
| dd73b2a | 138, 148 | 186, 202 | 354, 229 | 469, 508 | 0 |
| dd73b2a | 143, 151 | **435**, 206 | **6,042**, 235 | **6,393**, 526 | **94,876** of 111 million |
| 40cc2e3 | 140, 149 | 190, 216 | 256, 365 | 449, 635 | 0 |
| 40cc2e3 | 140, 151 | 190, 219 | 416, **685** | 913, 904 | 0 |

![Waits while a leading machine was starved](plots/starved-leader.svg)

Every payment depends on the few machines that lead, and a bad spell of one of them shows at once. We have traced two
kinds: a machine whose outgoing traffic was held up for 1.3 s, and the one above, slow for 22 s on a host that was taking its
processors. A leader that is far slower than its followers has handed over since 9b0704a. In trials on one machine that
shortened the second kind without hiding it, and nothing hides the first. We did not trace the second at 685. [The journal](bad-seconds.md) has the evidence and the designs.

The audit that ended each of the five later runs took 32 to 33 s. Measured from outside at 100,000 a second, the busiest of these machines was 59% busy.

### Failures at 170,000 a second

![Waits through failures](plots/failures.svg)

Site b led every group. A shard's leader was paused for 5 s, a coordinator's was killed, and then sites b and c were cut off
silently for 30 s.

| longest wait | first cluster | second | third |
|---|---|---|---|
| a shard's leader is paused | 1,031 | 1,044 | 1,066 |
| a coordinator's leader is killed | 996 | 990 | 1,066 |
| b and c vanish | 1,454 | 1,448 | 1,523 |
| the leaders gather at d, ten seconds later | 770 | 938 | 825 |
| b and c return, and the leaders move back | 734 | 773 | 765 |

We did not measure sites that are cut off from the others but still answer providers. That cost
[the independent check's](../independent-check.md) own client 3.4 to 4.1 s.

Three sites carried the full rate. On 80 cores with 80 million coins (c9218ae, no audit) two such losses cost 1,252 and 1,506.
[The journal](../earlier-leader-rules.md#fitting-the-loss-of-two-sites-into-two-seconds) says where the time goes.

![Waits through a shard's outage](plots/shard-outage.svg)

Three of one shard's replicas were paused for 20 s, and 1.3 million payments had to wait for it.

| | first cluster | second | third |
|---|---|---|---|
| the others' p99 in each second: before | 187 to 204 | 228 to 295 | 189 to 203 |
| during the outage | 191 to 260 | 219 to 401 | 195 to 275 |
| while the backlog drained | 227 to 249 | 337 to 483 | 231 to 278 |
| seconds from the return until the last was settled | 7 | 8 | 7 |

### Rivals, loss and junk, at 170,000 a second

| load | seconds | p50 | p99 | longest | |
|---|---|---|---|---|---|
| `conflict` | 60 | 144 | 198 | 755 | longest rival 1,203; p99 just before 194 |
| | 60 | 164 | 237 | 948 | 1,471; 218 |
| | 60 | 152 | 213 | 840 | 1,348; 205 |
| `retail`, `lossy` for the last 48 s | 60 | 154 | 253 | 492 | worst second's p99 274 |
| | 60 | 171 | 278 | 1,009 | 826 |
| | 60 | 162 | 262 | 483 | 294 |
| `retail`, `lossy`, 1,500-byte packets | 20 | 187 | 312 | 761 | 55a0774, 80 cores, 40 million coins |
| beside as many resubmissions | 60 | 150 | 202 | 319 | |
| beside as many status checks | 60 | 164 | 229 | 353 | |
| beside as many bad signatures | 60 | 145 | 198 | 353 | |

The loss began 12 s later than we meant it to. The clusters had room to answer all of the junk.

### Overload

![Confirmations through an overload](plots/overload.svg)

One such machine a site, 40 cores in all, with two groups of each kind and 40 million coins. The rate rose in steps of 8 s,
and then to 650,000 a second for a minute. Clients gave a payment up after 5 s (`--patience 5s`).

| | first cluster | second | third |
|---|---|---|---|
| the peak: most confirmed in any step, a second | 300,000 | 236,000 | 274,000 |
| confirmed of the 650,000 | 318,000 | 223,000 | 269,000 |
| seconds until waits were normal again | 5 | 5 | 5 |
| most memory at the leading site: validator, coordinator, MB | 340, 841 | 351, 707 | 355, 784 |

The rest got "try again". An earlier run (c9218ae, no audit) held 300,000, and confirmed 311,000 of 600,000. Patient clients
keep a larger backlog, which takes longer to drain. These runs had [an earlier rule](../overload.md#twice-what-the-cluster-can-take) for refusing work;
[the present one](../overload.md#slow-is-not-full) has been measured only on one machine.

### Scale

![Rate against cores](plots/scale.svg)

| 1,000,000 `retail` a second for two minutes | cores | groups of each kind | p50 | p99 | longest |
|---|---|---|---|---|---|
| 2d5e33b with the change in 6d9aeba | 200 | 10 | 218 | 374 | 1,115 |
| dd73b2a, on starved machines | 200 | 10 | **only 703,000 confirmed** | | |
| b81eb9b, on other starved machines | 200 | 10 | **only 609,000 confirmed** | | |
| 40cc2e3, on those and twenty more | 360 | 9 | 195 | 298 | 1,270 |

Every audit balanced. The plot is from the time of the first row. See [the other sizes](scale.md#a-million-payments-a-second), and
[what would limit 1,000 machines](scale.md#hundreds-of-groups-and-what-would-limit-1000-machines).

### Earlier runs

These were on fifty machines of four cores, with 800 million coins, 8 shards, 4 coordinators and 8 validators a site. A run
marked † did not end with an audit.

| longest wait at 170,000 a second | 14c12f0 † | 00c0bd9 | 00c0bd9, again |
|---|---|---|---|
| b and c vanish | 1,709 | 1,771 | **2,215**, with 2 payments over 2 s |
| they return, and leaders move back | 1,066 | 887 | 1,152 |
| a coordinator's leader is killed | 892 | 984 | |
| a shard's leader is paused | 1,036 | 1,067 | |

| commit | load | seconds | p50 | p99 | longest | |
|---|---|---|---|---|---|---|
| 14c12f0 † | `conflict` | 25 | 122 | 166 | 627 | longest rival 1,378; normal p99 167 |
| 00c0bd9 | `conflict` | 25 | 138 | 205 | 1,048 | longest rival 1,534; normal p99 180 |
| 14c12f0 † | `retail`, `lossy` | 30 | 135 | 238 | 604 | |
| 14c12f0 † | beside as many resubmissions | 20 | 126 | 168 | 436 | |
| 14c12f0 † | beside as many status checks | 20 | 123 | 165 | 514 | |
| 14c12f0 † | beside as many bad signatures | 20 | 124 | 166 | 648 | |

In a shard's outage of 20 s (14c12f0 †) the other payments' p99 was 159 to 216, but for one second at 688 just before, and
the rest settled in 6 s.

### Audit, restart and rebuild, at 100,000 a second

These too are from the earlier cluster, and have not been repeated since.

| | 14c12f0 | 00c0bd9 † |
|---|---|---|
| an audit reads every hash, and balances | 24.2 s | 24.4 s |
| a killed replica of 100 million coins votes again | 12 s | 25 s |
| a wiped site votes again | 68 s for the shard that we timed | 105 s for the last |
| longest wait | 982 | 500 |
| worst second's p99 meanwhile, against the quiet p99 | **367** against 165 | 336 against 177 |

Both worst seconds were those in which the site was killed to be wiped, and its providers moved. The aim was twice the
quiet p99. During the rebuild itself it was at most 230. The first run also had a second at 515 soon after it began,
before any fault. A shard replica took at most 3.9 GB of memory and 4.8 GB of disk for 3.2 GB of hashes.

At the peak on the `lossy` network (55a0774; 80 cores, 50 million coins a replica, 170,000 a second), a wiped site voted
again after 45 s. Its shard replicas were killed 15 s into the transfer, and carried on from what they had. The run's p99
was 254, its worst second's 432 and its longest wait 1,017.

These clusters had minutes of history. With more, a wiped coordinator first fetches at most about 4 GiB of sealed outcomes,
votes, and [fetches the rest](../late-archive.md) at up to 225 GB an hour. That is arithmetic, not measured at size.

## On one machine

All five sites and the load generator shared a quiet virtual machine with 32 AMD EPYC cores and one disk.

### Against the baseline

Three alternating runs of [the first whole version](baseline.md) and of 4670b2e, each with its own default
layout. All twelve confirmed 170,000 a second with none over 2 s.

```
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 20s --json
kestrel-lab bench --local --wan reference --workload pairs --rate 170000 --duration 10s --json
```

| | f79bb78 | 4670b2e | ratio of medians |
|---|---|---|---|
| `retail`: server CPU, µs a payment | 114.4, 105.5, 104.3 | 55.4, 51.6, 53.1 | 0.50 |
| `retail`: p99 | 1,210, 237, 240 | 219, 213, 218 | 0.91 |
| `retail`: p50 | 253, 152, 154 | 166, 162, 163 | 1.06 |
| `pairs`: server CPU | 118.3, 119.0, 118.3 | 76.0, 71.5, 73.5 | 0.62 |
| `pairs`: p99 | 419, 274, 270 | 230, 226, 229 | 0.84 |

The baseline's first runs were the machine's first, and its host took time away from them. The median payment is a little
slower than it was, because larger batches are part of what saves CPU.

The validators take 28 of the 53 µs and 48 of the 74, most of it for signatures. [The journal](../cpu.md) says
where the rest goes, and what was tried. OpenCBDC, on other machines and without fsync or TLS, took 315 µs at best for
payments like `pairs`.

### Five minutes with 50 million coins

```
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 5m --coins 50000000 [--lose-sites 2] --json
```

| commit | sites lost | p50 | p99 | worst second's p99 | longest | over 2 s |
|---|---|---|---|---|---|---|
| 931e53c | 0 | 162 | 214 | 270 | 320 | 0 |
| c9218ae | 0 | 169 | 232 | 322 | 357 | 0 |
| 4670b2e | 0 | 163 | 214 | 262 | 330 | 0 |
| 931e53c | 2 | 178 | 333 | 1,421 | 1,748 | 0 |
| c9218ae | 2 | 183 | 339 | 1,427 | 1,690 | 0 |
| 4670b2e | 2 | 178 | 323 | 1,414 | 1,534 | 0 |

On three sites the p99 is a little over 300 ms, since every commit then waits for the farthest. The margin to two seconds
needs spare processors: on a starved machine, [shorter runs](../cpu.md) with two sites lost have taken 2.2 s.

Before 931e53c the disk stalled, and five such runs had a p99 of 5,914, 1,133 and 13,824, and with two sites lost 1,018
and 656; up to 2.9 million payments took over 2 s. [The journal](../disk-stalls.md) has the cause and the cure.

### An hour

![Memory and disk over an hour](plots/hour.svg)

50,000 a second for 61 minutes, with 20 million coins, one coordinator group and two shards, on a machine busy with other
work (92ce7c8, with one change to the client). All 183 million payments confirmed, with a p99 of 211 and a longest wait of 540 ms.
After the first five minutes the coordinators' memory and the shards' disk were level. The shards' memory rose by 2%, as
did the number of coins. The coordinators' disk grew by 17.0 bytes for each payment at each replica, which is the
sealed outcomes. A shard replica's disk settled at 1.5 times its set and 1 GiB more, half of that the Raft log and half a
fixed allowance for its journal. The log has since been kept shorter.
