# Trusting no one replica's memory

2027-01-05, from 4697d7c on. Current, as its later parts amend the earlier ones. Each part's heading says what it replaces.

## Acting only on what two replicas have found

2027-01-05, at 4697d7c and b865e81. Current. It replaces what [followers-answer.md](followers-answer.md) says of a leader that counts its own site's votes.

### The problem

The outside trials flipped one bit of one coin at a shard's leader. The followers confirmed the payment, the leader voted absent, and
the coordinator undid it. That lost a confirmed payment in 20 of 20 seeds, and in 3 of 3 runs on real processes. A flipped bit at a
coordinator's leader made it commit an entry at which all four followers panicked, at every restart. The digests that replicas compare
could see neither flip, since they are running sums of additions and removals.

### Where the second word is checked

| option | why it was or was not taken |
|---|---|
| All four followers send their votes to the coordinator (the trials' prototype). | It costs a quarter more frames. It leaves "closed" and the count of held shares on one replica's word. |
| The coordinator asks one follower, and the others if that one is late. | Every shard follower needs a connection to every coordinator's leader, which is cold at a failover. A coordinator that reaches a shard only through a relay would hear one replica. Reasoned, not built. |
| **A follower sends a running digest of its results to its own leader, which holds its replies until they match.** | Taken. The group's connections are always open, one small frame covers every coordinator's batch, and the same code serves coordinators, look-ups and moves. |

`BenchmarkLeaders`, simulated at 170,000 a second, one deterministic run each. The prototype's figures are the trials'.

| | 6e58487, before | prototype | 4697d7c |
|---|---|---|---|
| gathered leaders (the default): p50 and p99, ms | 72.5, 108.7 | 72.6, 110.2 | 72.9, 110.2 |
| frames a payment | 0.114 | 0.143 | 0.123 |
| spread leaders: p50 and p99, ms | 81, 137 | 101, 141 | 121, 167 |

So with spread leaders this is slower than the prototype. There the prototype had two words for free, the leader's and that of the
follower beside the coordinator. We accepted that, since leaders are meant to stay together.

On real processes, with `retail` at 170,000 a second for 25 s on one machine, the two commits ran in turn. The second vote costs about 3 ms at the median and 13 at the p99,
and less processor time than these runs can tell. The first run of 6e58487 was starved by its host.

| | 6e58487, before | 4697d7c |
|---|---|---|
| p50, ms | 126, 117, 115 | 120, 120, 117 |
| p99, ms | 286, 178, 177 | 189, 198, 186 |
| server CPU, µs a payment | 68, 62, 60 | 61, 63, 59 |

With gathered leaders, only their own site waits longer for a confirmation, by about 25 ms. When two followers of every group crash or
become slow, the usual witnesses among them, the longest simulated wait is 276 ms. When only the witness falls silent it is 185 ms.

### Answers from stored outcomes, and look-ups

A leader lists the payment or the coin in an entry, and every replica adds what it finds to its digest. We preferred that to asking a
follower directly, which needs a second way to choose a witness, and an argument about two positions of the log. The entry also
proves that the leader had no successor, which is what "undecided" needed (finding 43). The price is one round of consensus for every
answer but "confirmed" and "unspent", and no such answer without a majority. At most 256 KiB of questions are in a log at once.

Replicas seal a bucket at different times, so an entry cannot cover a complete bucket. Those are checked against their sums instead.

### Checking memory

A check of one range and its index took 34 ns a coin on a busy machine (`BenchmarkCheck`). By that figure, a shard with a sixth of
800 million coins spends 1% of a core on a round of eight minutes, in pauses of 1.7 ms. `BenchmarkFindingAFlippedBit` ran one such shard by the real clock, with 133 million coins and
no payments, on a busy machine. It flipped a bit in the range that had just been checked, which is the worst case. The bit was found after 480 s,
for 1.2% of a core. The longest step took 50 ms; we did not find out whether that was the check or the machine.
On separate machines, with 133 million coins in each replica and 170,000 payments a second, a round took 479 to 480 s (84dcce8, with a print added).

### Wrong guesses

- We expected a planned hand-over to cost about 25 ms more. At the old leader's site it cost 100 ms more, because its payments missed
  their votes and waited for the successor to ask again. A leader that steps down now goes on counting for its site. That site's longest
  wait is 193 ms, where it was 222 ms before this work.
- We believed, as the design does, that a lost coin can only cause a wrong "absent". The simulator showed a follower that had lost one
  input of a payment, left the other input free, and confirmed a rival at its site. Checking a range's sum before each vote of
  "absent" would cost a scan of 49,000 coins for each rejection. Passing on no votes after any "absent" would end followers' answers
  under real traffic. So a follower withholds only the votes that the absent coin can have changed (`shard/suspects.go`).
  The same follower's other ranges then unbalanced an audit in 1 of 100 seeds, so it also withheld its view while a vote from before the marker was suspect.
  That missed a vote in the marker's own entry (seed 1098766 at f4573d5), and a follower whose copy of a moved range had failed its check (1049243).
  The general rule is simpler: no replica serves a view until its record up to the marker is borne out.
- We thought that "confirmed" from the store needed no protection. One bit told it from "rejected". We made it two, and the simulator
  flipped both (seed 109976 at 6cd69ac, and 1000267 at f4573d5). A witness would cost every repeat a round of consensus, and a check word for each
  outcome a fifth more memory. Instead the bits are gone: confirmed and rejected tags are in separate tables, so damage can only lose an outcome.
- We thought that "unspent" needed no witness, since damage makes no coins. In seed 1002108 at f4573d5 a follower lost one input of a payment, left the
  other free, won an election, and called that one unspent. It now needs a witness for the same suspect hashes whose votes it withholds.
- The digest covered a list of values that we had picked by hand. A reviewer flipped a bit in each small value, and several stopped
  payments for good with no alarm. The digest now covers the bytes of a checkpoint.

### What is left

A follower that still holds a spent coin can confirm wrongly at its own site. A leader's working state has no witness, and is
[guarded in another way](#guarding-the-values-that-only-one-replica-has).

Since [bug 55](bugs/55-one-replicas-word.md), only leaders answer, every answer has a witness, and every follower testifies.

## Guarding the values that only one replica has

2027-01-05, after 643d00d. Current. It adds to [acting only on what two replicas have found](#acting-only-on-what-two-replicas-have-found).

### The problem

A witness bears out what follows from the log. A leader also keeps *working state*, which does not: its count of votes, the hashes of payments
that wait, the names of its batches, and its timers. We knew that a flipped bit there could stop payments or a drain, in one case even after a change of leader.
We believed that it could not touch the money, since 48 flips had not.

That was wrong. `TestNoFlippedBitInTheWorkingStateChangesAnOutcomeOrStopsWork` finds every number and flag of that state by reflection, about 780 in all.
Among its first 36 flips, one in an attempt's verdict turned 1,000 units of money into 1,200. The simulator then flipped a hash in a waiting look-up, and
the shard had the wrong coin's absence witnessed.

### What we considered

| option | why it was or was not taken |
|---|---|
| Run the leader twice, and compare what the two send. | It covers everything, but doubles the work of the busiest goroutine. Reasoned, not built. |
| Have followers check each decision. | They do not have the other sites' votes, and sending those costs a frame for each shard and follower. |
| Sum all working state whenever the machine returns, and check that when it is next called. | The cost grows with the work in hand, and a flip that comes while the machine runs is missed. Taken for the timers and counters alone, whose size is fixed. |
| Give up the lead when a payment has waited too long. | It saves no outcome, and would cost elections whenever a shard is away. |
| **Keep each value that can decide an outcome twice, or with a sum, and check it at each use.** | Taken. |
| **Have every replica check an entry's numbers against its ledger.** | Taken for those that never go back, since a wrong one outlasts its leader. An entry now says how far it moves log time, and in which term it was made. It also ends with a checksum. |

A failed check stops the process. Giving up only the lead would save a restart, but every caller would have to pass the failure
up and drop the effects that it had gathered, and a machine with failing memory should not lead again.

A follower needs no check for its count of votes. It subtracts a 64-bit key for each vote, so no flip takes the count to zero.

No replica can check a goal's number, since its own map may be older than its leader's. So a coordinator reports a digest of the goal that it has logged,
and if the map never gave that goal, the map states the true one again with a higher number.

In a profile of `BenchmarkLeaders`, which checks no signatures, the sums take about 5% of the processor time. Its simulated waits are unchanged.

The story kept finding values that we had thought harmless: a queue of audits, the guesses at owners, a view, and the ledger's count of audits.
The last of those came from a sweep of about 4,700 runs, of which 2 failed. A larger sweep may well find more.

### What is left

The story flips numbers and flags. It leaves out pointers, the lengths of slices, and what is in Go's maps. A value is unguarded from when
it is decoded until its sum is taken, in the same turn of the node's loop. A shard's locks have one parity bit each, so two flips in
the same lock go unnoticed until the next digest. A second copy would double the dearest part of a vote. A validator is no replica, and got its guards later ([bug 99](bugs/99-flipped-bit-at-a-validator.md)).

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A shard's follower applies an entry of payments as soon as it has saved it, and undoes it if another is committed in its place ([`replica/ahead.go`](../internal/replica/ahead.go)). Its checksum then names the term, and usually reaches the leader before a majority has saved the entry.
Other entries wait for their commit. A witness learns of that early, from what two other replicas have saved ([`earlycommit.go`](../internal/replica/consensus/earlycommit.go)).

Questions about outcomes go through the log, so that their answers have a witness too, and only leaders answer them. A leader repeats only its own latest confirmations without that. Under load the questions share the payments' entries.
A look-up's coins stay out of the log. The validator sends them to the shard's leader and to one follower, usually its own site's, and the log only names the look-up. Each reads its own set after that entry, and the validator compares their words
([`shard/reading.go`](../internal/shard/reading.go)). If they differ, or no follower answers, the coins go through the log like other questions.
