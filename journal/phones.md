# Phones, payees and many providers in the benchmark

2027-01-10, from a3b41ce9. Current, but look-ups now [stay out of the log](look-ups.md).

## The problem

The benchmark had one provider with five large Go clients, keys in Ed25519, and no payee. A separate driver on two cores showed that 1952eb96 handles real traffic far worse.

| traffic | settled a second, of 24,700 |
|---|---|
| every key in P-256 | 12,000 |
| one look-up for each payment | 12,600 and 13,800 |
| 50 Go clients | 3,400 and 4,900 |
| plain calls | 3,000, and under 460 after a pause of a second |

So the benchmark now has the workload `phones`, and the flags `--providers`, `--plain` and `--look-ups`.

## Choices in the generator

- **Keys.** A funded population has keys of one kind. Half of each would have changed what the other workloads measure. P-256 keys are an arithmetic progression, as the Ed25519 ones are, so 256 share an inversion.
- **Signatures.** A signer takes 8,192 prepared nonces in turn, so a signature is three multiplications and two hashes. `crypto/ecdsa` verifies them in a test.
- **A sale is two actions.** With one, the payer's change would have waited for the payee's look-up. The payee's coin is in no ledger meanwhile, so any answer but "unspent" is wrong.
- **Look-ups share a call** if one worker makes them for one provider within a millisecond. The real client may join calls further.
- **A generator at one site** uses that site's providers as payees. A client that is at home far from its machine would add a round trip that no real payee has. The client asks a second site in any case.
- **Shares.** Zipf's law with exponent 1 gives the first of 10,000 a tenth. An exponent of 1.73 would give it half, but leave nine providers in ten nearly idle, which flatters the servers.
  So from 10,000 on the first sends half, and the rest keep exponent 1. A provider that would be over half of a site's load has clients at several sites.
- **Workers.** One goroutine made all of a generator's 34,000 payments a second, at half a core. On a host that takes half of its time it could never catch up, which is the likely reason for runs that were 25 s late. A worker now takes at most 20,000, and two share a client. That has not been tried on such hosts.

Without the client, `BenchmarkGenerator` took 9.7 and 9.1 µs for `payday`, and 14.4 and 14.2 for `phones`. With less garbage it takes 8.6 and 9.4, and 12.1 and 13.5. The profile is flat: allocation is a fifth, signing 7%, and deriving P-256 keys 7%.

## The payee's look-up

A look-up is asked of two sites, and each lists it in a shard's log. That did not change.

| change | why |
|---|---|
| Coins travel packed, in 76 bytes. | An address in text is decoded, hashed, and encoded again to check it. |
| A validator sends a batch's look-ups together as the batch closes. | A shard's leader pays for each message. They arrive just before the batch's payments, and share their entry. |
| The Go client gathers frequent questions for 15 ms. | Answers come on a beat. So its 32 places were filled at once by a few questions each, and the rest waited a round trip. On a fake clock, 815 of the last 1,000 questions waited so, and now none does. |

Their gains were not measured one by one on a cluster.

## First figures

`kestrel-lab bench --local --workload W --look-ups N`, on the reference network. No answer was wrong in any run. Waits are in ms, and CPU in µs for each payment.

**At 170,000 a second,** for 12 s, on 32 cores without AVX-512 IFMA. Each ran once, on f88cf4e6 with the shards' part. Rows marked * also have the first two changes above. The host took from 0.5 to 6 cores.

| workload | settled a second | p50, p99 | sale's p50, p99 | CPU | validators, checkers, shards | bytes between sites |
|---|---|---|---|---|---|---|
| `retail` | 170,000 | 199, 378 | | 69 | 24, 14, 15 | 885 |
| `retail`, one look-up * | 170,000 | 235, 429 | 544, 870 | 81 | 31, 14, 19 | 1,212 |
| `phones`, no look-up | 37,600 | overloaded | | 469 | 205, 172, 44 | 1,213 |
| `phones` | 40,800 | overloaded | | 448 | 231, 141, 39 | 1,515 |
| `phones` * | 34,900 | overloaded | | 505 | 232, 167, 55 | 1,570 |
| `phones`, five look-ups * | 34,400 | overloaded | | 513 | 246, 159, 61 | 2,029 |

**At 12,000 a second,** for 10 s, with everything on four cores of a busy machine that has IFMA, at 93383642. The rounds ran in turn, and other work spoiled most of the second and third. Fixed costs are most of the CPU at this rate.

| workload | p99 | sale's p50 | CPU | validators |
|---|---|---|---|---|
| `retail` | 298, 253, 954 | | 148, 145, 165 | 40, 38, 44 |
| `retail`, one look-up, before the three changes (60cb0e3e) | 515, 378, 2,227 | 509, 480, 2,995 | 200, 182, 238 | 74, 71, 69 |
| `retail`, one look-up | 366, 2,406, 2,982 | 451, 2,650, 2,419 | 191, 247, 232 | 66, 66, 63 |
| `retail`, five look-ups | 429, 1,363, 960 | 3,686, never, 10,342 | 246, 234, 348 | 71, 64, 83 |
| `phones` | 426, 1,830, 890 | 467, 2,138, 595 | 199, 212, 189 | 73, 68, 70 |

## What stands in the way

- **One look-up added 17% to the CPU at the peak,** against an aim of 15%. That was before the client gathered. At 12,000 a second it added 29%, and a profile gave most of the validators' part to HTTP calls, of which there are about 1,000 a second at any such rate.
  A small provider makes two calls for each sale. Look-ups on the stream would end that.
- **Five look-ups raised the payments' p99 by 44%** in the one calm round, against an aim of a fifth, and the cluster did not keep up with them. The likely bound is the shard's window of listed coins, which narrows when commits are late.
  At the peak a client's 32 calls of 1,024 coins would bound them too. Both sites list the same coin, so a leader that listed it once would halve the shards' part.
- **A sale takes over 450 ms,** against an aim of 230. No look-up through the log can meet that: see [the design that needs none](offline-confirmations.md).
- **Without IFMA, P-256 costs about 150 µs at a validator and again at a checker,** which held 32 cores to 41,000 a second. With it, `phones` cost 4% more than `retail` with a look-up, at 12,000 a second.
