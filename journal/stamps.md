# Stamps, as built

2027-01-08. Current. [The review](stamps-review.md) has the traps, and [the page on security](../docs/security.md) says what is promised.

One stolen validator could take any coin that it had seen, and make money ([bug 84](bugs/84-stolen-validator.md)). Now a checker verifies each payment
again, and coordinators take only swaps that it has stamped. These are the choices that the review left open, or that we changed.

| choice | why |
|---|---|
| Coordinator replicas ask for keys, with a nonce for each generation of a checker's credential. | A key that a revoked credential sent is then never taken for its successor's, and a checker need not track who has its key. |
| The checkers' messages are of the base level. | No sender falls back to an older form after a rise of the level, so trap D15 cannot arise. Only the map's need for stamps has a level. |
| A request that waits 50 ms beyond its round trip is copied to the next checker, and the first answer counts. | It covers dead, hung and slow checkers with one rule. |
| A validator keeps to one checker, which keeps to one thread until it has a backlog. | Requests stay large. Waking another core cost a fifth as much as the work. |
| An audit reads each stretch at two sites. | Leaving one site out shows a stolen replica's money only in one audit of five. Audits now read twice as much. |
| The question about the supply goes through the log, and each replica answers for itself. | Two sites' answers are then of the same cut, and neither is relayed. |
| A site's only host may run both a validator and a checker. | We first refused that, as trap D17 asks, which broke the documented `kestrel init`. Such a host holds the replicas' credentials anyway. |
| Callers' cluster files name no checker. | Released programs refuse a file with an unknown role. |

## Measured

Retail on the reference network, on one machine with 32 AMD cores **without IFMA**. Three runs each of 15 seconds, at 170,000 payments a second.

| | 1d51ddeb, no checkers | ecae1d80 |
|---|---|---|
| median, ms | 245, 254, 258 | 259, 262, 266 |
| p99, ms | 419, 432, 438 | 483, 486, 522 |
| checker, µs a payment | | 26.6 to 27.0 |
| validator, µs a payment | 28.7 to 29.5 | 30.2 to 30.8 |
| all servers, µs a payment | 54.5 to 59.4 | 83.9 to 85.3 |

So the median rose by about 8 ms, against an aim of 5. The aim of 7 µs is for processors with IFMA, and `kestrel init --rate` assumes it.
On three shared cores with IFMA, checkers took 6.5, 7.1 and 7.5 µs when one site had 20,000 payments a second, and 9.3 when five sites shared them. The peak was not run with IFMA.

Six runs at 50,000 a second stopped or killed checkers one after another, and restored none. No payment was told to try again, or had a wrong answer.
The longest wait of a calm second was about 340 ms, and up to 421.

| what failed | longest wait, ms |
|---|---|
| one checker hung, or was killed | 335 to 453 |
| then both of a site's hung | 507 to 580 |
| then both of the next site's were killed | 599 to 711 |

The last is 260 to 370 ms more than a calm second, against an aim of 300 for one site's.

## Measured again at the peak

These are `retail` at 170,000 a second, after [the work on the step from idle](from-idle.md), which also describes the machines Q and Z.

**The median.** On Q, without IFMA, a layout with no checkers ran in turn with the usual one, for 8 s each. Medians were 194, 191 and 189 ms without, and 198, 200 and 198 with.
So checkers add **4, 9 and 9 ms there, which misses the aim of 5.** That comparison was not run with IFMA. Traces on Z show that a batch waits 1 to 2 ms for its stamps at the median, which leaves out the coordinator's check and the longer frames.

**Failures.** On Z, with IFMA, each run stopped or killed checkers every three seconds, at a different site each time, and restored none. Figures are that second's longest wait in ms, and the calm one is the median of six calm seconds'.
No payment was told to try again, went unanswered or had a wrong answer, and there was no election.

| | calm | one hung | one killed | both of a site's hung | both of another's killed | checkers' µs a payment |
|---|---|---|---|---|---|---|
| cold connections to other sites' checkers | 315 | 324 | 307 | **649** | 560 | 5.0 |
| warm ones | 340 | 351 | 314 | 480 | 489 | 5.4 |
| and the interval of 20 ms | 285 | 321 | 282 | 482 | 384 | 5.7 |
| the same | 284 | 327 | 332 | 517 | 404 | 5.7 |
| 8c6ae980, with the logs on disk | 300 | 320 | 282 | 423 | 405, and 426 in the next second | 6.1 |

In the last three runs one checker cost at most 48 ms, against an aim of 150, and both of a site's at most 233, against 300. A cluster with no rating keeps cold connections, as in the first row.

## Left

- Validator and checker share their code, so one bug in it fools both.
- A stolen validator can ignore its providers' limits and rations. Coordinators count each validator's dust, and refuse none.
- A stolen replica can still make money. An audit shows it, unless the thief leads a coordinator and hides it among orders that it decides.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

- A validator asks its own site's checkers first, and then the other sites'. A checker that dies or hangs delays a payment, and fails none. One that is much slower than others loses its work.
  With no checker left, providers are told to try again.
- A stamp's key is derived from the checker's credential, and ends when that is revoked.

A thief with `coin.key` and about 2^64 hashes can make two payments of its own share the short id, or *tag*, by which a coordinator knows them. From level 2 an outcome also holds the rest of the id, so the second is told to try again, and may expire.
An outcome from before `upgrade finalise`, or its first 30 seconds, lacks that. If one such payment settled, both are called confirmed, though a payee who looks its coin up is not fooled.

In a cluster that had no checkers, `add-checker` waits until validators at three sites have reached one at their own site, and then makes coordinators require stamps.
