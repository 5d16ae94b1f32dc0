# Founding a ledger once

2027-01-09. The bugs are [1040](bugs/1040-kept-bundles-found-a-second-ledger.md) and [1041](bugs/1041-client-acts-on-a-ledger-that-went-back.md).

## The problem

Four sites that are installed again from their first bundles, while the fifth is away, have the same bytes as at their first start, and hear the same messages.
If the first start founds a ledger, so does the second. Only three things can differ: the time, something that the first start used up elsewhere, and what clients remember.

## Stopping the second founding

Only the last option was built.

| option | what it stops | cost |
|---|---|---|
| Every founding needs all five sites. | Four kept bundles, at any age. | A restore waits for a fifth site just after three were destroyed, which breaks a promise. |
| Each unpacking needs a licence, which `offline/` gives once. | Any number of kept bundles. | Every installation and restore gains a trip to the offline keys, and every released procedure stops working. |
| A bundle founds nothing after a day. | Five old bundles too. | A slow installation must begin again, and so must all that earlier releases wrote. |
| **After a day, a bundle needs all five sites.** | Four old bundles, also of earlier releases. | A slow installation needs its fifth site. |

The second reader found an option that I had missed, and [it is now built](bugs/1461-fresh-or-very-old-bundles-found-a-second-ledger.md): only a restore is promised a start with four sites, so the bundles of `init` always need five. So is the third option, with 30 days and for dated bundles only.
The licence cures the rest, if it answers a fresh nonce and `offline/` is never copied or put back. The day is a guess at how long carrying bundles takes.
I first meant to read the date from the credential, but certificates have their authority's dates.

## Noticing it

Only the last option was built.

| option | why not |
|---|---|
| Each new connection must confirm the client's last payment before it is used. | One stolen validator's false confirmation would stop the client, and one absent coordinator all payments. |
| Every question also asks about that payment. | It doubles a small provider's use of its limit, and each answer waits for that payment's coordinator. |
| A proof of a payment that the ledger lacks stops the group. | It needs a new message and level, and two stolen replicas could then stop everything. |
| **After a silence, ask two sites about the last payment that two confirmed.** | It guards only running clients, and stops only the client. |

## What has no cure

A second reader tried to refute these, and found that they hold in the worst case. They assume that no backup or client that saw the lost payment can be reached. Where one can, the cluster could notice the loss, which is not built.

**Three sites that go back without evidence.** Take a run in which a, b and c are stopped at a time T, while d and e are away. We promise that the three resume.
In another run they confirm a payment after T, and then their disks and anchors go back to T. Their bytes and messages are now the same as in the first run, and a clock shows only a longer stop.
So they resume here too, without the payment. Disks that ignore fsync do that in a power cut. `TestNoPaymentIsLostWhenThreeDisksGoBack` shows it.

**A reboot with anchors in memory** is the converse. Site c, beside d and e that were away, cannot tell whether it confirmed a payment with a and b and was then reverted. It must wait in one case, and so in both.

**A false `vouch`** is asked for only in that state, so nothing that answers can refute it. A standby has its original's name and address, so the map never shows it.
A peer's log may have the standby's nonce, but a nonce of the old host's own last boot looks the same ([274](bugs/274-the-word-revives-a-fenced-original.md)). `TestNoPaymentIsLostByAFalseVouch` shows it.
A peer that remembers the standby may answer the operator though it cannot reach the old host, and [its report now refutes the word](bugs/1460-status-offers-a-word-that-a-peer-refutes.md).

**A false `--destroyed`, or a second store with a second `offline/`.** Sites that are cut off look destroyed, and two desks that share nothing cannot learn of each other.
`TestASecondStoreWithASecondOfflineFoundsNoSecondLedger` shows it.
