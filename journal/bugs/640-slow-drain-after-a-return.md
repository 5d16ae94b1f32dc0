# 640. With busy cores, the leaders' return leaves a backlog for over two seconds

Mended. 2027-01-09. K96. No answer was wrong.

## How it showed

`TestTheClusterRecoversFromEachNamedFault/one-port` failed in CI. Two seconds after the leaders had returned to the preferred site, the p99 was still 906 ms, where 500 is allowed.

## Cause

All groups now return [in one turn](../one-pause.md). In that seed no payment started for 500 ms: the new coordinator led after 180 ms, and the shards' new leaders answered its inquiries 150 to 300 ms later.
The backlog may leave at 1.25 times the usual load, but the windows had room only for the usual load. A wait for a core passes for a queue, so they grew little, and the busiest processor stayed at 86%.

## Fix

For those three seconds a window has room for 1.25 times the usual load, unless the leader's link is full. The processor then reached 96%.

| p99 in the three seconds from the return, ms | |
|---|---|
| with the last fixes for bug 335 | 717, 632, 515 |
| **room for 1.25 times the usual load** | 679, 591, 400 |
| 1.5 times | 778, 709, 595 |
| twice | 756, 792, 747 |
| the usual load is not forgotten meanwhile | 811, 737, 641 |
| inquiries take half the room | 865, 827, 501 |
| coordinators take their turn a second after the shards | They returned eleven seconds later, and then had 728, 638, 584. |

**That is one seed, on which we tried about fifteen forms, and unrelated changes move its last figure by 200 ms or more.** So part of the gain may be chance.

## What that left

At 0.8 of the processors the backlog still outlasts the bound: `kestrel-lab sim --fault recovery --seed 129308303053132` has a p99 of 1.0 s two seconds after the return, and had 0.8 s before this fix. The pause itself must become shorter.
At fce72bde, seeds 6 and 41 of the first 45 of `sim --fault one-port` also had a relapse, with a p99 of 798 and 901 ms. Neither is traced.

## The main cause

We staged the return alone, at 0.8 of the processors, and counted each node's bytes and time. The backlog did not drain slowly: it often grew, while the leaders were a third idle.
For three seconds a new leader [has its two nearest followers pass its entries on](../ready-successor.md). That adds a quarter to the work of the very two on which commits wait, so the group carried less than its usual load.

Nothing is now passed on in a term that a leader with no fault has handed over. Failovers, evictions and stops are as they were.
These are the longest waits in the half second that ends 2.5 s after the return, in ms, as the least and the most of six or seven seeds.

| | scarce processors | scarce links |
|---|---|---|
| before | 402 to 1,043 | 227 to 293 |
| **nothing is passed on** | 331 to 510 | 250 to 360 |
| only the third follower passes on, to the fourth | 304 to 463 | 246 to 323 |
| only once every follower's round trip has grown | 345 to 1,011 | |
| not by way of a follower whose round trip has grown | 697 to 897 | |
| no more once two followers' timers are 5 ms late | 592 to 867 | |

Keeping the usual load from fading, and batches twice as large, each gained nothing that six seeds could show.

`TestTheBacklogOfAReturnGoesThoughProcessorsAreBusy` fails without the fix. Of the first 45 seeds of `sim --fault one-port --watch 25s`, one failed before it, and none does.

## Cost

On links that are four fifths full, the backlog of a return lasts about half a second longer. After a real failover on busy processors, entries are still passed on, and that backlog still goes slowly.
None of this has run on real processes, where passing an entry on may cost a follower less.

## Attack

In the simulator, all of eight seeds of `one-port` passed with the change, and five without it.
