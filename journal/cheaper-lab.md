# A cheaper load generator and delay line

2027-01-08. Current.

## The problem

On one machine the benchmark shares its cores with the cluster that it measures. At bccdaaf2 and 170,000 payments a second it took
47 µs a payment, which is eight cores, beside the servers' 87. So the highest rate of a machine said much about the benchmark.

## What was changed

These figures are from **earlier trials** of each change alone on bccdaaf2, with `retail` on the reference network, in steps of two to
six seconds. They were not repeated one by one on the code that was merged. *Q* is a quiet 32-core EPYC virtual machine. *Z* is eight cores
of a busy Zen 5 one, where times swing by a fifth.

| change | before | after |
|---|---|---|
| The delay line reads and writes up to 64 KiB of one connection's packets at once, and wakes once a millisecond. | Q: 47 to 48 µs in the benchmark's process | 29 to 31, with the same waits. On Z, short of cores, it added 15 ms. |
| The generator records its history without allocating, takes 8,192 nonces in turn, sleeps for 4 ms and not 1, and touches its heap first. These four were timed only together. | 13.0, 14.0, 14.1 µs in the generator | 10.4, 9.8, 9.5 |
| `--ahead` makes and signs all payments before the load. | 13 µs in the generator | 0.8 |

With those, and [a trial of servers that send fewer messages](one-interval.md), the benchmark took 17 to 20 µs, or 9 with `--ahead`. Q then carried 350,000 payments a second for
three seconds, and gave out at 450,000.

The longer sleep adds about 1.5 ms to the median wait, by arithmetic. Repeated nonces cost a validator what fresh ones do, but would flatter one that
remembered the points of earlier signatures.

## Each packet still has its own fate

The delay line cuts what it reads into packets of 1,500 bytes, and loses, caps and blocks each by itself. Neighbours that are due in the same
millisecond are written back together. `train_test.go` checks all three on a fake clock, with the headers of what comes out.

The trial's version wrote a packet at the start of the millisecond in which it was due. We had assumed that the wait to be read made up for that. It does
only on average, so a packet could beat the network's delay. Now none is early, and each is about a millisecond late.

## What `--ahead` gives up

It keeps the real client, the audits, and change that is spent at once. No payment has a rival, so any rejection is a wrong answer.
It takes about 450 bytes of memory for each payment.

The payments are fixed, so one that is given up takes with it all that would spend its coins. Under a fault that would count as unanswered
payments that the cluster never saw. So it refuses `--fault`, `--change` and `--lose-sites`. It also refuses all that needs the generator
during the load: `payday`, `conflict`, `--dependent`, `--extra`, `--patient` and `--split-shard`.

Three gaps in the trial's version were closed.

- It skipped the look-ups after the load if any payment was unanswered, as in every overload. It now looks up inputs of payments that were
  really confirmed, and outputs for which no spender was sent.
- Its payments' expiries are fixed when they are made. After a late `--start-at` an honest "expired" would have been a wrong answer. Such a run is now refused.
- It ignored `--max-in-flight`.
