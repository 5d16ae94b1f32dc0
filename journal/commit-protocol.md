# The commit protocol, and where it departs from the starting design

2027-01-04, from 293ba77 to b36d1db. Current. [Two witnesses](two-witnesses.md) add a check before a leader acts on a vote.

## The problem

The research prototype answers after seven consensus rounds in a row (p50 810 ms with 60 ms
between replicas), and its recovery has no fence and no owner for a lock. The starting design runs
Admit and Prepare side by side and calls the votes the decision. It had been checked only in an
abstract model, with shards as atomic logs and one attempt in a batch. Writing it for real batches
raised the questions below. None was settled by measurement; each was settled by which reading
leaves fewer states to get wrong. What one round buys is measured in [rounds.md](rounds.md).

## Resolve is sent only to a shard whose votes are in hand

An attempt can be known to fail before one of its shards has seen its Prepare. Releasing there at
once means that a Resolve can overtake its Prepare, and then the shard needs a tombstone for each
attempt, or else the late Prepare locks coins that nobody will free until the batch closes.

We send a Resolve only for a yes that we have seen. It then always follows its Prepare in the
shard's log, a shard needs no tombstones, and a shard that voted no hears nothing more.

## A successor prepares every open batch again, decided or not

The design has a successor repeat Prepare for undecided attempts and Resolve for decided ones. With
attempts that advance one by one, that makes a Prepare's content depend on who sends it, and
Resolve's indexes with it. Instead a Prepare is a pure function of its Admit, a successor sends all
of them, and the stored votes say what is left to resolve. Recovery is then the ordinary path
(`resume` is ten lines). It costs one more round before a decided attempt's outputs can be spent,
once for each failover. Since then, the Admit of a first attempt has [lost its hashes](hashless-admit.md), and a
successor sends an inquiry in place of such a Prepare.

## Absent rejects at once; busy waits for the other votes

Deciding on the first vote that is not yes was the first plan. But a loser with one spent input and
one contested input would hear "busy" first as often as not, and go round again. So a busy attempt
releases what it holds at once and is decided when all its votes are in.

## Locks have no owner field

Trap 7 asks that an attempt free only its own locks. A batch keeps the shares for which it voted yes
and empties each as it is resolved, so the set of held hashes needs no owner: nobody else has the
share with which to free it. One set serves for locked inputs and staged outputs, since both mean
"busy". It also finds trap 1 at no cost: a share that names a hash twice cannot be held.

## One message to a shard

Horizon, audit marker, Resolves and Prepares travel as one `Orders`, which is one log entry. The
horizon rides on every message, so under load it needs no timer; an idle shard is reminded until it
echoes a serial number. The audit marker gets the same delivery for nothing.

## Audit views are undo lists, on every replica, and are not saved

Copy-on-write was ruled out on paper: hashes are random, so every page is written within seconds
of the marker and memory doubles. A view is the live set with the swaps that lie outside the cut
undone. The auditor adds one list and subtracts the other, so the shard never searches. It costs 32
bytes for each hash swapped while the audit lasts. Every replica keeps the view, so each shard is
read inside one site, by a validator on the same host if there is one.

The design puts audit state in snapshots. Only the number is there. A replica that restarts says
that its view is gone, and the auditor reads on from another, at the same part.

The authority coin is worth nothing, so losing it would not change the sum. An audit therefore also
counts coins of value zero and wants exactly one.

## Followers relay

"One-way links must not stop the rest" fails if a coordinator's leader and a shard's leader each
have a majority and cannot reach each other: no election would ever mend it. A request may therefore
go to any replica, which passes it to its leader, and the answer returns the same way. Probes find
a way that works (package `route`).

## Sealed buckets are listed in the checkpoint, not the log

Sealing follows from the log (log time has passed the bucket, and no payment in it is undecided),
and its bytes are the same everywhere, so no entry is needed. The checkpoint names each sealed file
with its checksum, which is also how a replica with an empty disk gets them before it votes.
