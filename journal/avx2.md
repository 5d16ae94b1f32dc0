# Signatures without IFMA

2027-01-08. Current. [The manual](../docs/signatures.md) lists the proofs and tests.

## The problem

Without AVX-512 IFMA, validators and checkers took 59 of the servers' 90 µs a payment, mostly in curve25519-voi. The aim was 10 µs of a thread for a signature.

*Zen 3* is a virtual machine with 32 threads of an EPYC (family 25, model 1) at a nominal 2.45 GHz. It has AVX2, FMA, ADX and SHA. Its threads seem to share cores, since each
takes up to 1.9 times as long when all are busy. *Zen 5* is a shared machine, on which `GODEBUG=cpu.avx512vl=off` leaves AVX2.

## The options, and their rooflines

In a large equation a signature takes about 430 products and 506 squares. Zen 3 can do four vector instructions a cycle, each on four lanes, or one MULX.
Counts leave out moves, and a product's include its share of a formula's sums and carries. Times are µs a signature in `BenchmarkEquation/1024`, from three runs in turn on Zen 3.

| way to multiply | instructions for a square; a product | roofline | one thread, median | 32 threads, the median one | and the slowest |
|---|---|---|---|---|---|
| MULX, four limbs (not built) | 14; 20, multiplications alone | 6.4 | | | |
| halves of limbs, 32 bits by 32 (cfd3f4a3) | 165; 270 | 5.1 | | | |
| the same, by Karatsuba's method (72bc37c3) | 165; 250 | 4.9 | 7.4 to 7.5 | 11.8 to 12.5 | 14.1 |
| **whole limbs in floating point** | 130; 190 | 3.8 | 5.6 to 5.9 | 8.4 to 9.3 | 10.7 |

The second never ran on Zen 3, because of [bug 495](bugs/495-avx2-kernels-need-avx512.md). On Zen 5, Karatsuba's method took an addition of points from 354 to 323 ns.
Separate verdicts take 14.8 µs on one thread of Zen 3, and took 20.8 with Karatsuba's method.

**All of them keep IFMA's five limbs of 51 bits in memory.** So the Go code, the formulas, the bounds and the tests serve both units, and a kernel goes through its body twice for eight lanes.
Only SHA-512 and the search for short scalars are in Go instead.

We first passed over floating point, guessing that its proof would be hard. It took one rule in the generator, and forty lines in the second proof, which works out each rounding from the exponents.
One fused multiply and add rounds a product to a multiple of 2^51, and a second gives what was left over, exactly. Both results have a known exponent, so their bits are added up as integers.
That is right in any rounding mode. The units are so small that those sums do not wrap, but no number is subnormal.

The kernels are at 1.5 times their roofline. A fifth of their instructions are moves, since there are sixteen registers.

## Other changes, each by itself

| change | measure, on Zen 5, in µs | before | after |
|---|---|---|---|
| digits of five and six bits in small equations | 64 signatures with AVX2; with IFMA (least of seven) | 16.5; 4.3 | 11.5; 2.8 |
| | 128 | 10.8; 2.8 | 9.4; 2.2 |
| | 256 | 8.6; 2.0 | 7.9; 1.9 |
| | 1,024, whose digits are as before | 6.3; 1.47 | 6.3; 1.53 |
| the instructions for SHA, without the library around them | `BenchmarkAllButSignatures/64` with AVX2 (median of seven) | 1.77 | 1.20 |

So an equation now begins at 48 signatures, and not 128. Larger batches would give little: a checker's 512 cost a tenth more than 1,024, and would have to wait for them.
A lone signature is slower with AVX2 than with the library, at 122 µs against 54. That is paid once for a batch, so we added no rule for it.

## Whole clusters

These are `kestrel-lab bench --local --workload retail --rate 170000 --duration 6s` on Zen 3, with checkers. No answer was wrong. The last two columns ran in turn, and the first on an earlier machine of the kind.

| µs a payment | the library | Karatsuba (37fdd54c) | floating point, and SHA |
|---|---|---|---|
| validators | 31.1, 32.0, 32.3 | 24.3, 20.8, 19.6 | 17.2, 15.1, 17.2 |
| checkers (aim: 25) | 27.0, 27.6, 27.8 | 19.1, 16.6, 15.6 | 13.5, 12.6, 13.1 |
| all but checkers (aim: 42) | 65.0, 61.7, 62.8 | 62.0, 48.5, 45.9 | **47.1,** 41.5, **47.2** |
| p99, ms | 515, 560, 528 | 800, 509, 534 | 598, 509, 477 |

