# Questions about old outcomes

2027-01-10, from f88cf4e6. Current.

## The problem

Beside 20,000 payments a second on four cores, 1952eb96 was asked 50,000 questions a second about sealed outcomes. Payments fell to 5,100 a second, through 11 elections, and almost no call was answered in full.

- Each question opened its file, parsed a volume's whole index, and searched from scratch. Searching took 68% of the leader's 1.15 cores, and opening 31%.
- For each question the leader's own goroutine checked the way to the bucket, which read two labels with `Sscanf`.
- Beyond 65,536 waiting reads the coordinator refused single items. Every call then had one refusal, so every call was repeated.

## What changed

| change | gain by itself |
|---|---|
| A job of 1,024 questions is sorted by bucket and key. It opens each file once, and each search begins from the last block that was read. | 22.7 µs a question singly, 3.0 among eight buckets, and 2.4 in one (`BenchmarkReconcile`, one run on a busy machine) |
| The leader's goroutine places each bucket once for a job, and `strconv` reads labels. | not measured alone |
| A validator admits 32,768 old questions for each provider, and refuses any further call whole. | see below |
| `packed_refs` take 40 bytes and no parsing. | not measured alone |

A bucket is now placed when its job starts, and not when the question comes. Its file may have been pruned in between, and "no file" would read as "expired". So such a question gets "try again", and a planted bug guards that.

## Options that were not taken

- **Let excess calls wait.** It wastes least. But the Go client asks three more sites once a call is 350 ms late, so a queue would multiply the work.
- **Answer from followers.** It would free the leader's cores, but a follower that lags cannot tell that a bucket is complete, and the dispatcher knows only leaders.
- **Release a call's room when its caller leaves.** A caller that cancels every call would then have no bound.

## Figures

All 30 nodes shared three cores of a busy machine, and the load had one. They settled 4,000 payments a second, while another provider asked about sealed outcomes in calls of 1,000, each of two sites. Each row is one run. No answer was wrong, and no leader was replaced.

| commit | questions offered a second | answered in whole calls | payments' p99, ms | the nodes' cores |
|---|---|---|---|---|
| 93383642 | none | | 229 | 1.2 |
| 93383642 | 50,000 | 49,500 | 265 | 1.7 |
| 93383642 | 100,000 | 98,600 | 283 | 2.1 |
| 93383642 | 200,000 | 78,800 | 1,192 | 2.3 |
| 60cb0e3e, before | 200,000 | 10,100 | 605 | 2.2 |
| 93383642 | then 400,000, by plain calls | 31,000 | 3,606 | 2.7 |
| 60cb0e3e, before | then 400,000, by plain calls | 500 | 1,728 | 2.9 |

A question costs about 9 µs there, for both sites: half at validators, and half at the coordinator's leader. So 200,000 a second need two cores more, which these runs did not have. That rate has not been run on a machine that does.

**Where cores ran out, payments waited longer than before.** The generator was also up to 2.1 s late in that run, against 0.5 s before, so one pair of runs does not say how much of that is the cluster's.

## What is left

- The bound is on open questions, and not on their share of a core. Readers run at the leader's priority. To delay no payment where cores are short, they must yield to it, and the bound must shrink while payments queue.
- The Go client asks three more sites when a call is late or refused, so a flood grows just when it should not.
- A provider with a rate limit pays 5 for each old question from the same balance as its payments, and is refused item by item at that limit. So it can still starve its own payments.
- All figures are of cached files. From a cold disk each question is a read of 4 KiB, by at most three readers. Five validators' bounds together then exceed the coordinator's, which again refuses items.
- In the few seconds between a bucket's completion and its sealing, each question reads a whole part of the table.
