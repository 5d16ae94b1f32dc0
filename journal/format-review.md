# A review of format 3 and the succession, before they were built

2027-01-08. In the design, a key may be the hash of a *condition*, a payment's digest is the root of a tree of its outputs, and a *succession* passes the authority coin
to a new issuer, whose orders carry the earlier successions as their *lineage*. A model that wrote none of it read the design against the code at `0d6cba2b`. Nothing was run.
The design's own traps are A6, A7, C4 to C7, E1 to E5 and F1 to F9. [The list of traps](traps.md) has them all, with their tests.

**No way was found to spend or mint without the keys.** As written, though, a succession can end minting for good, an upgrade drops good payments, and a flood of P-256 signatures is priced too late.

## What holds

- **Purposes.** None of `head`, `salt`, `leaf`, `node`, `tree` and `condition` begins another, or one of format 1. So a leaf is never a node, and no payment has an id in both formats.
  A signature cannot be replayed from one to the other, although the id leaves the format out.
- **The odd leaf.** A leaf holds its own index, and an odd node moves up without being doubled. So two lists of outputs never share a root.
- **A key that is both a point and a hash.** Knowing both its condition and its private key takes a collision, at 2^128. A reservation's maker therefore has no second way in.
- **Malleable consents.** The id, and so the tag, covers no consent. Another clause or the other form of an ECDSA signature makes another copy of one payment. Every clause is judged by the expiry, which the id covers.
- **A forked lineage.** A lineage shows that successions were signed, and not that they settled. A former issuer can sign one to anybody, and the orders that follow are valid.
  They are rejected, because only one coin of value 0 ever exists. That rests on every order turning one such coin into one.

## The format

- **F10. The window becomes a rule of validity.** Every caller of `Check` would need it, and `not_before + window` can overflow. Let a clause bound the *expiry* itself, at both ends.
  Whoever makes a time lock adds the window, and whoever relies on one takes it off again.
- **F11. A price is charged before anything is decoded.** A flood of P-256 signatures would fill whole batches at the price of its bytes. Put their number in the payment's second byte, and refuse a wrong one.
  A checker's queues must count the same weight.
- **F12. A consent that does not hold rides along.** In an owner of 1 of 2, one key's signature is enough, so a clause that fails for the other might pass unseen. Every consent must hold, and be needed.
- **F13. A tree with no leaves, and a path with no count.** The id is worked out before the rules are applied, so the empty root needs a value: 32 zeros.
  A receipt hides the number of outputs, and needs none. Each 1 in the index is a sibling on the left, and the other siblings belong to its lowest zeros. Refuse any other length.
- **F14. A released wallet cannot read `kesr2`.** A payer does not know what its payee runs. So `kesr1` stays the receipt that is printed, and the longer one comes beside it.
- **F15. A merchant with no deadline** can capture years later, and the payer's search for the change has no end. The merchant's clause must end where the payer's begins. Count a capture's expiry back from there.
  The clause still lets the merchant take everything, and only its own wallet makes it return the rest.
- **F16. Released clients compare the sites' `Info`,** even in fields that they do not know. Leave the new fields out until the level has risen.

## The succession

- **C10. The id leaves the lineage out.** Anyone can swap it for another that is valid, and two former issuers can pad one to the limit of a payment's size. A ledger that kept that copy would hand a recovering wallet
  a lineage with which nothing can be minted. So an order's head ends with the id of the last succession. A lineage is then a chain of hashes, which cannot be spliced or padded, and a cycle does no harm.
- **C11. A lineage outgrows a payment.** The succession that makes it too long still settles, and is the last order ever. Bound the keys of all its issuers, and apply the bound to the succession itself.
- **C12. A holder's key may be a condition.** Its clause could name another holder, whose one signature would count twice. Count only Ed25519 signatures for the issuer, as coordinators already do.
- **C13. An order comes before the leader's log has the level.** `checkOrder` then fails, and `submit` drops the rest of the frame, with other providers' payments. Answer "try again" first.
- **C14. `Coins` refuses a value of 0** unless the owner is the issuer of genesis, so a successor could never look up its authority coin. Let the question say that it means one.
- **C15. The last order's id gives away its payees' amounts,** by guesses at `Coins`. Tell it only to an auditor. Nobody need trust the answer: a lineage proves itself, and `Coins` says which coin is unspent.
  So a ledger need keep only its last few authority coins, each with its lineage. It can keep none from before the level rose.
- **C16. A map that is founded again, or restored, forgets the operator's consent.** The successor's orders would then wait for ever, and the first issuer could redeem again. Carry it over, with the ledgers' authority coins.

## What a thief gains

A stolen validator or checker gains nothing new while stamps are required. In a cluster without checkers, a stolen validator can have any tag confirmed, and so proved.
A former issuer who also steals a coordinator's leader can make money that audits count as minted, since other replicas cannot tell which lineage is the present one.
After a restore that lost a succession, the former issuer has the authority coin again, and only the operator's consent holds it back.
