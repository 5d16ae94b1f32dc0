# A successor that is ready

2027-01-08. Current. It amends [one verdict](one-verdict.md). [After the election](after-the-election.md) has the payments' side.

## The problem

At the peak every fault missed 1.5 s. We traced each frame, each write to a socket, and each follower's view of its leader at every tick.

| step | floor, ms | took | why |
|---|---|---|---|
| notice a silence | 300 | 300 to 330 | |
| evict a thin leader | 450 | 720 to 810 | Its heartbeats stall for 300 to 500 ms, while a trickle of entries passes for life. The last heartbeat still said that the log was on time. |
| pre-vote | 60 | 60 to 310 | One frame in five loses a packet, so the followers' logs were up to a megabyte apart. The candidate had to fetch that first. |
| vote, and commit an entry | 130 | 130 to 330 | It then had to send the same to the others. |
| send it the backlog | 60 | 300 to 600 | No connection had ever been padded ([bug 470](bugs/470-padding-never-ran.md)). |
| work the backlog off | | 2,400 to 4,000 | With four followers, its link has room for only 1.5 times the load, and overflows. Two lost sites leave room for 3. |

## Each change

Runs are `payday` at 170,000 a second with `--site-mbit 1224`. In this table **each figure is one run,** on 18 busy threads with AVX-512 IFMA, in milliseconds from the fault. Other work landed between the rows.

| change | before | after |
|---|---|---|
| All followers draw level while their leader is silent. | `two-sites`: led at 541 to 794 | 488 to 528 |
| Padding works. | `two-sites`: longest wait 1,349; `thin`: 3,297 | 1,211; 1,937 |
| An offer may have four chunks, and refusals of pre-votes are ignored. The library had counted old ones against a new request. | `late`: last candidate at 935 and 779 | 765 and 677 |
| A replica that loses all its peers has the other role's leaders leave its site. | `partial-cut`: led at 1,442, longest 2,213 | 901 and 1,722 |
| If a heartbeat is missing, and so are entries that the last one announced, its age adds to the leader's delay. | `thin`: evicted at 769 to 807 | 550 to 632 |
| A coordinator's leader pads its ways to the shards' followers. | | Not timed by itself. |

Three more runs met a host that took 1.4 to 2.4 cores. `late` took 2.2 s, `thin` 2.0, and `partial-cut` 9.8, having fallen behind before its fault.

**A new leader sends its backlog to two followers, which pass it on.** A follower that is slow to answer it pulls what it has missed, where it was pushed 6 to 9 MB at once.
These runs have the fault's end, on a quiet EPYC of 32 threads without IFMA. The host took at most 0.3 cores on average.

| | before | only pulling | both |
|---|---|---|---|
| `thin`: longest wait | 1,809, 1,631, 1,643, 1,895, 1,749, 1,478 | 1,536, 1,742, 1,803 | 1,472, 1,436, 1,500 |
| `thin`: backlog gone | 4,200 to 5,050 | 4,070 to 4,800 | 2,850 to 2,920 |
| `late`: longest wait | 1,356, 1,288, 1,423 | 1,765, 1,309, 1,494 | |
| `late-machine`: longest wait | 1,387, 1,386, 1,435 | | 1,435, 1,377, 1,377 |

Pulling gained nothing by itself, and passing on was not timed without it.

Our runs at 3da46103 were on such a machine while its host took many cores. **All but one miss their bounds,** and three fell far behind the load. No answer was wrong.

| fault | longest wait, s | cores taken, on average | sound leaders evicted |
|---|---|---|---|
| `thin` | 3.96, 1.66 | 2.6, 5.5 | 1, 0 |
| `thin-machine` | 9.34, 1.68 | 7.3, 2.1 | 0, 0 |
| `stutter` | 2.52, 2.86 | 6.4, 5.1 | 0, 0 |
| `cut-off-machine` | 12.7, 1.52 | 8.5, 3.0 | 2, 0 |
| `black-hole` | 1.17, 1.75 | 1.3, 5.7 | 0, 0 |
| `two-sites`, with spread leaders | 18.1, 2.01 | 7.2, 4.1 | 0, 0 |

On the 18 threads, once each and at earlier commits, `wipe` took 1.16 s, `mute` 1.00, `stutter` 1.66, `thin-machine` 1.68, and spread leaders 1.72. `lossy` took 0.80, with no election in 8 s.

At 61b14ffe the host was quiet again. No answer was wrong, and no sound leader was evicted. **Three rows miss.**

| case | longest wait, ms | bound |
|---|---|---|
| `stutter` | 1,510, 1,356, 1,426 | 1,500 |
| `thin-machine` | 1,516, 1,396, 1,463 | 1,500 |
| `two-sites`, with spread leaders | 1,492, 1,442, 1,665 | 2,000 |
| `--change restart`, with no pause between sites | 2,534, 1,483, 2,194 | 2,000 |

In each of those restarts, and in a traced one that took 1,953 ms, the last site handed its groups to two or three different sites. We suspect that the preferred ones were still catching up.
In the trace, consensus then took 320 ms, and one coordinator started only the offered load for over two seconds, so its backlog stood. An earlier run took 23.5 s, of which the machine stalled for about 3. We could not repeat that.

## What failed, and what we did not try

- **Pushing nothing to the site that failed,** for two seconds (977601c2 to 019b0dbd). One run of `late` took 1,391 ms. But it hid a second full link until the windows had shrunk to fit, and the groups never scattered. With one second, the lump came at its end.
- **Passing on for a fixed three seconds,** which is what the table timed. On simulated links that carry 0.6 of the need, waits held at 1.6 s, and each leader was then evicted too late to scatter. It now goes on while the link has a queue.
- **Levelling the followers of a slow leader too.** We suspected its traffic when a test of full links failed, and narrowed it. That was not the cause, but the traces showed up to three copies of each entry.
- **Always adding a heartbeat's age** evicted `thin` at 583 to 600 ms when replayed on one trace, against 591 to 707 for the rule that we kept. It counts a sound leader's queue twice.
- **Passing entries on at all times** would halve the leader's link and end [bug 93](bugs/93-chain-of-evictions.md). We did not try it. A commit would wait for both of two lossy paths, and not for two of four, and a thin leader would be found later.
- **`late` and `thin` never had eight elections.** The benchmark counts terms, and an eviction uses one up.

## What is left

- Evicting a slow leader takes 550 to 700 ms, so `thin` has no margin. A stall of 250 ms must not evict, and looks the same for 450.
- On separate machines, `starved` took 1.9 s and `leaky` 3.9 s, once each. Their logs were nearly on time, so no follower complained. A leader could read its losses from its own kernel.
- The rules grew, and the heartbeat still has 70 fields.
