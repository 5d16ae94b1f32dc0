# The connections between sites

2027-01-04, from 82942de to c20280d. Current, but [payments and the log now prefer datagrams](lost-packets.md).

The first part chose TCP with several connections for each lane. The second replaced its rules for opening, adding and closing them.

## The link between sites

2027-01-04, from 82942de to 9ffb416.

**Chosen:** TCP, one link for each lane. A link adds connections (stripes) only when its windows are full, gives each piece
to the first stripe that can send it at once, and asks for BBR. Nothing is sent twice.
[Later changes](#connections-that-follow-the-traffic-and-the-path) replaced the rules for opening, adding and closing connections.

### The problem

A leader sends each follower about 7 MB/s of log at the peak. The starting evidence had one TCP connection collapsing above
2 MB/s at 1% loss. A payment's p99 must stay under 300 ms at 0.1% loss and 1 s at 1%, and a rebuild needs 30 MB/s.

### How it was measured

Two virtual machines of 4 cores, 60 ms round trip, real packet loss each way, TLS on. `cmd/link-trial` sent frames of 10 to
100 kB at 7 MB/s, open loop, through the real transport. A figure is the **one-way delay in ms** from when a frame was due to
its delivery, so the floor is 30. The clocks differ, so the quickest frame is taken to have needed exactly 30 ms. The first
3 s are left out; see "Weak points". Every run is listed, sorted.

The rivals ran side by side, up to 16 at once, and their packets crossed a tunnel that uses the machines' own cores. It
stalled at times: in some rounds even small frames sent twice had a p99 near 200 ms. **A difference under a factor of two
means little.**

The rivals and the trial program are in `9ce04bf` and `fd2f561`, and were removed in `6a16b46`. To repeat a run, check out
`fd2f561`, make a cluster file, and run `go run ./cmd/link-trial --cluster FILE --name shard-0-a` (and `shard-0-b` on the other
machine) with flags such as `--stripes 1 --congestion cubic`.

### The log, with packets of 60,000 bytes

p99 of each run. The last column is from two earlier runs of 30 s, before wrong guess 2 below was fixed.

| design | 0.1% loss, 40 s | 1% loss, 60 s | 1% loss, earlier |
|---|---|---|---|
| one connection, CUBIC | 142, 228, 319 | 682, 1,421, 2,456 | over 1% never came |
| one connection, BBR | 159, 164, 238 | 142, 169, 488 | 1,062 |
| 8 stripes in turn, CUBIC | 156, 157, 503 | 220, 381, 474 | 2,053 |
| 8 stripes, least unacknowledged bytes, CUBIC | 198, 207, 273 | 312, 411, 470 | 1,133 |
| on demand, first with room, CUBIC | 85, 91, 302 | 145, 326, 327 | 116, 241, 979 |
| on demand, first with room, Reno | | 180, 277, 323 | 108, 212, 214 |
| **on demand, first with room, BBR** | **55, 122, 246** | **134, 263, 314** | 266, 719 |
| the same, late bytes resent on another stripe, CUBIC | 60, 72, 118 | 134, 174, 214 | 168, 268 |
| the same, Reno | | 150, 167, 180 | 196 |
| the same, BBR | 92, 138, 229 | 111, 191, 285 | 172 |
| QUIC (quic-go 0.66, one stream, 32 MB windows) | | | carried 0.4 MB/s |

Medians were 31 to 54 ms, except for one CUBIC connection at 1%, which once fell 751 ms behind.

### The log, with packets of 1,500 bytes

p99 of each run of 20 s.

| design | 0.1% loss | 1% loss |
|---|---|---|
| one connection, CUBIC | carried 1.1 MB/s | carried 0.3 MB/s |
| one connection, BBR | 189 | 196, 294, 340 |
| up to 16 stripes, CUBIC | | carried 4.2 MB/s |
| up to 48 stripes, CUBIC | 118 | 305, 308, 338 |
| up to 16 stripes, BBR | | 137, 168 |
| **up to 48 stripes, BBR** | **92** | **192, 276** |
| up to 16 stripes, BBR, late bytes resent | | 189 |
| QUIC | | carried 0.4 MB/s |

At 1% nearly every frame waits for some packet to be sent again, so the median is 83 to 96 ms for all that kept up.

### Bulk

MB/s carried over 15 s when 60 were offered; with small packets, over 13 s when 40 were offered.

| design | 0.1% loss | 1% loss | 0.1%, 1,500 bytes |
|---|---|---|---|
| one connection, CUBIC | 22, 36 | 10 | |
| one connection, BBR | 33, 34 | 34 | |
| up to 16 stripes, CUBIC | all, 4 runs | all, 2 runs | 24 |
| up to 16 stripes, BBR, before wrong guess 3 was fixed | 40, 41 | 37 | |
| **up to 16 stripes, BBR** | **all, 2 runs** | **all** | **all** |
| QUIC | 1.5, 2.2 | | |

### Small frames

p99 of each run, with packets of 60,000 bytes and BBR unless it says otherwise.

| traffic | 0.1% loss | 1% loss |
|---|---|---|
| **100 bytes every 10 ms, once** | **51, 71, 168** | **110, 111, 112** |
| the same, on two connections | 32, 115, 183 | 39, 59, 74 |
| **100 bytes every 100 ms, once** | | **191, 225, 294** (slowest frame 730) |
| the same, on two connections | | 61, 225, 245 (slowest 461) |
| **1 to 9 kB at 1 MB/s (the loose lane)** | | **129, 150, 276**; with 1,500-byte packets 141 |
| the same, CUBIC | | 123, 291, 294; with 1,500-byte packets 136 |

### Why this one

- It is the only design that kept up in every setting. One BBR connection comes close for the log, but many systems
  do not let an ordinary user choose BBR, and it carries only 34 MB/s of bulk.
- It costs nothing where it is not needed. A short path gets one connection and no extra system call, and a long one that
  is not full gets one connection and one `getsockopt` a write.
- **Resending late bytes** does help at 1% loss: the median p99 of nine runs fell from 277 to 174 ms. It also copies every
  write and tracks it until it is acknowledged. The target there is 1 s, Raft needs only the quickest two of four followers,
  and at 0.1% the gain was within the noise. It is the first thing to bring back if the lossy figure is missed.
- **Sending urgent frames twice** halves their p99 at 1% loss and showed no gain at 0.1%. It would double the system calls of
  the commonest frame, and CPU for each payment is the tighter target.
- **QUIC** in this library sends packets of ordinary size and takes loss for congestion, so it did as badly as one CUBIC
  connection with small packets. Several QUIC connections were not tried.

### Wrong guesses

1. *The stripe with the fewest unacknowledged bytes is the best.* It did no better than taking turns. Our reading is that
   spreading frames thinly leaves a lost packet with nothing behind it to reveal the loss, and that the emptiest stripe is
   often the one whose window has just shrunk. What matters is whether a stripe can send *now*, which only the kernel knows.
2. *Every connection should probe its peer.* The kernel's counters showed connections timing out on a healthy path. At 1%
   loss two probes in a row are lost about once in 40 minutes on each idle connection, and any one stripe breaks its link. Only
   the first stripe probes now.
3. *Room in the windows means that a write will not block.* With BBR the window outgrew the 4 MB send buffer, the write
   blocked, and the link never widened. A stripe now holds at most 1 MiB unacknowledged.

### Silence, and what it all costs

Links carry no pings. The kernel gives up on a peer after 2.5 s of silence, and a dial after 1 s. After real silent partitions of
7 s and 20 s, frames flowed again in all four lanes 0.6 to 1.1 s after the heal; after one of 2 s, within 0.6 s.

On one shared 32-core machine (load average about 100, so these are upper bounds):

| | |
|---|---|
| one frame on its own, both ends on one core (`BenchmarkFrame`) | 11 to 12 µs for 100 bytes, 65 to 83 µs for 50 kB |
| 110 nodes behind the shaper, from nothing to ready | 6.1 s |
| the same, idle, with Raft's heartbeats and the routers' probes | about 5,000 connections; 1.3 cores for all nodes and 0.5 for the shaper |

Receive windows and the wait before a resend were [changed later](earlier-leader-rules.md#fitting-the-loss-of-two-sites-into-two-seconds), and the figures above are from before.

### Weak points

- A link that starts cold at full rate is slow while its windows and stripes grow: the worst frame of the first 3 s typically took
  200 to 500 ms, at worst 677 ms for the log on demand and 1.6 s for bulk. A new leader pays this after a failover.
- The earlier runs had stalls of about a second, in several designs, that we did not explain. They did not recur in the longer runs.
- Behind the one-machine shaper every path is short to the kernel, so stripes are never used there. Unit tests force them, and
  only separate machines exercise them under load.
- Stripes and the silence limit need Linux. Other systems get one connection for each lane.
- These are delays of one link. A payment crosses several.

## Connections that follow the traffic and the path

2027-01-04, from 9ffb416 to c20280d.

[The first transport](#the-link-between-sites) carried the peak in calm. Trials with ordinary packets showed five faults in it. A path
that became long carried almost nothing. A healed path stayed silent for a second and then delivered stale frames. Bulk
transfers drowned live traffic. A lost packet held heartbeats up. And 290 idle machines held 140,000 connections.

### How it was measured

Pairs of 4-core virtual machines, 1,500-byte packets, a round trip of 60 ms and 0.1% loss each way unless said, Linux 7.3
with BBR allowed. The old and the new ran at the same time, each on its own pair. Their packets cross a tunnel that uses the
machines' own cores, and the pairs differ in speed. A figure is a one-way delay in ms, from one run unless several are listed.
The program is `cmd/link-trial` in `73d8406`. It sends 40 small urgent frames a second, 7 MB/s of log, and datagrams that show
when the path itself works.

### A path that becomes long

The guess was right: a link asked once whether its path was short, and then never added a connection. Now no link asks that.
It writes to a connection what that can send within 4 ms, and dials one more for each 32 KiB that waits.

| 300 ms is added to a path of 1 ms | log carried | longest delay | after 3 s |
|---|---|---|---|
| old | 3.7 MB/s over the whole run | 19,139, and growing | |
| one more for each 64 KiB, and none while a connection is timing out | all | 1,750; 1,707; 1,843 | about 600 |
| one more for each 32 KiB | all | 1,595; **3,043**; 1,516; 1,727; 1,555; 1,493 | about 600 |
| **and at most one for each ms of the round trip** | all | 1,467; 1,695; 1,539; 1,458 | about 600 |

The run of 3,043 had a pause of 73 ms just before the fault. We think that it filled the link with connections made for the short
path, which have no BBR. We did not see that happen again, so the last rule rests on a guess. The first second and a half
is two round trips of handshake and then TCP's slow start. A path of 60 ms that became 360 was no trouble to either (about 1,060).

### A path that heals

TCP doubles its wait after each timeout, and Linux allows no limit under a second. So after two timeouts in a row a link
dials a replacement every 50 ms, and keeps whichever works first. Ending the link at once would be simpler, but a path that
has only become slower also times out twice. The dialler no longer waits for the answer to its hello, which saves a round trip.

The time in ms from the heal, after silences of 1.3, 1.4, 2 and 7 s:

| | old | new |
|---|---|---|
| first urgent frame | 95, 80, 76, 1,149 | 162, 150, 214, 165 |
| first loose frame | 881, 802, 246, 792 | 176, 155, 158, 152 |
| first whole frame of log (70 kB) | 1,093, 601, 1,244, 505 | 255, 293, 282, 289 |
| log prompt again | 1,721, 1,455, 1,621, 923 | 461, 509, 516, 719 |
| late urgent frames delivered | 57, 61, 85, 5 | 12, 0, 0, 12 |

A frame now waits in a queue for a bounded time whether or not a link is open, and a link that opens drops what came more than
250 ms before its dial. The figures for the log are from before a new link yielded (see below), which slows its start.

### Bulk beside live traffic

The sender is capped at 150 Mbit/s, and bulk is offered at twice that. Connections that fight for a full path gain
nothing, so the bulk lane now bounds its bytes in flight by the queue that it sees in its round trip.

| | urgent p99 | log p50, p99 | log carried | bulk carried |
|---|---|---|---|---|
| old | 617 | 1,864, 4,226 | 4.8 MB/s | 8.2 MB/s |
| new | 62 | 49, 137 | all 7.0 | 8.6 |

With no cap both carried all of 60 MB/s, at 0.1% and at 1% loss. The first version took its own queue for part of the path, a little
more every 15 s, which a test on a model path caught. It now empties the queue as each period begins. A path that becomes
longer looks like a queue for up to 30 s, and meanwhile a link that yields sends only 128 KiB a round trip.

### Sites that return

The trials of one link missed something. A whole cluster ran on five 4-core machines, with the reference round trips, at 20,000
payments a second, and two sites were cut off for 6 s. These are the longest waits in ms.

| | as they vanish | as they return | packets that a leading machine resent in its worst second |
|---|---|---|---|
| old transport | 1,770; 1,453; 1,486; 1,235 | 2,622; 1,182; 790; 1,470 | 17,101 (counted in the last run) |
| new transport, as at `73d8406` | 1,316; 1,167; 1,290; 1,208 | **7,551; 8,703; 3,078; 2,095** | 11,344 (the same) |

A run of each with a cut of 10 s gave 1,174 and 1,604 (old), and 1,395 and 2,223 (new). So the return had become worse. Links that
reopen and widen at once let the missed log flood the leader's machine. In the two worst runs the leaders were
also on the machine that verified every payment, which was nearly full before.

Meanwhile catching up was rewritten in the replica. With that, and with the payments verified at a site that did not lead, we
tried letting a new link for the log yield as bulk does, until 3 s pass in which that holds nothing back.

| | as they vanish | as they return | packets resent, as above | the same at 40,000 a second |
|---|---|---|---|---|
| never yields | 1,462; 1,765; 1,195 | 622; 712; 706 | 1,060; 386; 3,937 | 49; 1,163 |
| **a new link yields** | 1,714; 1,296; 1,266 | 790; 636; 703 | 26; 38; 48 | 41; 42 |

The waits do not differ, so the cure lay in the replica or in the lighter load: the old transport gave 697 once with that load. We kept the rule
because it ends the bursts of loss. The waits at 40,000 a second were lost when the load generator's run timed out, and the case of the
nearly full machine was not run again.

We removed that rule after the first run at the peak. On machines whose hosts took their processors away, noise looked like a queue,
and a link that yields would then hold back a live log. Catching up is paced once, in the replica.

### Lost packets and small frames

Sending every urgent frame twice would double the system calls of the commonest frame. Instead two connections take turns,
and each write repeats the one before. That adds no packet, and a loss costs only the wait for the next frame.

| urgent p99 | old | new |
|---|---|---|
| 0.1% loss | 66 | 31 |
| 1% loss, beside the log; beside bulk | 115; 116 | 90; 55 |

The log's own tail is unchanged: at 0.1% loss a tenth of its frames wait a further round trip. The wait before a resend was already
40 ms over the round trip, and was left there. Asking the kernel for the window before every write took a small frame from
5.5 to 6.8 µs, so small writes now use the room that was last seen. Runs on a busy machine then gave 5.9 to 9.2 µs, against 5.5 to 7.4 before.

### The mesh

Every coordinator replica kept links to every shard replica and validator, each probed once a second, so that a failover would wait
for no handshake.

| design | |
|---|---|
| On demand only | It adds two round trips each way to a failover. |
| Go through the follower at one's own site until the direct link opens | In the commonest failover that follower is the leader that has just died. |
| Dial when an election begins | Every candidate dials everyone, at the worst moment. |
| **Whoever sends payments to a leader keeps links to and from its four followers** | Chosen; the others were not built. |

Of the 25 pairs of replicas between a coordinator and a shard, 9 are now connected under load, with one connection each way where distant pairs had
two, and none is probed. An idle cluster keeps only the links within each group. With 3 coordinators and 7 shards on one machine
under load, the 55 processes held 2,382 sockets where they had held 3,848. No large cluster has been tried.

What is left: leaders still each talk to every other, so those frames grow with coordinators times shards. If a coordinator's
leader and a shard's both move, to two different sites, their first frames wait for a handshake. So do the first payments
after two idle minutes, and look-ups and audits that are rarer than that.

## One pacer

2027-01-05. The bulk lane no longer yields. It carries files, which the replica that fetches them already paces by the same sign, and an audit's views, which
a validator reads from its own site. Two controllers on one flow hid each other's faults, and the lane's ignored that a majority may be waiting for the files.
On the lane's model path the replica's pacer takes 85% of what is spare and lengthens a round trip of 60 ms to at most 102, where the lane's took 90% and kept to 75.

## Connections that stand by follow the traffic

2027-01-05. A link for payments kept four connections on any long path, even if it had carried only a new leader's announcement. It now keeps one, and one more
for each 32 KiB in half a second of the traffic with the present leader, up to four. From about 200 kB a second between two nodes nothing has changed.
With two validators a site and five groups of each kind, at 2,000 payments a second, the processes held 13,239 sockets where they had held 19,298 (one run each).

By arithmetic, 9,680 of those belong to the standing links within each group. They grow with the number of groups, and not with its square. We left them,
since a step from idle to the peak would otherwise wait for their handshakes.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

Nodes send each other messages, called *frames*, over TCP. Heartbeats, the log, requests and bulk transfers each have their own connections, called *lanes*, so that
none waits behind another. A node also stays connected to a leader's followers, so that a failover waits for no TLS handshake.
The connections that the cluster's rated load needs stay open while it is idle, and carry padding once, so that a sudden load finds TCP's windows open. A busy node sends none while its link is full.
Between sites, the log and requests go as UDP datagrams with parity, so that a lost packet seldom costs a round trip. They are sealed with keys from the lane's TLS session.
A lane goes back to TCP while its path has a lasting queue, loses over 2.5% of packets, or blocks UDP, and keeps to it where packets are jumbo. If it overflows that queue, it cuts its bytes in flight.
A frame may be lost, but is never changed, and its sender repeats it if it still matters ([`transport`](../internal/transport)).
