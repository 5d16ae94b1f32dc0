# 88. Fresh seeds of the simulator fail now and then

Partly mended. 2027-01-05.

## How it showed

At f4573d5, 10 of 27,261 seeds failed, so about one run of CI in nine met one among its 320.

## The sweeps since

These are all that we ran, besides [those with other settings](90-simulators-blind-spots.md#the-sweeps-with-each-setting-switched-on), while the other bugs were being mended. Each had the stricter ending of [bug 90](90-simulators-blind-spots.md). None had a wrong answer.
The first 9,017, up to e4df687, had eight failures. **The next 15,674 had three,** which would fail one run of CI in seventeen. Each of the eleven has its cause below, and is mended.
But the code changed between the sweeps, and only the last 2,518 had nearly all the mends. So we have not shown that the rate is now zero.

| first seed | code | seeds | failed |
|---|---|---|---|
| 30000000 | before any mend of the replicas | 600 | 30000129 |
| 30001000 | with bugs 44 to 58 of the disks mended | 701 | none |
| 30004000 | the same, and with no faults after the lasting ones in half of the runs | 245 | none |
| 30008000 | with bugs 61 to 66 mended | 400 | none |
| 30009000 | the same, with `--fault each` | 48 | none; the longest wait was 1.55 s |
| 30010000 | 498bb89 | 259 | none |
| 30020000 | 23a31af, with bug 55 mended | 534 | 30020000, 30020064 and 30020519 |
| 30024000 | 8ce8bdf | 100 | none |
| 1600688770 | 8ce8bdf, in CI | 320 | none |
| 40000000, 40001000 and 40006000 | 7f55f37 | 274, 94 and 154 | none |
| 40011000 | 253abc6, with damage at most of a group | 312 | none |
| 40016000 | 9b462bc, with bugs 72, 94 and 98 mended | 1,353 | none |
| 40021000 | 304083d, with bug 102 mended | 756 | 40021733 |
| 40026000 | 304222c | 632 | none |
| 40031000 | 074fbbe | 1,046 | 40031317 and 40031910 |
| 40036000 | 5a8e6a5 | 715 | 40036397 |
| 40041000 | d0172da, with the later mends of bug 102, and scarce processors | 154 | none |
| 520762333 | 07984fe, in CI | 320 | none |
| 50000000 | e4df687 | 2,058 | none |
| 50005000 | 12eb9ee | 1,569 | 50005852 and 50006347 |
| 50010000 and 50015000 | 65ad599 and 5c198eb | 1,548 and 1,441 | none |
| 50020000 and 50025000 | 2d29c42 and 16021d3, with bug 124 mended | 1,654 and 1,510 | none |
| 54000000 | a trial merge of the drafts for bugs 117 to 119 | 1,594 | none |
| 54100000 | a trial merge of the drafts for bugs 94 and 119 | 901 | 54100656 |
| 50030000 | 8d7e822, with bug 94 mended | 881 | none |
| 54300000 | a trial merge of 8358830 with the mend of bug 119 | 1,086 | none |
| 50035000 | acc8355 | 1,432 | none |

The rows from 54000000 on, but for 50030000, had the wider mix of bug 90. Besides these, 138 seeds of `--fault each` from 54200000 passed, and 128 from 54400000 at acc8355, with waits of up to 1.73 s.

## Causes

A seed replays only at its own commit.

| seed | what happened | verdict |
|---|---|---|
| 21600874, from earlier | A flip in a leader's working state spoiled a chunk of a move, and the destination raised its alarm. | A false alarm, mended. `TestAnAlarmOverACopyIsExcusedOnlyByAShardsBadMemory` |
| 30020000 | The scrubber read a damaged manifest, the replica replaced that file, and only then reported the damage. | A false alarm, mended. The seed passes at its commit with the mend. |
| 30020064 | A bit flipped in a leader's own group number, and it refused a frame. | The same. |
| 30000129 | The map's entries of 30 kB met links of 1.2 MB a second. Its leader stepped down, and none was elected for 45 s. | [Bug 113](113-queued-entries-keep-a-leader-alive.md), mended. |
| 30020519 | Two coordinators were led from a site that lost frames of over 1,801 bytes. The shards changed their leaders four times before the first of those two gave way, and a payment waited 12.6 s. | [Bug 94](94-chains-of-failed-leaders.md), mended. |
| 40021733 | A poll waited for the site with the newest log, whose links flapped about as fast as a frame crosses them. So its heartbeats passed, and every reply that it sent at once was lost. Nothing committed for 30 s. | Caused by the fix of [bug 102](102-poll-gives-up-on-a-sound-holder.md), and mended. With that mend alone, the seed passes at its commit. `TestAPollEndsBesideAHolderWhoseRepliesAreLostToAFlap` |
| 40031317 and 40031910 | A poll waited for such a site, which lost most of its frames. Its last few entries took over ten seconds to arrive, and payments waited 11.8 and 15.9 s. | Caused by the same fix. `TestAPollEndsInTimeBesideAHolderThatLosesMostFrames` now passes. With that mend alone, the first seed meets the same faults and passes. The second then draws other faults, and shows nothing. |
| 1826668909, in CI at 117d91e | The map's own replica was swapped just as two other sites were cut off, and its move never ended. | The simulator's stand-in for the map's signatures was wrong, and is [corrected](../changed-tests.md). Real processes ended that move in three of three runs. |
| 40036397 | The map's leader held 8 MB that nobody else had, and all five restarted. The map committed nothing for 33 s. | [Bug 117](117-large-uncommitted-tail.md), mended. |
| 20000884, from earlier | A doubt of just over 10 s. Its commit is not in this history. | Probably bug 94. |
| 50005852 | Two replicas could not read their logs, and never started over, since the third sound voter was a new host that the map had not put in service. | [Bug 124](124-unfinished-move-keeps-damaged-replicas-out.md), mended. |
| 50006347 | A poll waited for an old leader whose overloaded processor read its frames three seconds late. A payment waited 10.3 s. | A form of [bug 118](118-poll-waits-for-a-faulty-holder.md), and mended. `TestAPollEndsInTimeBesideAHolderThatReadsItsFramesLate` |
| 54100656 | 1,239 payments had expired, and the plan let the coordinator queue only two reads of old outcomes, where production queues 65,536. So it gave 140 answers a second, and the last took 10.1 s. | A false alarm, [mended](../changed-tests.md). With a queue of eight from the healing on, the same run takes 6.1 s. |

## What a developer would see, and what to do

The step `sim` may still fail on a change that is not at fault. Replay the seed with `--trace`, and find its cause. Do not change the tree to get another seed.

## Attack

No fix of its own was attacked, since each cause is a bug with its own file.
