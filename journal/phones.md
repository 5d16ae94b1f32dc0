# Phones, payees and many providers in the benchmark

10 January 2027, after a3b41ce9. Current.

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
