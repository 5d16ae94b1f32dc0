# Hints for signatures, and an equation for P-256

2027-01-10. Current. It follows [a validator's CPU](validator-cpu.md), [AVX2](avx2.md) and [P-256 in lanes](p256.md), whose price it replaces.

## The problem

Each payment is checked twice, on two hosts. At 170,000 a second on 32 threads without IFMA, validators took 21.6 µs a payment and checkers 12.9, of 68. Signatures were 9.0 and 9.5 of those.
The aims were 13 and 7. With every key in P-256 a payment cost 360 µs there, against 125 for `retail`, and was priced as thirteen. That aim was 1.4 times.

## What a hint is

| | the signature and key leave out | to find it | to confirm it | it allows |
|---|---|---|---|---|
| Ed25519 | the x of the key and of R | 2 × 254 squares | 4 products | no square roots |
| P-256 | the y of the key and of R | the whole verification | two equations of the curve, and the sum | one equation for a batch |

ECDSA's signature has only the x of R, so a sum of many would have to guess every sign. But whoever has verified one knows R. So a validator judges each P-256 signature by itself, and its checker needs one equation.
The checker trusts nothing: it shows each point to be on the curve, and then the equation proves the signatures. If that fails, each gets its own verdict.

A hint is a value in its claim. The prototype kept a pointer there, which a flipped bit would have made a wild write.
The validator now decodes its points before it asks for stamps. It used to ask first, so this puts about a millisecond in series, and for P-256 the validator's whole check.

## Each change by itself

These are µs for each signature, in one run each, on a crowded AMD EPYC with IFMA. AVX2 is the same processor with AVX-512 hidden.

| | IFMA | AVX2 |
|---|---|---|
| Ed25519, an equation of 512: without hints; with | 2.3; 1.3 | 5.6; 3.5 |
| the same, of 128 | 2.6; 1.8 | 7.8; 5.9 |
| P-256, the library | 89 | 94 |
| P-256 in lanes, eight at a time | 10.5 | 47 |
| 256 at a time, which share one inverse | 8.8 | 47 |
| with hints: 32; 128; 512 | 5.9; 3.3; 2.7 | 24; 13; 9.1 |

- **An equation has a fixed cost,** and a batch of 680 at the peak went to the checker as 500 and 180. From level 3 a request may have 512 KiB, so it goes whole. By the count of additions that saves a sixth of the equation. It was not timed alone.
- **Both curves share Pippenger's method,** in package `pippenger`. P-256's formulas have no point at infinity, so its sums begin at a random point, and are compared with the sum of no terms.
- **AVX2 had no kernels for P-256.** They now cut each limb in two, and use integer products. Floating point, as for Ed25519, needs limbs of 51 bits or another mode of rounding. We counted 285 instructions for a product against 355, and 225 for a square against 245, and did not build it.
  Fewer than four signatures go to the library, since the lanes take 390 µs however few they hold.

## Whole clusters

`kestrel-lab bench --local`, in turn on 32 threads without IFMA. No answer was wrong. Figures are µs a payment.

| `payday` at 170,000 for 10 s | checkers | validators | shards, which did not change | cores that the host took | p50, ms |
|---|---|---|---|---|---|
| f80991ab, before | 14.1, 14.6, 13.4 | 25.1, 25.3, 23.5 | 17.9, 16.0, 14.6 | 0.7, 2.7, 0.3 | 214, 210, 198 |
| a7a75581 | 13.0, 13.4, 11.2 | 27.7, 29.5, 27.3 | 19.4, 20.7, 17.7 | **8.6, 9.2, 6.2** | **2,125, 1,677,** 275 |

The host took far more from the second row, which also has [the first rule for slow checkers](bugs/4000-late-stamps-keep-a-starved-cluster-down.md#a-slow-checker-kept-its-work). As a part of the shards' time, checkers fell from 0.87 to 0.65, and validators stayed at about 1.5.

| `phones --look-ups 0`; `retail` | checkers | validators | all | ratio |
|---|---|---|---|---|
| no IFMA, 30,000 a second, f80991ab; the host took 3 cores | 138; 18.5 | 165; 38.8 | 360; 125 | 2.9 |
| the same at a7a75581; it took none | 25.8; 13.3 | 82.4; 30.5 | 158; 95 | **1.65** |
| IFMA, 20,000 a second on four crowded cores, 2f3b3ea5 | 12.0, 13.9, 13.6; 10.3, 10.7, 9.6 | 33.9, 36.3, 38.3; 29.9, 31.1, 28.4 | 92, 100, 108; 93, 96, 97 | 1.0 to 1.1 |

Four cores were barely enough: two of those six runs had a p50 over 700 ms. At these rates much of the cost is fixed. At the peak, P-256's extra 10 µs with IFMA and 64 without would make about 1.2 and 2.
**So the aim holds with IFMA, and without it only if providers send hints.** The validator's 255 doublings stand in the way.

## The price

A P-256 signature now weighs 256 bytes, so a phone's purchase costs about 1.4 payments. The weight is no format: it only sizes prices, batches and queues.

The old price covered a signer who forces the library, which a small nonce did. So each sum now begins at a random point, for two more additions in 3,700 products. Only a bad signature can still reach the library, and that is charged three times.

## Hints from providers

Requests may carry hints. For Ed25519 they save a validator 1 to 2 µs, and for P-256 6 to 38. Wrong ones waste an equation, which adds under a third to the cost of the P-256 signatures that shared it.

**The Go client sends none.** It is given finished bytes, and the signing library does not show x, so the provider would spend just what the validator saves. They would also add a sixth to the bytes on the provider's link, which bounds the recovery from an outage.

## The distance from the roofline

A checker's work for a purchase, in batches of 512, took 3.5 µs with IFMA and 7.5 without, on the crowded machine. These are its shares in one profile each.

| | IFMA | AVX2 |
|---|---|---|
| adding the points: 48 additions of 7 products | 22% | 38% |
| adding up the windows | 7% | 16% |
| sorting digits, and moving lanes | 19% | 8% |
| SHA-256 and SHA-512 | 13% | 15% |
| all else, of which nothing is over 2% with IFMA | 39% | 23% |

The 336 products are 2,350 IFMA instructions a signature, or 0.4 µs at two a cycle and 3 GHz. With 19 blocks of SHA-256 the roofline is 0.65 µs, so the check is about five times from it here.
In a process, at 20,000 a second before this change, the check was 7.6 of a checker's 12.6 µs. Its network took 2.2, and the scheduler 1.1. Batches of 160 fill 98% of their lanes, but pay the equation's fixed cost three times as often.

**Neither 13 nor 7 was reached.** Without IFMA a checker's own check is 7 µs. Of a validator's 37 µs in that profile, 8.4 were the check, and the rest HTTP/2, sockets, the dispatcher and the scheduler.
What is left in the check is flat: sorting in vectors might save 0.4 µs, and reusing the checker's buffers 0.3.
