# Trying to double money through a restore

2027-01-08. A model that wrote none of the restore did the drill from the manual alone, and then read the code at `27894b59` against the design and [its first review](restore-review.md).

**It found no way to make money, or to spend a coin twice, that the manual does not warn of.** It found twelve bugs at the edges, which are mended.

| bug | what went wrong |
|---|---|
| [565](bugs/565-slow-desk-clock-loses-claims.md) | A slow clock at the restore refuses true claims |
| [566](bugs/566-span-from-1970.md) | A coordinator that had yet to start made the span of lost payments begin in 1970 |
| [567](bugs/567-retired-authority-signs-records.md) | A retired authority could sign records and claims |
| [568](bugs/568-fetch-under-a-retired-authority.md) | The only fetch could be spent on bundles that no node can use |
| [569](bugs/569-new-provider-cannot-claim.md) | A provider whose credential was newer than the stored map could not claim |
| [570](bugs/570-backup-runs-on-in-the-old-store.md) | After a restore, a backup to the old store ran on and stored nothing |
| [571](bugs/571-pending-payment-hides-a-lost-sale.md) | A pending payment hid a lost sale from the recheck |
| [572](bugs/572-lost-coin-said-to-be-owed-back.md) | A lost coin was said to be kept, and owed back to its payer |
| [573](bugs/573-undoing-drops-inputs.md) | Undoing a lost payment could drop its inputs without a word |
| [574](bugs/574-book-keeps-a-lost-redeem.md) | The issuer's book kept a bank's redeem that a restore had lost |
| [575](bugs/575-journal-drops-lines-while-its-disk-fails.md) | While its disk failed, the client's journal dropped the payments that had no answer |
| [576](bugs/576-recheck-and-reservations.md) | A recheck missed a lost reservation, and a lost capture hid the rest of the next |

Bugs 566 and 570 showed on real clusters, and the rest came from reading. Each has a test that failed before its mend.

## The drill from the manual

The script was written before any code was read, from the manual and `--help`. It founds five hosts on loopback, mints, and makes three sales, of which two come after the backup has been killed.
It then loses three hosts, and follows the six steps. **The restore worked at the first try,** and lost nothing. The manual fell short in these places, which are rewritten:

- `backup.md` still said that no restore was possible, and had no link to `restore.md`.
- The first step cannot be undone, and nothing said to verify the store before it.
- It did not say that the issuer must claim and recheck too, or that each wallet file needs both.
- It said to hand out `cluster.toml` only if hosts had changed. Operators and backups always need it.
- It promised no loss with three retired replicas, which holds only if their logs reach back to the backup's end.
- It said nothing of the clock, or of what a second store with a second `offline/` allows.

## What else was run on real processes

| case | result |
|---|---|
| A cluster founded by bccdaaf2, upgraded, left at level 0, and restored with no claims or records | The two late sales were lost. Both wallets listed them, and their balances were right. |
| That cluster restored again, on hosts that kept the earlier directories | Every log was complete, and the audit balanced. |
| The authority replaced after the base, and a coordinator being added | Nothing was lost. Bug 566. |
| The disaster in the middle of draining a shard, and `fetch` killed six times | Nothing was lost, and no replica came out empty. |
| After the fetch, a build with an earlier copy of the store, and one with an earlier copy of `offline/` | Both were refused. |
| A second fetch of one host | Its five replicas were empty. |
| A retired node started again | It was refused. |
| Two of the lost hosts started again beside the new cluster | That stayed healthy, and its audit balanced. The old nodes were not asked anything. |
| The old `cluster.toml` | A provider could pay through the two sites that had kept their hosts. An operator found no node. |

## What was only read, and held

- **Claims.** A replayed one meets its sealed outcome or a missing input. A copy with a bad signature does not displace a good one. Only the logs can make a claim proven. A file is checked on both of its readings.
- **The cut.** A shard that is added later learns the audit's number with its first range, so its payments cannot pass for ones in the cut.
- **Retiring.** Marking the manifest keeps the evidence that a disk is a copy. Two records of one replica are one vote. Hosts may be retired while others run.
- **Kills and races.** No order of the writes to the two registers lets two builds be fetched. A build that races with the first fetch can leave both refused, and the other store is then the way out.

## What remains possible

- A false `--destroyed`, snapshots of three retired hosts, kept copies of four sites' bundles, or a second store with a second `offline/`, each give two ledgers with the same coins.
- A clock that is ahead, or only a little behind, at the build (565).
- A stolen authority, if the cluster ended before it was replaced (567).
- `--supply` is one number, so a lost mint and a lost redeem of the same amount cancel.
- A file of claims does not say when it was written, or from when. An old or short one passes for that provider's.
- A payee keeps no reference of the payment, so a stale wallet cannot tell a lost coin from one that another copy has spent.

## What was not tried

Load during the disaster, S3, archives, durable anchors, systemd and separate users. No real `retire` or `build` was killed, and no replica was being moved.
No object of a real store was damaged. For those the review only read the restore's own tests and the simulator. Of format 3 it tried only the wallet's reservations: no succession, proof or claim.
