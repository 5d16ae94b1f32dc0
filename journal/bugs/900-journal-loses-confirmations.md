# 900. The Go client's journal loses confirmed payments

Mended. 2027-01-09. X33 and K9 in the list of 1bac1a95.

## How it showed

A review of 1bac1a95 found the first three. The others were found while mending them.

- One unanswered payment, in an outage of two days, removed the files of confirmations. So would a clock that leapt.
- A confirmation was reported up to 0.1 s before the disk had it, and for as long as the disk failed.
- `Close` dropped the error of the last write.
- A journal whose directory was removed went on writing to the unlinked file.
- A confirmation that came after the deadline reached `Observe`, and the journal kept the payment only as unanswered.
- A payment that had waited since before `--since` was not claimed, though `Outcomes` confirmed it later.
- A payment that `Send` had refused was kept as unanswered.

## Cause

The journal stood beside the answers, and not before them. Its files were removed by the host's clock, upon any line in a new file.

## Fix

One rule: the caller hears of a confirmation only once the disk has that payment, and every earlier one that is unanswered. `Done`, `Observe`, `Submit` and `Outcomes` all wait for their line, and the journal syncs as soon as somebody waits.
A confirmation that cannot be kept becomes "try again" at its deadline or at `Close`, so the last write's error hides nothing.

A file goes only after a confirmation, and only if it is 48 hours old both by the host's clock and by the expiries of confirmed payments.

## Tests

`TestAConfirmationIsInTheJournalBeforeItIsReported`, `TestAConfirmationThatCannotBeKeptIsNeverReported`, `TestAConfirmationIsReportedOnceTheJournalIsMended`, `TestAPaymentThatWasNotSentIsNotInTheJournal`,
`TestNeitherAnOutageNorAWrongClockRemovesClaims`, `TestAConfirmationIsKeptWithTheUnansweredPaymentsBeforeIt` and `TestAPaymentIsClaimedByTheTimeOfItsConfirmation`.

## Cost

With a journal, each confirmation waits for one or two syncs of its disk. Most payments are written twice, which doubles the files, and one that is rejected after 40 ms is claimed as unanswered.
`wallet claims --journal` decodes the whole journal two to four times. A client without a journal is unchanged.

## The default

A client kept no journal unless `Config.Journal` was set. It now keeps one of up to 1 GiB in the user's state directory, unless its caller says that it keeps the bytes, as the wallet does. [The options](../client-defaults.md).
The tests are `TestAClientKeepsAJournalByDefault` and `TestAJournalWithABoundKeepsTheNewestAndSaysWhatItLacks`. A program that sets nothing now waits for a sync, even one that hangs, and keeps payments unencrypted in its home.
At first it also sent nothing while that disk was full, which a second reader judged to break released programs. It now goes on, and marks its claims as partial with an empty file (`TestADefaultJournalThatFailsStopsNoPaymentAndSaysWhatItLacks`). A disk that never takes even that leaves only a line in the log.

A program with no writable home logs so, and has no journal: it has nowhere to put one, and to refuse would stop programs that the released manual allows (`TestAProgramWithNoHomeStillPays`). A container's home may not outlast it.

## Attack

An outside test of clients showed five of these ways on real processes, and its script holds. A second tester then found three more, all mended since.

- A payment that was under way at a crash had no line for two seconds, though `Outcomes` could confirm it afterwards. It now gets one within 80 ms, plus a sync.
- Lines were chosen by the writer's clock alone. Their expiries now count too. `TestAPaymentIsClaimedThoughItsSenderCrashedWithASlowClock` has both cases.
- The first confirmation after a long outage removed the payments that the outage had interrupted. A file now stays until a later one, with a confirmation, is 48 hours old too.

To keep the files small, that mend confirmed a payment by a line with only its ref. A third tester lost payments so: a copy with a bad signature has the same ref, and a disk can be replaced between the two lines.
Each confirmation has its bytes again, and all copies are claimed of a payment that only a question confirmed. The test is `TestTheBytesThatWereConfirmedAreClaimed`. Nobody has attacked that last form.

A second reader's report: "Read, and not run. A program whose home disk fills up now gets no confirmations, though it never asked for a journal." That is mended.

## The cure

2027-01-10. The default journal now fails as a named one does: no confirmation is reported, and no new payment sent, until its disk works. A program with no home gets `ErrJournal` for each payment, with what to set.
It can still dial and ask questions, and send what it keeps itself, so wallets and auditors are unaffected. The code that dropped lines and noted the gap is deleted, with the two tests above that demanded it.

The tests are `TestAConfirmationIsClaimedThoughTheDefaultJournalFailed`, `TestADefaultJournalThatFailsStopsOnlyItsOwnPaymentsAndOnlyUntilItIsMended` and `TestAProgramWithNoHomeSendsOnlyWhatIsKept`.

The default journal is still bounded, and its claims then say which time they lack. A client cannot tell that its home will be thrown away with its container. Both leave a provider that gives too few claims.

## Attack on the cure

The three tests fail on the old code. A second reader found no command, service file or example that sends without a home: the wallet says that it keeps every payment and mark.
The bound and the container are back in the known issues, since they still lose claims.

## The container, and the bound

2027-01-10. We were wrong that a client cannot tell. On Linux, `statfs` shows a home that is in memory or in a container's own layer. Such a program is now treated like one with no home, unless `XDG_STATE_HOME` or `Config.StateDir` names the place
(`TestAProgramWhoseHomeWillBeLostSendsOnlyWhatIsKept`, which tries memory, and not a container). A volume that is thrown away looks like any disk. Then the provider has lost its claims, and [the plan says so](902-short-file-of-claims.md#the-cure).

The bound stays, after an attempt that failed. dbba341d dropped nothing that was under two days old, and stopped paying once the journal was full, as `TestAJournalWithABoundKeepsTheNewestAndSaysWhatItLacks` showed.
By our sums that stops any program which averages twelve payments a second, in a sound cluster, to keep claims that the backup has had for hours. A client cannot learn how far the backup is. 9a3ac6a5 reverts it.
So claims are still short if a program sends two million payments after the backup's end. The file and the plan both say so.
