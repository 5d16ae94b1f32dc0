# Verifying eight signatures at a time

2027-01-08. It follows [the first design](verification-and-shedding.md), which processors without [AVX2](avx2.md) still use. [The manual](../docs/signatures.md) lists the proofs and the checks at run time.
Its choice against one equation, and its prices, are [replaced](validator-cpu.md).

## The problem

Profiles gave signatures a quarter of the 87 µs that all servers spent on a payment. One forgery also made its whole batch about three times as dear.

## The options, from earlier trials

**The figures in this section come from the prototypes, and were not repeated.** They ran on a heavily shared AMD Zen 5 at 3.0 GHz.
They are µs for each signature, least (median), with every key different.

| batch | 8 | 128 | 2,048 |
|---|---|---|---|
| curve25519-voi, one equation for the batch | 18.8 (27.7) | 14.6 (20.4) | 10.7 (16.0) |
| the same, one bad | 42.8 (61.3) | 37.2 (51.3) | 34.6 (46.8) |
| **eight lanes, each with its own verdict** | 3.2 (4.3) | 3.1 (4.2) | 3.2 (4.2) |
| **the same, one bad** | 3.3 (4.4) | 3.2 (4.1) | 3.2 (4.2) |
| one equation in lanes, by Straus's method | 4.7 (6.5) | 2.5 (3.2) | 3.3 (7.5) |
| one equation in lanes, by Pippenger's | 8.4 (10.9) | 2.4 (3.0) | 1.5 (2.1) |
| the better of those two, one bad | 7.9 (10.8) | 5.5 (7.3) | 4.8 (6.4) |

We chose separate verdicts. One equation saves at most 1.7 µs more, and brings back random coefficients and spoiled batches. Its prototypes are not in this repository's history.

| step | without | with | kept |
|---|---|---|---|
| writing the hash as a fraction of two short scalars, whole verification | 4.06 µs | 3.36 µs | yes |
| finding that fraction in lanes | 0.89 µs | 0.11 µs | yes |
| SHA-512 in lanes | 0.22 µs | 0.04 µs | yes |
| scalar arithmetic in lanes | 0.2 to 0.4 µs | 0.02 µs | yes |
| shifts in place of a multiplication by 19, one field multiplication | 11.4 ns | 12.2 to 13.7 ns | no |
| sixteen at a time, one square; point operations gained under 10% | 9.2 ns | 7.0 ns | no |

Go's `simd/archsimd` needs a build flag and has no IFMA. With avo, the generator would not know each value's bounds, which the proofs need.

A second model's review of the prototype found no input on which it was wrong, but four flaws, all mended before it was merged:

- A forgery could hide a broken lane, since the library bears out only a batch's first failure. Several failures now cause a self-test.
- It stopped the process when the library disagreed. One such signature could then have stopped every validator.
- CI's planted bugs failed on a processor without IFMA.
- The register allocator could overwrite a spilled word, unseen by the proof. So a second proof now reads the assembly's text.

## What this change gains by itself

These runs compare the change with its parent, in turn, on an Intel Xeon (family 6, model 207). It is the first Intel processor on which the lanes have run.
**The load average was 170 to 290 on 32 cores, and other work shared the cores that we used,** so all times are high, and only large differences mean anything.

`BenchmarkBatchSizes` gives µs for the whole check of a payment: the median of six runs, and their range. The first and last columns do the same work, and so show the noise.

| batch | forged | before | after, in lanes | after, with the library |
|---|---|---|---|---|
| 1 | none | 105 (60–245) | 124 (60–146) | 95 (72–126) |
| 1 | all | 218 (148–385) | **320** (268–454) | 219 (214–284) |
| 8 | none | 50 (28–77) | 15 (13–22) | 51 (46–65) |
| 8 | one | 127 (75–148) | 41 (40–54) | 116 (109–151) |
| 64 | none | 55 (34–66) | 15 (13–20) | 39 (35–56) |
| 64 | one | 109 (79–170) | 19 (17–29) | 108 (95–142) |
| 1,024 | none | 35 (20–43) | 16 (14–22) | 35 (25–53) |
| 1,024 | one | 94 (55–127) | 16 (14–21) | 102 (77–138) |
| 1,024 | all | 183 (110–222) | 24 (21–37) | 166 (129–220) |

A lone payment gains nothing, and a lone forgery is dearer, since it meets both the lanes and the library twice. That is paid once for each batch.

`BenchmarkWhatHasAPrice` runs twenty real nodes on four cores, at about 13,000 payments a second. In one run each, the validator's time for a purchase fell from 35.4 to 24.7 µs.
The whole cluster's went from 95.9 to 94.7, so that run shows no gain for the cluster; the other nodes' share, whose code is the same, ranged from 60 to 70 µs.
In the earlier trials on Zen 5, the check fell from 22.8 to 6.3 µs, and validators saved 17 to 20 µs a payment.

