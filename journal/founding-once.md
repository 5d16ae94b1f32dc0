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

## The licence

2027-01-10. We were then allowed to add a step to released procedures, and built the second option. A founder shows the token of its unpacking, and `kestrel licence` writes that under the ledger and the replica in `offline/`, with a write that fails if the name is taken.
Only then is the replica told. Three of five must be licensed, so no second founding has enough. One that finds three voters needs none, so a late site needs no second trip to the keys.

| choice | why |
|---|---|
| The licence is an operator's call, and is not signed. | Whoever holds five first bundles has the replicas' credentials, and can run any program. The licence guards against a slip, and a signature would add nothing to that. |
| The replica keeps it only in memory, and the register notes when the replica has run. | A snapshot of a waiting host can show the same token again. A restart before the founding only needs the command again. |
| `init` and the first `fetch` announce one ledger, and no other is licensed. | The keys of a cluster that an earlier release founded have no register, and must not look unused. It also stops the bundles of a build that was replaced. |
| A bundle needs a licence unless it says that it is a trial's. | Those of earlier releases say nothing. A trial is a cluster whose `offline/` has all the issuer's keys, so the demo, the lab and most tests take no new step. |
| The peers' consent and the ages stay. | We had meant to delete them. But a backup of `offline/` from before the licence gives a second one, and then they are all that is left. |

It also gave [the check of a restore's date](bugs/912-restore-with-a-wrong-clock.md#the-cure) its place.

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

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A node refuses to start if a file is wrong, and says what to do. A new replica needs the consent of the other four of its group, or of three that vote already, so a new cluster needs all five sites before it settles anything.
Each replica consents only once, and records that in files named `founder-*`, beside its credential. Leave them there. They make a bundle that is unpacked again start as an empty one does,
if two peers have kept theirs, or one that can be reached. Start the cluster within 30 days of `init`, since older bundles can only join one that runs. That does not cover [a map that is founded again](../docs/changing.md).

In a restore, the building machine's clock matters. One that is behind stops the build at any later claim. So does one that most sites' records and providers' claims show to be behind, or a week ahead, until you give `--now`. One that is ahead [keeps the new cluster from starting](../docs/restore.md).

If payments may be lost, `licence` checks the build's date against the new hosts' clocks. If that was behind, or this machine has rebooted since, it asks for `--stopped-by`, a time by which the old cluster had stopped.
If the build's date is before that, it tells you to build again.
