# P-256 in eight lanes

2027-01-08. Its price, its exceptions and its want of an equation are [replaced](hints.md). [The manual](../docs/signatures.md) lists the proofs and tests.

## The problem

Go's library takes 65 µs for a signature with a compressed key, on a shared Zen 5. That is forty times an Ed25519 signature in an equation, and ECDSA has no such equation. The aim was 12 µs.

## Exceptional cases

The quick formulas cannot add a point to itself, to its negative or to the point at infinity.

| option | products and squares in the sum | |
|---|---|---|
| complete formulas | about 4,600 | Not built. By the count they would take about 11 µs. |
| test for each case at each addition | about 3,500, and 92 tests | Not built. Its rare paths would be the hardest code to trust. |
| **notice afterwards, and ask the library** | about 3,500 | 8.4 µs, and 8.8 for a forgery, in one run |

All digits are odd, so nothing adds the point at infinity. An addition of two points with the same x makes Z zero, and every later Z is a multiple of the one before.
So one test of the last Z finds every exception. The second proof shows those two facts about Z for all inputs.

A signer can force the library's cost by its choice of key. So a signature's price must stay at that cost, which processors without IFMA pay anyway.

## The rest

The generator's words, rows, assembler and both proofs are Ed25519's. Only the field is new: five limbs of 52 bits in Montgomery's form, whose reduction is short because the prime ends in 96 ones.
The key has digits of five bits and the base point of ten. The square root and the inverse of s are two powers, which take turns so that they overlap.

With those a signature takes about 4,200 products and squares, of 60 to 120 IFMA instructions. At two a cycle and 3 GHz, the roofline is about 6.6 µs.
One inverse for a whole batch and a table with Z = 1 would save about a tenth, and were not built. A lone signature takes 68 µs.

## Tests

All of 200,000 verdicts matched the library's, on twenty kinds of honest and crafted signature, and so did 15,000 inputs of the fuzzer.
Wycheproof has 241 vectors whose signatures have 64 bytes, and each gets its verdict in every lane.
For each of the 76 additions at which a key can cause an exception, a test makes the two points equal, and then opposite.