The first run of each of the last two had an election. Three earlier runs with Karatsuba's method gave 64.1, 51.3 and 51.2 without checkers; the host took 3.3 cores from the first.

| with `--ahead` | confirmed a second | p99, s | cores that the host took |
|---|---|---|---|
| Karatsuba, 330,000 for 6 s | 251,000; no result within our limit of 35 s; 330,000 | 3.8; none; 0.76 | 0.6; unknown; 0.1 |
| 806d6dc7, 350,000 for 8 s | **198,000; 134,000;** 350,000 | **12.0; 10.5; 1.09** | 3.2; 3.9; 0.4 |

**So 42 µs and 350,000 a second are both missed in the worst of three runs.** The two runs that collapsed had 10 and 14 elections. The last two seconds of the third had a p99 under 500 ms.

## Forgeries

Any forgery used to stop equations for 16,384 signatures, so two a second doubled a validator's cost for them.

| option | cost of one forgery in 16,384, by arithmetic, with batches of 1,024 |
|---|---|
| pause after any forgery | 2.1 times with IFMA, and 2.6 with AVX2 |
| **pause once failed equations outweigh those that held** | 1.13 and 1.16 times |
| also halve a failed equation until the forgery is found (not built) | about 1.06 times |
| give a suspect provider's signatures separate verdicts within a batch (not built) | nothing for others, but a checker must be told of each payment |

The worst case is as before: separate verdicts, and about 5% more. It now takes a forgery in every other batch, or twelve a second.
**The forger still pays only for its own payments.** Charging it for the equation would lock out a small provider that passed on one wallet's bad signature.

## Prices and sizes

One run of `BenchmarkWhatHasAPrice` on Zen 5 with AVX2 gave these µs.

| | validator | all nodes | price |
|---|---|---|---|
| a purchase | 12 | 60 | 1 |
| a repeat | 12 | 37 | 3 |
| a rejection | 15 | 106 | 3 |
| a forgery | 47 | 95 | 3 |

Each price still covers the cluster's cost, so none changed. At the validator alone a forgery costs 3.9 purchases, since it is verified twice and without an equation.

Without `--host-ifma`, `kestrel init` now counts 17 µs for a validator and 13 for a checker, in place of 28 and 26. A host that lacks even AVX2 still costs the old figures.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

| | in lanes | with the library |
|---|---|---|
| processor | x86-64 with AVX2 and FMA, and quicker with AVX-512 IFMA: `grep avx512ifma /proc/cpuinfo` | any other |
| code | `internal/crypto/ed25519x8` | curve25519-voi |
| method | Eight signatures go side by side, one in each *lane* of the vector registers. One equation covers 48 to 2,048 of them. If there are fewer, or it fails, each gets its own verdict. | One equation covers a group of signatures. If it fails, each is verified alone. |
| a provider that has sent bad signatures | shares batches with the others | gets batches of its own, with smaller groups, until its record is clean |

An equation has a random coefficient of 128 bits for each signature, so a forgery passes it with a chance of one in 2^128.
Once failed equations have taken over 2,048 more signatures than those that held, the next 16,384 get separate verdicts.

`internal/crypto/p256x8` verifies P-256 signatures in the same lanes, each with its own verdict. Go's library does so on other processors, and for any signature whose
sum would add two points with the same x. Sums begin at a random point, so a signer can bring that about only with a bad signature.

A signature and its key leave out two coordinates, which are slow to find and quick to confirm. A validator sends them to its checker, as a *hint* of 64 bytes.
That spares the checker two square roots for Ed25519, and lets it put 24 to 1,024 P-256 signatures in one equation. It still makes the whole check, and trusts no hint: a wrong one only costs time.

| check | when | if it fails |
|---|---|---|
| Each lane judges a known good signature and a forgery. | at first use, every 1,024 calls, and after a batch with several bad signatures | The process stops. |
| An equation of either curve judges known good signatures, and then one forgery among them. | at first use, and every 256 equations | The process stops. |
| Each lane hashes a known coin as the library does. | after each batch | The process stops. |
| The table of the base point's multiples has the right checksum. | after every call that finds a bad signature | The process stops. |
| The library gives a second opinion. | on one signature in 1,023, and on each batch's first bad one | The library judges that batch and all later ones, and `KestrelVerifiersDisagreed` fires. |
| A payment that failed is verified again, from a copy that has a checksum. | always | The library judges each signature of the group. |

A disagreement with the library does not stop the process, because the same signature could then be sent to stop every validator.

The lanes have run on an AMD Zen 5, and with AVX2 on a Zen 3. Only separate Ed25519 verdicts with IFMA have run on an Intel Xeon (family 6, model 207). No cryptographer has audited any of it.
