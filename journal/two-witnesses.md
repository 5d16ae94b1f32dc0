# Acting only on what two replicas have found

2027-01-05, at 4697d7c and b865e81. Current. It replaces what [followers-answer.md](followers-answer.md) says of a leader that counts its own site's votes.

## The problem

The outside trials flipped one bit of one coin at a shard's leader. The followers confirmed the payment, the leader voted absent, and
the coordinator undid it. That lost a confirmed payment in 20 of 20 seeds, and in 3 of 3 runs on real processes. A flipped bit at a
coordinator's leader made it commit an entry at which all four followers panicked, at every restart. The digests that replicas compare
could see neither flip, since they are running sums of additions and removals.

## Where the second word is checked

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

With gathered leaders, only their own site waits longer for a confirmation, by about 25 ms. When two followers of every group crash or
become slow, the usual witnesses among them, the longest simulated wait is 276 ms. When only the witness falls silent it is 185 ms.

## Answers from stored outcomes, and look-ups

A leader lists the payment or the coin in an entry, and every replica adds what it finds to its digest. We preferred that to asking a
follower directly, which needs a second way to choose a witness, and an argument about two positions of the log. The entry also
proves that the leader had no successor, which is what "undecided" needed (finding 43). The price is one round of consensus for every
answer but "confirmed" and "unspent", and no such answer without a majority. At most 256 KiB of questions are in a log at once.

Replicas seal a bucket at different times, so an entry cannot cover a complete bucket. Those are checked against their sums instead.

## Checking memory

A check of one range and its index took 34 ns a coin on a busy machine (`BenchmarkCheck`). By that figure, a shard with a sixth of
800 million coins spends 1% of a core on a round of eight minutes, in pauses of 1.7 ms. We have not run it at that size.

## Wrong guesses

- We expected a planned hand-over to cost about 25 ms more. At the old leader's site it cost 100 ms more, because its payments missed
  their votes and waited for the successor to ask again. A leader that steps down now goes on counting for its site. That site's longest
  wait is 193 ms, where it was 222 ms before this work.
- We believed, as the design does, that a lost coin can only cause a wrong "absent". The simulator showed a follower that had lost one
  input of a payment, left the other input free, and confirmed a rival at its site. Checking a range's sum before each vote of
  "absent" would cost a scan of 49,000 coins for each rejection. Passing on no votes after any "absent" would end followers' answers
  under real traffic. So a follower withholds only the votes that the absent coin can have changed (`shard/suspects.go`).
  The same follower's other ranges then unbalanced an audit in 1 of 100 seeds, so it also withholds its view.
- We thought that "confirmed" from the store needed no protection. One bit told it from "rejected". There are now two.
- The digest covered a list of values that we had picked by hand. A reviewer flipped a bit in each small value, and several stopped
  payments for good with no alarm. The digest now covers the bytes of a checkpoint.

## What is left

A follower that still holds a spent coin can confirm wrongly at its own site. A leader's working state is not covered: a flipped high
bit in the name of its next batch stops that coordinator's payments.
