# A review of the hot path

2027-01-08. A reader who wrote none of it looked for losses and wrong answers in the work on speed.

## What was compared with the release

Tests that compare columns with single steps use the new code on both sides. So three tests were also run in bccdaaf2, and now hold its digests.

| what | input | kept as | run once |
|---|---|---|---|
| ids, reasons, verdicts, tags and coin hashes | many lengths, three key versions and an unknown one, keys of small order in both encodings, cut and flipped bytes, in groups of several sizes | `TestPaymentsGetWhatTheFirstReleaseGaveThem`, 3,000 payments | 150,000 payments, of which 9,659 were forged |
| a shard's receipts, digests and views | one hash twice in a share, a batch or an entry, repeated Prepares, retries, horizons, markers, a closed range | `TestCarelessOrdersGiveWhatTheFirstReleaseGave`, 12 seeds | 300 seeds |
| a ledger's digests and refusals | one payment twice in a batch or a Decide, or decided, withdrawn and admitted in one entry | `TestCarelessEntriesLeaveTheStateThatTheFirstReleaseHad`, 12 seeds | 300 seeds |

Nothing differed.

## What was found

- [Bug 420](bugs/420-flipped-count-passes-a-forgery.md): one flipped bit in a count passed a forgery.
