# Payments that meet a paused range

2027-01-08. Current. It amends [after the election](after-the-election.md#the-other-cases).

## The problem

`add-shard` at the peak, on capped links, once took 9.6 s and cost four leaders. With a break between the rounds of moves, each round still cost a p99 of 0.7 to 1.1 s, and one led to refusals.

A range is paused for a few round trips while it changes owners. A payment that met it was retried in every round, like a rival: outside the windows, and with its hashes in the coordinator's log.
A payroll or a sweep has hundreds of hashes, so nearly all of those meet any paused range, and the retries add up for as long as the pause lasts.

## What was built

Such a payment has no rival, so it now starts again like one that a failover has stranded. It has no rank, puts no hashes in the log, and waits at the head of the queue.
At a busy leader it first rests until some range has a new owner, which newer payments' votes show. It rests for 400 ms at most, since a move may be called off. A quiet leader retries at once, as before. No message or stored format changes.

We did not build two other forms. Going through the windows without a rest would take their room from all other payments. Telling every coordinator of each pause would also save the first attempt, but needs a new message.

## Result

In one run of `bench --local --workload payday --rate 170000 --site-mbit 1224 --change add-shard`, 36 of 42 ranges had moved when we stopped it after 34 s.
Each second's p99 was 0.33 to 0.72 s, and its median 221 to 269 ms. Nothing was refused, and no leader changed. We did not time the two parts apart. One [run of `drain-shard`](runs/changes-and-recovery.md) went to its end, and only just kept two seconds.
