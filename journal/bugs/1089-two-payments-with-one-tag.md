# 1089. Two payments with one tag are both called confirmed

Open. 2027-01-09. It is K34, which a review of stamps found by reading.

## How it shows

A coordinator knows a payment by a keyed hash of 16 bytes. A thief with a validator's keys can find two payments of its own with the same one, in about 2^64 hashes. The second then gets the first one's outcome, and a proof.
`TestTwoPaymentsWithOneTagAreNotBothConfirmed` shows it with a made-up pair.

## The cures

Memory and processor time were measured on the table alone, with 2.56 million records, on a busy machine. The rest is computed for one replica at the peak of 85,000 payments a second, with 300 s of outcomes in memory.

| cure | work for a pair | memory | sealed files | one insertion |
|---|---|---|---|---|
| none | 2^64 | 22.7 bytes each, 0.58 GB | 17 bytes each, 1.4 MB a second | 97 to 104 ns |
| 24 bytes | 2^96 | about 31 bytes, 0.78 GB | 25 bytes, 2.1 MB a second | not measured, since the table has no such record |
| 32 bytes | 2^128 | 38.7 bytes, 0.99 GB | 33 bytes, 2.8 MB a second | 108 to 162 ns |
| compare the hashes of payments in flight | 2^64 | the same | the same | the same |

The last is no cure, since the thief need only wait for the first outcome. 32 bytes is the best: the table has that record already, and it is as strong as the payment's id. It also adds 16 bytes to each swap, log entry's attempt and reply.

## Why it is open

No cure was built, for lack of time. Stamps, four messages, the log, the journal of outcomes, sealed files, volumes, proofs and the restore must all change together, from a logged expiry on, and go on reading the old form.
