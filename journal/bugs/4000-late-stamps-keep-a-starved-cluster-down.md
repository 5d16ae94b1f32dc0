# 4000. Late stamps keep a cluster down that is short of cores

Open. 2027-01-10. No run is known to have had a wrong answer, but most were stopped before their last audit. **1952eb96 collapses too.**

## How it showed

[An outside check](../checking-credit-and-columns.md#what-failed) ran this on three cores of a crowded machine, twice with each release. Payments waited up to 4.6 s at 1952eb96, and 9.3 and over 45 s at dc7c0f44, which looked like a regression.

    taskset -c 0-2 kestrel-lab bench --local --workload conflict --rate 1500 --duration 21s --shards 3 --change drain-shard --fault two-sites --audit-every 1s --dependent 0.1 --seed 55229970

## The runs

Six clusters ran at once on 32 threads, each on cores of its own, with the two programs side by side. We stopped them after 50 to 75 s, so the counts compare only within a pair of rows.
"Came back" means that some second settled 1,500 payments, within 14 s of the sites' return.

| cores | program | came back | "try again" in each run, thousands |
|---|---|---|---|
| 3 | 1952eb96 | 2 of 6 | 44, 61, 119, 127, 175, 208 |
| 3 | 0a6170eb | 3 of 6 | 1, 5, 16, 114, 150, 166 |
| 5 | 1952eb96 | 3 of 3, within 4 s | 0, 0, 0 |
| 5 | 0a6170eb | 3 of 3, within 4 s | 0, 0, 0 |
| 3 | 0a6170eb, counting its answers | 2 of 6 | 0.3, 0.6, 25, 26, 29, 202 |
| 3 | the same, waiting 8 s for a stamp (a392acfc) | 5 of 6 | 0.7, 0.9, 1.3, 1.7, 3.6, 11 |
| 3, while the host took 1.6 to 4 of the 32 | 0a6170eb | 0 of 6 | 29, 36, 42, 51, 53, 60 |
| likewise | waiting 8 s | 0 of 6; three were stopped before or just after the return | 5, 9, 13, 25, 50, 60 |

With ten clusters at once, both releases collapsed on three cores, and neither carried the load on two.

So these runs show no regression, and we did not search the commits for one. One program's runs differ by a hundred times, so two runs say little, and six could hide a small difference.

## Cause

1. **The return takes the spare cores.** The load and its generator nearly fill three. The returning nodes used 3.3 to 4 core-seconds in their first three or four seconds, in both releases. Every run on three cores dipped then.
2. **Work that is late is thrown away.** A checker drops a request after 750 ms (250 at 1952eb96), and a validator gives it up after a second. By then it has verified the payments. It answers "try again", and the client sends them again.
   In the four collapses that we counted, those answers (`Unstamped`) were 47 to 93% of all refusals. Validators and checkers then used 0.9 to 1.2 cores, against 0.6 in the runs that came back.
3. **Nothing bounds that work by what gets done.** [Credit](../credit.md) is returned when a payment is answered for want of a stamp, and the coordinator, which never sees it, goes on granting more. This step is read from the code, and was not measured.

Leaders were lost in several collapses. In the outside check's worst run the first went some 30 s after the rate had fallen.

## What we tried

Waiting 8 s for a stamp (a392acfc, reverted) removed those refusals, and more runs came back. But six runs each are no proof, and on slower cores it collapsed as before. **So it is one cause, and not the only one.**
We did not trace the others. That constant also says how soon a validator gives up on checkers that are dead.

We would next keep a request for as long as its checker goes on answering. The eight batches that may lack stamps would then hold the rest back, unverified.
The checker must then keep old requests too, and one of 1952eb96 does not. That has not been built, and no test shows this bug but the command above.