Later the change and its parent ran in turn on the same Xeon while it was idle, with
`kestrel-lab bench --local --workload retail --rate 170000 --duration 15s`. No answer was wrong or missing.

| | fb080e4e | 74255eb9 |
|---|---|---|
| server CPU, µs | 78.4, 80.9, 76.0 | 63.9, 66.4, 57.4 |
| of that, validators | 35.6, 36.2, 34.2 | 21.5, 21.7, 19.1 |
| p50, ms | 144, 146, 144 | 150, 143, 138 |
| p99, ms | 557, 490, 458 | **1,088, 742,** 480 |
| longest wait, s | 0.68, 0.61, 0.67 | **1.20, 0.88,** 0.61 |

So it gains about 14 µs. The tail was worse in two runs of three, which we did not trace.

## The distance from the roofline

A signature takes 1,337 multiplications and 1,014 squares, of 56 and 36 IFMA instructions with their reductions. Over eight lanes, that is 13,900 instructions for each.

| least (median) | an IFMA instruction | roofline | measured | ratio |
|---|---|---|---|---|
| Zen 5, earlier trials | half a cycle | 2.3 µs | 3.2 (4.3) µs | 1.4 |
| this Xeon, 201 short runs | 0.20 (0.28) ns, in a pure loop | 2.8 (3.9) µs | 7.0 (9.2) µs | 2.5 |

The roofline counts only multiplications. We suppose that the Xeon is further off because its additions and shifts compete with them for the same units, but did not measure that.
The rest of a payment's check took 4 to 6 µs here.

## The grouping stays, for the library alone

`intake` keeps a provider with recent forgeries out of others' batches, and gives it smaller groups. We meant to delete that. `BenchmarkGroupSizes` shows what
the library would then cost, in µs a payment, as medians of three runs.

| badly signed | singly | groups of 12 | groups of 1,024 |
|---|---|---|---|
| none | 86 | 54 | **32** |
| 1 in 1,024 | 91 | **61** | 109 |
| all | **96** | 189 | 190 |

- **Always large groups.** One forgery in a thousand triples the cost of every honest payment.
- **Always groups of twelve.** Honest traffic costs two thirds more, and an honest payment in a full batch of forgeries waits 190 ms for them.
- **Chosen: record forgeries only where they spoil a group.** In lanes no provider is ever suspect, so a forger causes no extra batches, and a full batch of forgeries takes less
  time than an honest one did. The prototype's rule that overrode group sizes in the checker was then not needed. The library's path behaves as before.

## Prices

`BenchmarkWhatHasAPrice` gave these µs of all nodes' time, in one run each. The multiple of a purchase is in brackets.

| | before | in lanes | with the library | price |
|---|---|---|---|---|
| a purchase | 96 | 95 | 99 | 1 |
| a repeat | 45 | 34 (0.4) | 47 (0.5) | 3 |
| a rejection | 88 | 75 (0.8) | 95 (1.0) | 3 |
| a forgery | 82 | 26 (0.3) | 80 (0.8) | 3 |
| a question | 11 | 12 (0.1) | 12 (0.1) | 1 |
| a message with one empty payment | 13 | 13 (0.1) | 14 (0.1) | 0.07 of traffic, and 1 of work |
| 4,096 bytes of JSON | 47 | 51 (0.5) | 53 (0.5) | 1 |
| a call of `Info` in JSON | 277 | 283 (**3.0**) | 297 (**3.0**) | 1/8, and 1/16 for each write |
| a connection, with one such call | 1,749 | 1,815 (**19**) | 1,994 (**20**) | about 5 |

- We guessed that a cheaper payment would change every price. It hardly does, since most of a payment's cost is not its signature.
- The surcharge for waste stays at 2. At the validator a forgery costs 1.1 good payments in lanes, but 2.4 with the library, and one table must serve both.
- The traffic of a provider with no limit rises from 8,000 to 12,000 a core, as the validator's speed rose by 1.43. The old figure allowed about 85,000 purchases a second for each core, which a quiet core may now reach.
- **Calls and connections were too cheap before, and still are.** A call's price cannot approach 1 without slowing a provider that makes one call for each payment, within its limit, as the protocol allows.
  `Info` may need a price of its own; other calls were not timed. Neither price was changed.

## Tests added with the merge

`TestAVerifierAgreesWithTheLibrary` builds valid signatures from odd points, and spoils half, also with parts of their neighbours and with errors that would cancel in a sum.
With `-recipes 1000000`, all 1,000,121 verdicts matched the library's, and 527,794 were valid. Its fuzz target found nothing in 176,710 batches.
