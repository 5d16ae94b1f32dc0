# Making faults on one machine

2027-01-04 and 05, from de22eb5 on. Current, as its later parts amend the earlier ones. Each part's heading says what it replaces.

## Faults on one machine

2027-01-04, at de22eb5. Partly replaced by [real packets on one machine](#real-packets-on-one-machine-and-faults-that-test-recovery), which the benchmark now uses where it can.

The two seconds were missed on separate machines under faults that no local run could make: sites that return over full
links, a leader that is late, a path that loses large packets. Each trial needed fifteen machines. `kestrel-lab bench
--local --fault NAME --site-mbit N` now makes nine such faults on one machine, and `kestrel-lab faults` judges all nine.

### How the shaper models them

The shaper is the program that relays every connection between the local sites.

- **A capped link is one first-in, first-out queue of 50 ms**, shared by all its connections. A connection whose bytes do
  not fit is not read, so its sender blocks, and busy connections take equal turns. A token bucket for each connection
  would be simpler, but a catch-up would then delay nobody else, and that delay is the effect under study.
- **The kernel's buffers are cut to 128 KiB** on both ends of the hop to the shaper. Loopback would otherwise hold
  megabytes, which is many seconds of a scaled-down link.
- **A cut stops reading at the sender's end.** Lost bytes then use none of the cap, and bytes that are sent again do.
  Nobody sees a reset while the cut lasts, unless it has held a connection's bytes for a minute.
- **A black hole** holds a connection from its first write of over 1,400 bytes, which includes every TLS handshake.
- It cost 1.2 seconds of CPU for a gigabyte (`BenchmarkRelay`, both ends included). At 170,000 payments a second, 230 MB
  cross between sites each second. A whole run at that rate with a cap was not made here.

It is not faithful in three ways. It never drops a packet when its queue is full, so no window shrinks. Nodes see a
loopback round trip, so each link keeps one connection where a real one opens up to 48, and a catch-up gets a smaller
share than it would. Random loss is still drawn as if packets had 60,000 bytes.

### Before the changes to leadership and catching up

These are single runs of `payday` at 0a0734d, on a machine that others were using. Each site was capped at 1.5 times what
the busiest sent in calm. The first table is `kestrel-lab faults --rate 10000 --duration 45s`, with a cap of 148 Mbit/s.

| fault | longest wait (ms) | over 2 s | terms begun | whole after (s) |
|---|---|---|---|---|
| none | 271 | 0 | 0 | |
| `two-sites` | 1,163 | 0 | 6 | **not in 120** |
| `wipe` | 1,080 | 0 | 3 | **not in 120** |
| `cut-off` | 1,261 | 0 | 5 | 13.4 |
| `late` | 854 | 0 | 0 | 0.3 |
| `thin` | **25,963** | **183,618** | 0 | 0.3 |
| `mute` | 1,126 | 0 | 3 | **not in 120** |
| `black-hole` | **30,740** | **233,601** | 2 | 0.3 |
| `stutter` | 765 | 0 | 0 | 0.3 |
| `slow-validator` | 663 | 0 | 0 | 0.3 |

| fault | rate, length, cap | longest wait (ms) | over 2 s | whole after (s) | load average |
|---|---|---|---|---|---|
| `late` | 60,000, 36 s, 850 | **16,829** | **701,199** | at once | 40 to 110 |
| `cut-off` | 60,000, 36 s, 850 | 1,448 | 0 | 15.4 | about 100 |
| `two-sites` | 40,000, 90 s, 590 | **4,641** | **29,882** | **not in 120** | 90 to 150 |

Compared with the separate machines:

- **The black hole, the thin link and the late leader collapse here too.** Nobody hands over. `late` needs a high rate:
  at 60,000 the cluster fell to about 35,000 a second, answering "overloaded", and on separate machines to 37,000.
- **Returning sites fill the leader's link for good**, and double the median. The waits are far milder than the 36 s on
  separate machines, probably for want of those further connections. The waits over 2 s at 40,000 came on a starved
  machine, and may be its doing.
- **A follower that was behind for one second may never catch up.** This was not known. Under `mute` the new leader logged
  "dropped a frame because its lane is full" for that one follower every five seconds, and `status` said that all was
  well. Our guess is that Raft sends a whole batch again for each answer to a heartbeat while it probes.
- **Losing two sites and `cut-off` stay under 2 s here**, at 1.2 to 1.4 s, where separate machines at 170,000 a second
  gave 2.2 and 2.7 s. Under `cut-off` the worst p99 of a second was 1.2 s. A pass at a low rate therefore does not show
  that those two are mended: compare the longest waits.

### Judging on a busy machine

All five sites share one machine, so its own stall looks like the cluster's. A probe sleeps for 20 ms again and again,
and syncs a byte to the same disk every fifth time. Whatever a round takes beyond 70 ms is counted as a stall, and
`faults` takes the stalls that overlap a wait off that wait. The benchmark's own figures are never adjusted. This excuses
a machine that stops, but not one that is too slow for the rate all along, so CI asks for only 250 payments a second a core.

### A wrong first version

`whole_at_end` was at first one look at the cluster as the load ended. It failed a `cut-off` that had healed, because the
look fell within a hand-over. It now allows three seconds for that, but still demands that every faulty site became whole
while the load lasted. The load also goes on for five more seconds, so that leaders move back under it.

## Real packets on one machine, and faults that test recovery

2027-01-05, at 44dfb66. Current. It adds to [faults on one machine](#faults-on-one-machine), whose relay is now used only by the demo,
the chaos test, Go tests, and benchmarks that lack root or ask for it.

**Problem.** Failovers took 0.9 s on one machine and 1.4 to 2.3 s on fifteen. The relay delays bytes above TCP, so a connection's
window is never cold, and most of a real failover is spent waiting for windows to open. Nor could any run show the storm of evictions
that follows a burst or an outage, because the load was even, and no payment waited for another.

### The delay line

| option | for | against |
|---|---|---|
| netem | It is the usual tool. | Our kernels lack it. |
| A TUN device for each pair of sites, in front of the relay, as in the outside trials | It changes little. | The relay still makes the faults, so a cut path goes on acknowledging, and a full link loses nothing. Every byte is copied twice. |
| One TUN device, with every fault made on packets (chosen) | TCP runs from end to end, with the nodes' own socket options. | It cannot reset a connection, which the chaos test needs. |

A dialler connects to an address that names itself, and the port names the listener. So each packet says whose it is, and the
relay's rules apply to it unchanged. A full link queues for 80 ms, the longest round trip, and then loses packets.

These are single runs of `payday` at 20,000 a second on eight cores, with the product as at b6a3db1. Waits are in ms.

| | relay | delay line | fifteen machines at 170,000 a second, [earlier](runs/faults-at-the-peak.md) |
|---|---|---|---|
| calm: p50, p99 | 107, 150 | 129, 213 | 130, 221 |
| `two-sites`: longest | 934 | 1,389 | 1,671 to 2,256 |
| `thin`: longest | 1,446 | 1,693 | 1,620 to 2,228 |
| calm: server CPU for each payment, µs | 133 | 143 | |
| calm: cores for the generator and the network | 1.3 | 1.7 | |

Small packets cost the servers more, so figures for CPU from the two kinds of run should not be compared.
With 3,000 payments a second, sites capped at 36 Mbit/s and one second of 20,000, the delay line gave 16 evictions and a longest
wait of 31 s. The outside trials had 6 to 15 evictions and 12 to 19 s on the relay.

### Recovery

- **A dependent payment** takes the place of an ordinary one, so the rate stays the same. It spends its parent's change, and is due
  when the parent is confirmed. After an outage, a tenth of all that was missed therefore comes due at once.
- **One calm second does not end a backlog.** A client may send its newest payments first, and leaders may fall again after a lull.
  So we ask for five calm seconds in a row, and for every earlier payment to have its answer.
- **Evictions are counted from the logs,** since a counter in a node's report is lost when the node is killed.
- **The chaos test shortens the long absences** to its admission window of 8 s. Its small log has moved on by then.
  With `one-port` it found 644 payments in doubt for over 30 s in its first run, at b6a3db1. That is finding 39 of the outside trials.

## A timeline, and faults of one machine

2027-01-08. Runs from here on are rated for their rate. Earlier local runs had no rating, so compare them with `--rating none`.

A longest wait did not say where the time had gone. And on fifteen machines the worst waits came when one machine failed and left leaders
at two sites, which no local fault did.

### The timeline

It comes from the nodes' ordinary logs and the generator's answers in tenths of a second. So it needs no special build, and `merge --logs --trouble` makes it for separate machines too.
Three lines were added to the logs: the first request for pre-votes, the candidacy, and a new coordinator's first confirmation.

- A draft had counters inside the coordinator, behind an environment variable. We left them out, since they would change with every design of flow control.
- The first confirmation cannot be read off the clients' answers, because a late leader goes on confirming while it is replaced.
- At first a wait belonged to the timeline in which it ended. A fault that stopped all payments until its end then showed no wait at all. It now belongs where it reached 500 ms.

### The faults

Each site is taken for two machines, with the even and the odd groups. These are the first figures, with the leaders' rules and flow control of 4625184b.
The real runs are single ones of 4 to 6 s, on three cores of a busy machine with AVX-512 IFMA, so they show that the faults work and little more.

| fault | simulator with `--whole`, worst wait | real packets, longest wait |
|---|---|---|
| `late-machine` | 1.14 s in 2 seeds | 1.30 s at 3,000 a second |
| `thin-machine` | **3.25 s** in 2 seeds (seed 7) | 1.99 s at 10,000 a second |
| `cut-off-machine` | 1.25 s in 2 seeds | 0.99 s at 3,000 a second |
| `partial-cut` | **2.29 s** in 3 seeds, two of them over 2 s | **4.15 s** at 3,000 a second, with the fault only 2 s long |
| `busy-host` | | 0.38 s at 3,000 a second |
| `--change restart` with `two-sites` | | 1.82 s at 3,000 a second, as the leading site restarted |

No sound leader was evicted in any of them. Four clusters that we ran at once on those three cores overloaded them, and gave no usable figure.

A rolling restart waits while a site is lost, as an operator must. Two sites that vanish while a third is restarting would leave no majority, so that case begins the fault between two restarts.

`kestrel-lab faults` now holds the table of bounds. It cannot judge how quickly an overload is refused, because the generator does not time refusals.
That case gives each payment up after two seconds, and counts only those that settled by then. In its one run, 9,000 a second met links that carry 4,500. Only 2,412 settled, and a leader was evicted.
