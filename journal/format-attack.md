# An attack on format 3, after it was built

2027-01-08. A model that wrote none of the code tried to spend, mint and prove what it should not. [An earlier review](format-review.md) had read only the design.

**No way was found to spend or mint without the keys, or to prove a payment that is not confirmed.** The wallet had eight faults, which are mended.

| bug | what went wrong |
|---|---|
| [595](bugs/595-token-about-to-end.md) | By default, a merchant took a reservation that was about to end. |
| [596](bugs/596-two-owners-share-a-device.md) | Two owners with one device's key both received one coin. |
| [597](bugs/597-salvage-spends-a-reservation.md) | After a salvage, a merchant counted a reserved coin as its own. |
| [598](bugs/598-salvage-forgets-a-device.md) | A salvage that lost one row dropped all of a device's coins. |
| [599](bugs/599-rest-after-a-restore.md) | After a restore, `reclaim` did not look for the rest of a second capture. |
| [600](bugs/600-lost-capture-is-misreported.md) | `recheck` listed a lost capture as money paid. |
| [601](bugs/601-lineage-from-an-unsigned-order.md) | An unsigned copy of a succession left a lineage that does not hold. |
| [602](bugs/602-two-tokens-one-prefix.md) | A reservation's token began like a caller's secret. |

Four of them lie where a new kind of payment meets a salvage or a restore. Look there first when another kind is added.

## Tried by a test, and held

- **Any mix of owners and consents.** Random owners of m of n, made of two Ed25519 keys, a P-256 key and up to four clauses, with bounds within a few seconds of the expiry, and a random set of signers.
  Package `money` gave the verdict of a separate model for each of 1,500 payments. The test that is kept has 600.
- **The batched path against the plain one.** Those payments, with 1 to 64 outputs, among others of format 1 and mints with good and forged lineages, and a bit flipped in a third of all.
  The validator's checker gave the same verdicts, tags, hashes and orders in batches of 1, 9, 100 and all, with IFMA, with AVX2 and with neither. No payment had two encodings.
  Both are `TestAMixedBatchGetsTheVerdictsAndHashesOfEachPaymentAlone`.
- **A capture shown as a second payment.** A payer can work out the merchant's coin. The merchant refuses its receipt, while the capture is pending and afterwards: `TestACaptureCannotBeShownToItsMerchantAsAPayment`.

## Tried on a cluster, and held

Payments were made by hand, with no wallet, and sent once through the Go client to the demo's five sites. That program is not kept. Five good payments between them were confirmed, and the audit balanced, with one authority coin.

| attempt | answer |
|---|---|
| a payer reclaims a minute before the deadline | try again: too early |
| the same with an earlier expiry; a merchant captures a second late | bad expiry |
| a payer signs the merchant's clause; nobody signs it | missing signature |
| a phone's coin, with a signature of zeros, or another key's | bad signature; the same id then settled with the right one |
| a succession that the operator does not expect | try again: too early |
| a succession that only the heir signs | missing signature |
| the heir mints without its lineage | bad authority |
| the former issuer redeems in format 1 | try again: too early |
| the former issuer mints in either format, or a forked lineage does, each with the operator's consent | input absent |
| a proof of any of those that never settled, or under a wrong expiry | no attestations; each good payment had five |
| a provider asks for the authority coins | permission denied |

## Only read

- Validators, checkers and the restore all verify through one checker, so none leaves out P-256 signatures or a lineage's.
- Every valid order turns one coin of value 0 into one. A forged or forked lineage therefore has nothing to spend.
- What a replica applies depends on the log and its level. Only a leader's intake reads the issuer that the operator expects.
- A replica derives the tag from the id that it signs, and sealed outcomes keep 16 bytes of each.
- Coordinators and wallets take the admission window from genesis, so they agree on when a clause opens.
- A restore refuses a claim that expires more than a window ahead, so a claim opens no clause early.

## What remains true

- A deadline passes during an outage too. After a restore, a payer can also claim a reclaim against a lost capture, once the deadline is past. They are then rivals, between which the operator chooses.
- The issuer of genesis can still sign a redeem in format 1, with the coins' owner. Only the operator's `expect` holds that back.
- A wallet refuses to pay the first issuer's address and the present one's, but not one in between.
- A device's payment that is still unsigned goes into its bank's claims, and a restore will count it as invalid.

## Not tried

Nothing here ran under load, with sites down, or on an upgraded cluster. The lanes' arithmetic was left to its own tests. A flood of P-256 signatures that are made to fall back on the library was not timed, nor a flood of proofs.
The JavaScript example and the independent checker were not read, and no device paid a list. A new coin key is not built.
