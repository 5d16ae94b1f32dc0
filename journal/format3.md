# Format 3, as built

2027-01-08. Current. [The review](format-review.md) has the amendments to the design, [the attack](format-attack.md) what was found afterwards, and [the manual](../docs/format3.md) the bytes.

A phone's key could own no coin, money could not be reserved, a payment could not be proved, and the issuer could not change. The options that lost were weighed by argument, and not built.

| question | chosen | instead of | why |
|---|---|---|---|
| How is the tree hashed? | Each level of a whole run of payments goes through the sixteen lanes together. | One payment at a time. | A purchase has seven hashes where format 1 has one. |
| How does a bank serve a phone? | As an owner whose payments stay pending until they are signed. | A second kind of wallet. | Keys, statements, expiry and reservations work unchanged. |
| What is a proof? | A full receipt with attestations. | A third kind of word. | One parser, and a payee can receive it. |
| Which replicas sign? | All five are asked, and three answers are enough. | Three, and then others. | Two sites may be gone. A proof is priced at 16 payments. |
| What does a ledger keep for a lost wallet? | Its last four authority coins, with their lineages. | All successions and 1,024 orders. | That is enough to mint. It cannot list a lost wallet's orders. |
| Which format has a mint? | Format 1, until the issuer changes. | Always 3. | Holders' offline programs go on working. Such a mint's proof shows all its payees. |

`--show-all` and the load generator's `BothFormats` change what is done, and have no gain to measure.

## Measured

All on one machine with AVX-512 IFMA, whose other cores were overloaded. `BenchmarkFormats` in `internal/validator/verify` does a validator's whole check, in batches of 512. Three runs each, in µs a payment:

| format 1 | format 3 | format 3, signed by P-256 |
|---|---|---|
| 5.2, 8.0, 5.0 | 4.4, 5.2, 4.4 | 13.3, 15.8, 19.8 |

The noise is larger than any difference between the formats. Format 1 was not timed before the change, and still allocates nothing in decoding.

`kestrel-lab bench --local --wan reference --rate 170000 --coins 3000000 --duration 12s`, on 18 cores. `--workload mixed` is all in format 3. A P-256 key signs one payment in ten, one in twenty reserves, and one captures.

| workload | median, ms | p99, ms | p99 of each second after the first two, ms | servers, µs a payment |
|---|---|---|---|---|
| mixed | 198 | 598 | 261 to 349 | 36.8 |
| mixed | 210 | 528 | 282 to 342 | 40.9 |
| retail, in format 1 | 194 | 515 | 282 to 371 | 29.4 |

**So a whole run misses the aim of 400 ms.** The first two seconds after a cold start at the full rate account for that, in format 1 too. No longer run was made.

## Left

Successions and proofs are tested by stories, and on one upgraded cluster without load. The simulator, the load generator and the independent checker send P-256 payments and reservations, but neither of those.
The independent checker's format 3 shares no code with the rest, but has the same author.
