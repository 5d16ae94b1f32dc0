# 4000. Late stamps keep a cluster down that is short of cores

Mended in part. 2027-01-10. No run is known to have had a wrong answer, but most were stopped before their last audit. **1952eb96 collapses too.**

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

## The repair

**A request's patience runs from the last answer to one ahead of it.** A checker takes a validator's requests in order, so while it answers earlier ones it has not lost this one.
Both sides keep a request for up to 10 s. The eight batches that may lack stamps then hold the rest back, unverified. A validator still gives up after a second of silence.
It also keeps back what would not fit in the checker's queue of 4 MiB, which eight large batches overflowed. A checker of 1952eb96 still drops old requests, and those are given up as before.

`TestLateStampsRepeatNoWork` makes all ten checkers slow for a minute, on a simulated clock.

| | stamped | given up | verified by checkers |
|---|---|---|---|
| 8 small batches wait, 400 ms each: before | 51 | 436 | 462 |
| with the new patience | 240 | 0 | 531 |
| and no copy while any checker that was asked is at work | 293 | 0 | 375 |
| and "at work" lasts as long as answers have lately taken, also after one that lost its race | 306 | 0 | 325 |
| 40 large batches wait, 60 ms each: before | 1,060 | 1,565 | 1,214 |
| with all of those | 1,481 | 0 | 1,574 |

We had guessed that the patience was all. But an answer that came after its copy's counted as 50 ms of work, so a slow checker looked silent, and all its requests were copied.

## A slow checker kept its work

On separate machines [a site's stamps took 75 to 170 ms](../where-the-time-goes.md), and nothing moved them. A copy begins 50 ms late, so it loses to a checker that is only that slow.
A validator now times the checker in use. After two slow half seconds it turns to one whose pings are clearly quicker, for 4 s, and for up to 32 s if that recurs.
With a site's checkers at 80 ms and the next site 40 ms away, eight waits in ten fell from 80 ms to 41.

The first version made the simulator's `half-cores` worse, and failed its test. Every checker was slow, so validators moved their stamps between sites, and filled the links.

| seeds 1 and 2 | settled after the fault | backlog |
|---|---|---|
| never moving | 0.98, 0.98 | 14 s |
| moving to any quicker checker | 0.90, 0.88 | 21 s |
| **staying if checkers at two other sites keep pings waiting** | 0.98, 0.98 | 14 s |

## What is left

The other causes were not traced. On two cores of a crowded machine, neither a3b41ce9 nor the repair carried the load, in one run each.
