# Moving ranges

2027-01-04 and 05, from 215dd55 on. Current, as its later parts amend the earlier ones. Each part's heading says what it replaces.

## Moving ranges, and adding coordinators

2027-01-04, from 215dd55 to 23f3381. Partly replaced by [releasing a range last, and taking nothing but a goal from the map](#releasing-a-range-last-and-taking-nothing-but-a-goal-from-the-map), on the release and on hints.

The numbers of shards and coordinators were fixed in genesis. The aim is to take 800 million coins from six shards to nine
in 20 minutes at 170,000 payments a second, with p99 under 300 ms. That is 8.6 GB, or 7.2 MB a second, through the
destinations' logs. The arguments for safety are at the top of `shard/move.go` and `coordinator/rehome.go`.

### Choices

**A range is a part.** A hash used to choose its shard by four bytes and its part by two others. Now the part is all, and a
table names each part's owner. A shard can then copy and drop a range without searching for it. `part_bits` counts the whole
cluster's ranges, so its default rose from 10 to 14, which gives 49,000 coins to a range at 800 million.

**Copy first, and pause afterwards.** The design paused a range, released it, and then sent it. We did not build that, because
arithmetic rules it out. A range of 1.5 MB would be out of reach for about 0.8 s, and three destinations that took one
each at a time would move about 4 MB a second. Taking more at once lengthens the pause. So the source's leader streams the
ranges while they are in use, notes the hashes that change, and after the release sends only those. The pause is then a few
round trips, whatever the ranges' size. The price is `sender.go`, and a new copy when that leader fails.

**Only the switch takes turns with audits.** A copy is in no view, so it may overlap an audit. If whole moves took turns with
audits that never rest, the change above would take about 25 minutes.

**One vote for "paused" and "moved".** The coordinator does the same for both. What names the new owner travels beside the
votes, and only guides the next attempt.

**No version of the map in the Admit.** The Admit lists its shards, so a successor needs no map to finish a batch. Horizons go to
every shard in the map. A coordinator logs the table of owners only so that no successor goes back to a drained shard.

**Handovers cut all tags afresh.** Every old home hands over its whole slice, to the homes of the larger cluster. The result
is the layout that genesis would have had with that many groups, so payments are still steered to their providers' sites.

**Memory goes back by whole regions.** The table moves the pages of its last 32 MiB region into free ones, and unmaps it.
Giving back single pages would have split the huge pages on which its speed depends.

### Measurements

All are single runs of `kestrel-lab bench --local --change` on the `reference` network, on one machine of 32 cores whose load
average was between 50 and 100 from other work. The waits are therefore upper bounds. No run had a wrong answer, a "try
again", a payment over 2 s or an audit that did not balance.

| change | coins | payments a second | took | p99 | longest | audits |
|---|---|---|---|---|---|---|
| two shards to three | 6.4 million | 3,000 | 32 s | 208 ms | 362 ms | 2 s apart, in the first 18 s |
| one shard to two | 20 million | 2,000 | 141 s | 130 ms | 346 ms | 5 s apart, in the first 18 s |
| the same, with the save below | 20 million | 2,000 | 157 s | 206 ms | 589 ms | 5 s apart, in the first 50 s |
| three shards to two, losing two sites | 3 million | 3,000 | 30 s | 370 ms | 932 ms | 2 s apart, in the first 24 s |
| three shards to two | 12.8 million | 5,000 | 80 s | 371 ms | 756 ms | back to back, 0.8 to 2.0 s each |
| one shard to two, in rounds of 31 MB | 20 million | 3,000 | 96 s | 306 ms | 606 ms | 5 s apart |
| one coordinator to two | | 2,000 | 63 s | 174 ms | 278 ms | 2 s apart |

Most of these clusters have at most 256 ranges, so a round moves one, and a pair of shards moves only about 2.3 MB a second.
At 800 million coins a round has 33 MB for each of three pairs. The run with such rounds, which was a build with 512 ranges
and a round of a twentieth, moved 3.4 MB a second. Three pairs would then meet the aim in 14 minutes, or in about 18 with
audits that never rest. Those two figures are estimates.

`BenchmarkMove` has ranges and rounds of that size. A coin costs 700 to 870 ns at the two leaders together. The longest step
of a leader was 42 and 49 ms at the source, and 28 and 19 ms at the destination, on the same busy machine.

### What went wrong

The first run that watched a source's memory found that it stayed at 785 MB while half of its coins left. The table had
shrunk. But dropping ranges brings on fresh images of the others, and those waited in memory for a checkpoint that the
source's short log did not ask for. With a save after such drops, the replica went from 754 to 545 MB, for a table of about 370 MB.

### Limits

- A source's new leader copies a released round again from the start: up to 33 MB at 800 million coins, or about 4 s in
  which 21 ranges are out of reach. That needs a failure in the 0.1 s between a release and its last chunk.
- The pace of a copy is fixed. It slows down only when the destination's commits do.
- Moves trust their orders. Unlike terms and audit numbers, a forged move number is never skipped.

## Releasing a range last, and taking nothing but a goal from the map

2027-01-05, after b865e81. Current. It replaces what [moving ranges, and adding coordinators](#moving-ranges-and-adding-coordinators) says of the release and of hints.

### The release

A source released its ranges before the destination had their last changes, and only its leader knew how far the copy had come. If two
sites were lost just then, the new leader copied everything again while the ranges had no owner. Payments waited 4 to 8.5 s (finding 41).

The source now releases only after the destination has committed the whole copy. The trials' prototype did the same, and measured 1.1 to 1.3 s.
We changed three things in it.

- A destination never drops a whole copy for a new stream. In the prototype it could, which left the ranges to a second copy.
- A leader that takes over during a pause calls the move off at once. It cannot finish in time, so waiting 0.8 s for that gains nothing.
- The word of the release goes to all five of the destination's replicas. Trying one site at a time could cost 0.8 s when two are lost.

`TestTwoSecondsHoldInTheMiddleOfAMove`, on eight cores, gave these longest waits in seconds. Each figure is one run.

| fault | no move | while copying | just after the release |
|---|---|---|---|
| two sites vanish | 0.89 | 0.97 | 1.24, 1.28 |
| the source's leader is killed | 0.69 | 0.90 | 1.05 |
| it is stopped gracefully | 0.33 | 0.69 | 0.82 |
| every process is killed and restarted | 2.04 | 2.81 | 2.95 |

Our first version had a witness only for the release. The reviewer showed that one flipped bit at the source's leader could then report a
released move as called off, and the only whole copy would be dropped. Now every stage from the release on is told only with a witness.

### Hints

The map carried hints of owners and handovers, and coordinators copied them into their logs. One false handover there turned a fifth of
confirmed payments into "rejected" (finding 28). Checking the hints in the map was no cure, since the map cannot know what is true. So they are gone.

- A coordinator logs a handover only from the group that made it, and makes one only when each new home has answered.
- Validators and the other coordinators ask for the table of owners while ranges are moving, and when a request fails. A cluster that has never changed sends nothing.
- A validator takes any coordinator's word, because a wrong guess costs it only a resend. If it took only each maker's word, a validator
  that restarts while one group has no majority could not find the homes of the payments which that group has handed over.

### Large ranges

A range of a million coins did not fit one frame, and no audit finished. A range over 4 MiB is now read in pieces, chosen by one
byte of the hash. An offset would not do, because the order of a range changes between two reads.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

If you call `add-shard` off, the coins move back and the new shards are removed. That is refused while a shard that would take coins back could not lose two sites.

When coordinators are added, the outcomes of past payments stay where they are. The new groups take their share of the payments that expire more than
an admission window (five minutes by default) from now, so the load shifts during the minutes after the job ends. The
job cannot run beside one that adds or drains shards. It can be called off only until the new groups have started, and **a
coordinator can never be removed.** If leaders are `spread`, the older groups are still led where they were, so some payments then travel further than they need to.
