# A payment's bytes, id and signatures

2027-01-04, at 3b775de. Current.

## The problem

Three things must hold. One payment has one id, whoever signs. A question about an outcome cannot be made to give a
wrong answer. And a provider can write the encoding in another language from a page of text.

## Choices

None of these was close enough to build twice.

| choice | the alternative | why |
|---|---|---|
| The id has two levels: a hash of network, expiry and the digest of the rest. | One hash, and questions that carry id and expiry. | Outcomes are filed by expiry. With a wrong one the server would look in the wrong bucket, and call a confirmed payment expired. Deriving the id from the question makes that a question about another payment. |
| Fixed-width big-endian numbers. | Varints, which would save some 40 of a purchase's 320 bytes. | A varint has several spellings, each a rule to enforce. These bytes go only from provider to validator; the core moves hashes. |
| Each signature carries its key, in ascending order. | An index into the payment's keys, 30 bytes shorter. | Order and distinctness are then one comparison, and key holders can sign apart and merge. |
| A signature by a key with no say is invalid. | Ignoring it. | Otherwise anyone could make a one-input payment cost 1,024 checks. |
| An output to the all-zero key is invalid. | Treating it as any other key. | It is what a forgotten field holds, and under ZIP-215 anyone can sign for it. |
| Secret random coefficients in a batch check. | A seed, to suit the simulator. | A known seed lets an attacker make two bad signatures cancel. No result depends on the draw, so replay does not need one. |

The JavaScript encoder in `examples/` is about 60 lines and reproduced the vectors at its first run. It has the same
author as the Go one, so that shows only that the format is small.

## Measured

`go test -bench . ./money`, one run on a shared 32-core AMD EPYC.

| | µs |
|---|---|
| decode, hash and check a purchase, with no allocation | 0.76 |
| sign | 11.3 |
| verify, for each signature, in a batch of 1 / 16 / 64 / 256 / 1,024 | 55 / 27 / 24 / 14.9 / 15.4 |

A private key is not kept expanded. That would save one SHA-512 block of the 11 µs, and need our own signing code.

Single verification, batch verification and ed25519consensus agree on the 196 combinations of small-order and
non-canonical points, on an unreduced scalar and on points off the curve. `FuzzVerifiersAgree` looks for more.
