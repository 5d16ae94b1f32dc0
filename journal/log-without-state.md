# A log that waits neither for the state nor for a leader

2027-01-05, after f4573d5. Current. It replaces what [choosing a source, and catching up at the speed of the link](choosing-a-source.md) says of the size of urgent pulls.

## The problems

**`late-return` missed 30 s.** At f4573d5, on fifteen machines with 800 million coins, doubt lasted 42.0 s. The returning shards spent 24 s replaying their
checkpoints and 4.5 s building indexes, each on one core. Only then did they fetch the log that they had missed, which took 3.5 s with the links full.
The two sites that had kept running had all that payments need, except a third disk.

**Groups stopped for good in the simulator.** These seeds are of 6cd69ac.

| seed | what happened | the rule that was missing |
|---|---|---|
| 107056 | Only the two hosts of a moving replica held the newest log. The old one had lost its vote, and the new one may not lead before the map says so. Without a leader, peers passed on only the entries that they had in memory. | Committed entries can be fetched from anyone, with or without a leader. |
| 102209 | A restarted replica was cut off from the leader alone. It got no entries and no nonce, and did not poll, because its peers had a leader. | The same, and peers pass on the request for a nonce. |
| 102708 | The leader could commit only through a flapping site. The two sound sites that it did not reach were recovering for the same reason, and so could not complain. | The same. |
| 107541 | Two replicas outvoted a third, and one of the two was wiped. The other was then tied with a state that had already condemned itself. Neither gave its checkpoint to the two that were behind. | An outvoted state is no rival. A true tie is ended by going back to confirmed checkpoints. |

## What we chose

1. A replica takes, saves and acknowledges entries whenever it has a checkpoint on its disk, loaded or not. What waits in memory is bounded by `log_kept_bytes`, and by 512 MiB.
   It reports that it is recovering until it has applied what was committed when the load ended.
2. A replica that hears no leader pulls committed entries from any peer, or a checkpoint after two seconds. So the fetch also overlaps the poll.
3. A shard loads on all cores but one. Each worker reads the whole journal and keeps its own parts, and the tables are joined without copying.
   `BenchmarkOpen` with 30 million coins took 8.7 s before and 3.4 s after, on eight cores of a busy machine.
4. Replicas that have been tied for three seconds load their confirmed checkpoints again, once for each checkpoint.

## The sweep of f4573d5

Of 99,500 seeds, 30 stalled or did not finish a change. We read the last state of each, and the trace of at least one of each kind.

| seeds | cause | mend |
|---|---|---|
| 1039217, 1056926; 1030254, 1052510; 1019245, 1085882 | Their last states were those of 107056, 107541 and 102209. | as above |
| 1098491, 1012055, 1028562, 1053888 | A replica with a damaged log asked for a newer checkpoint while the majority needed it. The source gave up its confirmed one at once. Replicas that were behind later copied the new one, and were no witnesses. | The damaged replica now acknowledges entries, so the new checkpoint can be confirmed first. One that is only behind takes the source's older checkpoint and its log. The rule that hurried, and its 30 s, are deleted. |
| 1095633 | A host that could not lead held a silent leader's last entries. It had heard the leader step down, and the others had not, so they declined its offers. | An offer is taken whenever it leaves alone what was matched with the leader. The separate path for silent leaders is deleted. |
| 1097559, 1065229 | A move was called off because the new host had missed one poll. It already had the vote, and two sites then failed. | The swap gets ten seconds to end by itself first. An operator can still call off a move whose new host is hidden from the map alone for that long. The group then lacks a voter until its leader has given the vote back. |
| 1011993 | Two replicas were rolled back while a third had a wrong state, and only those three had held some entries. | That is three faulty copies. An outvoted replica now keeps its confirmed checkpoint and its log for at least eight checks, as well as until the log is full. That makes it rarer, and does not end it. |
| 1026691, 1044720, 1092335, 1092489, 1097536 | A drain waited for an outvoted replica to say that it was empty. | in the map |
| 1006354, 1083040, 1097527, 1099489 | A coordinator never learned the new owners of some ranges. | in the coordinator |
| seven with 10 to 16 s of doubt | In five of them, sites whose links flapped or were cut came to lead. We did not find the cause of 1074427 or 1086851. | in leadership |

After those mends, 12 of 14,500 seeds failed, in a mix that also leaves narrow faults in place for good. None gave a wrong answer, and none showed a cause in the table's first four rows.
In five, the leading site lost its answers to validators. In one, a drain waited for an outvoted replica. In four, a move or a leader met a blocked port or lost frames, and in two `noisy` caused an election.

## `late-return` afterwards

At 18d072b, in one run with four of its five load generators, doubt lasted 16.4 s and the backlog was gone after 23 s. The shards had leaders 4.5 to 7 s after the return.

## What we did not choose

- **Letting the new host of a moving replica lead.** Every node finds a site's leader by the map, so this would have touched all of them, and mended only one seed.
- **Letting a replica in a tie serve its confirmed checkpoint.** That is safe, but "a state in dispute is a source for nobody" is easier to check. Loading again also mends the wrong replica.
- **Leaving unapplied entries on the disk only.** That would save memory while a replica loads, but the Raft library applies changes of members from its own queue, so there would be two cursors.

## The size of an urgent pull

With scarce processors (`sim --fault late-return --size 1 --load 0.4 --seed 2`), the returning shards took 42 s over 65 s of log. Their heartbeats waited behind
answers of 16 chunks, sources seemed to fall silent, and entries came twice.

| pulls | that run | 200 MiB over links of 50 MiB/s |
|---|---|---|
| always 16 chunks | 42 s | under 5 s |
| sized by the pacer of background traffic | 35 s | not run |
| what a moving average says arrives in a round trip and 100 ms | 21 s | 5.7 s, of which 1.2 s to reach its speed |
| corrected by the time between pulls, with the source changed only between pulls | 21 s | 4.3 s |

## Wrong guesses

- We first kept a replica "recovering" until less than a chunk waited to be applied. With a slow disk that never happens.
- Two replicas that pulled without a leader both chose the same source. The other had been the leader, and its entries that never committed made it look slow.
