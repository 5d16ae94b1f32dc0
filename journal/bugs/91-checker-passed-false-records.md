# 91. The independent checker passed falsified records, and a run that missed the two seconds

Partly mended. 2027-01-05

## How it showed

The third outside trials falsified an honest record in seven ways, and the checker in `independent/` passed each. Reading it showed
more holes. A run in which payments waited over two seconds under a fault printed `MISSED`, and exited with 0.

## Cause

The checker had no rule for these cases, and its client avoided the silent and lagging sites from which a stale answer would come.
It also followed the documents, which called the two seconds a target, where it should have followed the brief.

## Fix

| what it let pass | what catches it now |
|---|---|
| "undecided" after a confirmation | rule 20 |
| a payment that was admitted outside its window | rule 21 |
| a coin that was found unspent after its second spend was rejected | rule 5 |
| a wrong count of coins in any audit but the last | rule 6 |
| `healthy` with dead replicas | rule 15 |
| an empty reason, or an answer that does not match its reason | rule 10 |
| two sites to spare in a partition | rule 22, in the plan `spare` only |
| a wait of over two seconds under a fault | rule 12: `MISSED` now fails the run |
| payments that were skipped because every coin was tied up | rule 12, except in the 30 s after an outage |
| any wait, while nodes of different groups were down at three sites | rules 9 and 12: an outage now needs one group without a majority, or a harmed link |
| audits that failed or crawled, and were retried in silence | rule 23 |
| a parent's input that outlasts its child's output; a rejection whose two possible causes both came later | rule 5, which now narrows every payment's instant until nothing more follows |
| an audit that lacks an order which an earlier audit had counted | rule 6 |
| an invalid payment that is never called so; final answers that are mostly put off with no fault | rules 4 and 7 |
| a long wait in calm that ran into an outage | rule 12, which times it up to the outage |
| sites to spare while payments stand still; a status that is never healthy | rule 15 |
| a late payment that is admitted during an outage, or called "input absent"; "too early" within the window | rule 21 |
| `healthy`, or too many sites to spare, while nodes are paused or links are cut, in any plan | rule 15, from the *absences* on record |
| `critical` with sites to spare, and any other status that contradicts itself | rule 15 |
| a right answer to a look-up while no shard has a majority | rule 8 |
| a payment that is decided while random faults leave no shard, or no coordinator, with a majority | rule 8, which now finds such outages from the absences |

An *absence* is a time in which a node was certainly dead or paused, or a link certainly cut. From those the checker works out how many sites can truly be spared.
Rule 15 was often not exercised, because no status fell wholly within a six-second outage. Every run now asks for one status in calm, and one in its last partition, which lasts until that has answered.

The *examiner* asks every site about each of its payments, whatever that site's state. The check also reads the nodes' alarms, and
looks for panics in their logs.

These holes remain. They are limits of the check, and a user of Kestrel sees nothing of them.

- The ten seconds of rule 11 still need three wholly sound sites. A wiped site counts as unsound for as long as it takes to rebuild.
- The status is not judged by links that are only thin, late or lossy, nor by the nodes of a group that a job added or of a replica that is being moved. The record cannot say whether those could be spared.
- Nor does it say whether a running replica has caught up. [The count must fit the states](1202-check-misses-spare-sites-and-lost-writes.md), but a status that calls a replica `following` too early passes, unless the plan then takes that status at its word. Several plans do.
- A false alarm passes if some payment of the last four seconds took over a second, under a fault that may have cost a leader.
- The tester relays every link, so it starves with the cluster. It reports how late its own timer was, but still fails the run.
- A run in which the machine is suspended cannot judge expiries. It says so, and fails.

## Tests

`TestWhatTheExaminerHearsCanBreakAPromise` and `TestAnAnswerMustGoWithItsReason` hold the seven falsified records, and those of the six rows from "a parent's input" on, which a second reader found.
`TestNoWaitHidesBehindAnotherGroupASkipOrARetry` holds the three rows on skips, groups and audits, and `TestASlowPaymentUnderAFaultIsReportedAsAMiss` the exit code.
`TestAStatusMustOwnUpToPausedAndCutOffSites` and `TestEvenARightAnswerNeedsAMajority` hold the last four rows.

## Cost

None for the product. On a machine that is short of processor time most runs of the check now fail on the two seconds.

## Attack

A second reader falsified the record of a real run of `rehearsed --examine` in 17 new ways, and the checker passed 15 of them. The worst were a parent's input that was read unspent after its child's output,
a rejection for an absent input after which both inputs were read unspent, and an audit that left out a mint which an earlier one had counted. With the rules that were then added, it catches 11 of the 17.

Three of the other six are caught since: a healthy status while sites are paused or cut off, a critical one with sites to spare, and a right answer to a look-up while no site has a majority.
These three change no verdict on that record.

- A payment waits 9 s in calm until an outage begins. That counts as a miss, but the record had missed the two seconds already.
- A rejected payment is called undecided once, which the promises allow.
- A coin is read unspent, and a spend that is then sent before the coin's own confirmation is rejected, which they also allow.

Another reader altered each status in three real records, in four ways. The checker caught a false `healthy` in 131 of 181, a false `settling` in 78 of 157, and one more site to spare in 6 of 20. A look-up that was put into an outage was caught in all 14.
Not all of the rest are certainly false, since a status may lag. Two holes showed. A false alarm was caught in only 9 of 173, because it is judged only in calm. And the checker counted a site as spare though fewer than three would have a validator, which is [bug 128](128-spare-sites-leave-no-client.md).

Both were then narrowed. A site is spare only if three are left with a validator. An alarm is false under any fault, if every payment of the last four seconds took under a second (`TestAnAlarmIsFalseIfEveryPaymentIsPrompt`).
That catches 39 of the 134 false alarms that fall under load in those three records, and objects to no true status in 23 real records. The rest are among [the holes that remain](#fix).
