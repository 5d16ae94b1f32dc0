# 640. With busy cores, the leaders' return leaves a backlog for over two seconds

Partly mended. 2027-01-08. No answer was wrong.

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

## What is left

At 0.8 of the processors the backlog still outlasts the bound: `kestrel-lab sim --fault recovery --seed 129308303053132` has a p99 of 1.0 s two seconds after the return, and had 0.8 s before this fix. The pause itself must become shorter.
At fce72bde, seeds 6 and 41 of the first 45 of `sim --fault one-port` also had a relapse, with a p99 of 798 and 901 ms. Neither is traced.
