# A review of the hot path

2027-01-08. A reader who wrote none of it looked for losses and wrong answers in the work on speed, and then for thefts that [stamps](stamps.md) do not stop.

## What was compared with the release

Tests that compare columns with single steps use the new code on both sides. So three tests were also run in bccdaaf2, and now hold its digests.

| what | input | kept as | run once |
|---|---|---|---|
| ids, reasons, verdicts, tags and coin hashes | many lengths, three key versions and an unknown one, keys of small order in both encodings, cut and flipped bytes, in groups of several sizes | `TestPaymentsGetWhatTheFirstReleaseGaveThem`, 3,000 payments | 150,000 payments, of which 9,659 were forged |
| a shard's receipts, digests and views | one hash twice in a share, a batch or an entry, repeated Prepares, retries, horizons, markers, a closed range | `TestCarelessOrdersGiveWhatTheFirstReleaseGave`, 12 seeds | 300 seeds |
| a ledger's digests and refusals | one payment twice in a batch or a Decide, or decided, withdrawn and admitted in one entry | `TestCarelessEntriesLeaveTheStateThatTheFirstReleaseHad`, 12 seeds | 300 seeds |

Nothing differed.

The author's three fuzz targets, for the equation, the lanes of SHA-256 and payments in company, each ran for 30 seconds on three cores. That is about 15,000 inputs for the first and the last.
The second failed at the moment when its time ran out, and saved no input. We had not kept its message. Go's fuzzer has a known race at its deadline, which fits.
With a count in place of a time, as in CI, it passed its saved inputs and 500,000 more.

## What was found

- [Bug 420](bugs/420-flipped-count-passes-a-forgery.md): one flipped bit in a count passed a forgery.
- [Bug 421](bugs/421-crowded-keys-look-absent.md): a thief with the coin key could crowd the map of held hashes until one looked free. Our first reading missed it, since it took keys to be random.
- One test's bound had doubled along with the batch interval, and no test lost two sites without a rating any more. Both have their old forms again.

In the work on speed we found no loss, and no wrong answer without a fault of memory or a stolen key.

## Signatures and hashes, by reading

- The coefficients come from the operating system, after the claims are fixed, and afresh for each equation. An empty lane holds a true claim.
- The factor 8 is applied to the sum, so points of small or mixed order count as they do alone. An s that is too large, or a point off the curve, fails the equation before it is summed.
- `addWindows` takes `maxTerms` to mean "no more digits". A full equation has just that many terms, but eight of them always have a zero digit, so no end is that large.
- The shortcut in `findSignature` would change a verdict if signatures could be out of order. That is refused first.
- One forgery in 16,384 signatures takes the equation's gain from all providers at a worker. The forger pays only for its own payment.
  But the cost is then what every signature cost before the equation, and a failed equation wastes at most about 5% more. So we left it, as a known issue.

## Columns, by reading

- A share is held early only if none of its hashes comes earlier in its group, and reservations go by whole hashes. So no earlier share can change its vote.
- A Resolve frees its locks before it returns, and so before any Prepare of the same entry.
- The table counts every step that can move a bucket: a new index, and a new page while its pool is on the heap.
- The checks on memory are as strong as before, with one exception. If a bit flips in a held share's hash and the share is then kept, the state is right, and nothing notices.
  Before, a lock stayed behind and the digest showed it. That hash can still spoil one replica's view for one audit, which now reads each part at two sites.

## Direct writes

No test had cut the power under a replica's log on a real file system: the simulator's disk knows nothing of direct writes. Two new ones do, in the step `privileged`.

| | ext4 | XFS | btrfs |
|---|---|---|---|
| 40 power cuts amid appends of up to 1.3 MB | nothing lost | nothing lost | nothing lost |
| the disk fills 8 times | a clear error, and nothing lost | the same | the same |

With the log's sync taken out, the first test fails at its first cut. A third test appends on ramfs, which refuses direct writes. CI cuts the power of ext4 alone, and `-filesystem` chooses another.
The cut stops the file system, and not the device. So it does not show that a device's own cache is flushed, which `fdatasync` does as before.

## Flow control and leadership, by reading alone

- An inherited payment whose attempt has failed is admitted again as a first attempt, with no hashes in the log. The ledger still holds it as waiting, so it cannot expire or get a second outcome.
  A later leader treats it as any first attempt. "Undecided" is said of it only after this leader has seen the predecessor's attempt fail. Without a copy it is withdrawn, and by then it holds no coin.
- Every flight lands before its batch can finish, so no window leaks. An empty path always has room.
- A request for a pre-vote now raises the term to the candidate's own, as its heartbeat would. A term of zero is refused when it is decoded, and the limit on terms applies.
- A follower that has granted a pre-vote drops its leader's entries for a round trip, which is the same as losing them.
- The end of the log is offered sooner. Only the sender's rule has changed, and an offer could always arrive at any time.
- Package `rejoin`, and the counting of votes and acknowledgements, are unchanged.

## Further thefts

These ran on real processes, with all of one validator's files, or a checker's credential. They are in `internal/lab/attack/replay_test.go`.

| attempt | result |
|---|---|
| a stamped mint without its order, which the supply would not count | refused |
| a stamped mint and a stamped payment, sent again, twice in a frame, by way of every site, with the greatest age | each counts once |
| a truly signed and stamped spend of a coin that was spent, or of one whose value was raised | rejected |
| forgeries, empty and cut payments among 300 in a request for stamps, in groups of 0 to 65,535 | each seal stays with its payment, and no bad one gets a seal |
| status, profiles, the map's signature, the backup's files, test payments and vouching at each role's admin port, as a validator and as a checker | all refused |

Reading found more than running did.

- Bug 421, above. It needs no forged stamp, only the freedom to choose hashes. **Whatever takes hashes or tags to be random must be read again with `coin.key` stolen.**
  The tables of coins and outcomes stay right under crowding, but grow their index until it fits. We did not work out what that could cost.
- The client told two sites apart by address. Another reader found and mended that at the same time, as [bug 410](bugs/410-two-sites-are-one-thief-or-no-answer.md). Our own test of it failed before that mend, and passed after.
- The page on security said that a stamp covers the coordinator. It does not, and need not, since the tag chooses the home.
  The page also lacked two limits that the first review had named: tags that collide, and money that a coordinator's leader hides among its orders. It now has them.

## Not tried

- Any processor but this one, and the assembly of the field arithmetic, which has not changed.
- A device that fails a direct write, or loses its cache.
- Old checkpoints beyond those in `internal/lab/released`. The new loaders were read against the old ones.
- Whole clusters under load, and any timing.
- A theft while `add-checker` is under way, the theft of bug 421 on a cluster, and floods by a stolen validator.
