# The link between sites

**Chosen:** TCP, one link for each lane. A link adds connections (stripes) only when its windows are full, gives each piece
to the first stripe that can send it at once, and asks for BBR. Nothing is sent twice.
[Later changes](connections.md) replaced the rules for opening, adding and closing connections.

## The problem

A leader sends each follower about 7 MB/s of log at the peak. The starting evidence had one TCP connection collapsing above
2 MB/s at 1% loss. A payment's p99 must stay under 300 ms at 0.1% loss and 1 s at 1%, and a rebuild needs 30 MB/s.

## How it was measured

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

## The log, with packets of 60,000 bytes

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

## The log, with packets of 1,500 bytes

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

## Bulk

MB/s carried over 15 s when 60 were offered; with small packets, over 13 s when 40 were offered.

| design | 0.1% loss | 1% loss | 0.1%, 1,500 bytes |
|---|---|---|---|
| one connection, CUBIC | 22, 36 | 10 | |
| one connection, BBR | 33, 34 | 34 | |
| up to 16 stripes, CUBIC | all, 4 runs | all, 2 runs | 24 |
| up to 16 stripes, BBR, before wrong guess 3 was fixed | 40, 41 | 37 | |
| **up to 16 stripes, BBR** | **all, 2 runs** | **all** | **all** |
| QUIC | 1.5, 2.2 | | |

## Small frames

p99 of each run, with packets of 60,000 bytes and BBR unless it says otherwise.

| traffic | 0.1% loss | 1% loss |
|---|---|---|
| **100 bytes every 10 ms, once** | **51, 71, 168** | **110, 111, 112** |
| the same, on two connections | 32, 115, 183 | 39, 59, 74 |
| **100 bytes every 100 ms, once** | | **191, 225, 294** (slowest frame 730) |
| the same, on two connections | | 61, 225, 245 (slowest 461) |
| **1 to 9 kB at 1 MB/s (the loose lane)** | | **129, 150, 276**; with 1,500-byte packets 141 |
| the same, CUBIC | | 123, 291, 294; with 1,500-byte packets 136 |

## Why this one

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

## Wrong guesses

1. *The stripe with the fewest unacknowledged bytes is the best.* It did no better than taking turns. Our reading is that
   spreading frames thinly leaves a lost packet with nothing behind it to reveal the loss, and that the emptiest stripe is
   often the one whose window has just shrunk. What matters is whether a stripe can send *now*, which only the kernel knows.
2. *Every connection should probe its peer.* The kernel's counters showed connections timing out on a healthy path. At 1%
   loss two probes in a row are lost about once in 40 minutes on each idle connection, and any one stripe breaks its link. Only
   the first stripe probes now.
3. *Room in the windows means that a write will not block.* With BBR the window outgrew the 4 MB send buffer, the write
   blocked, and the link never widened. A stripe now holds at most 1 MiB unacknowledged.

## Silence, and what it all costs

Links carry no pings. The kernel gives up on a peer after 2.5 s of silence, and a dial after 1 s. After real silent partitions of
7 s and 20 s, frames flowed again in all four lanes 0.6 to 1.1 s after the heal; after one of 2 s, within 0.6 s.

On one shared 32-core machine (load average about 100, so these are upper bounds):

| | |
|---|---|
| one frame on its own, both ends on one core (`BenchmarkFrame`) | 11 to 12 µs for 100 bytes, 65 to 83 µs for 50 kB |
| 110 nodes behind the shaper, from nothing to ready | 6.1 s |
| the same, idle, with Raft's heartbeats and the routers' probes | about 5,000 connections; 1.3 cores for all nodes and 0.5 for the shaper |

Receive windows and the wait before a resend were [changed later](failover.md), and the figures above are from before.

## Weak points

- A link that starts cold at full rate is slow while its windows and stripes grow: the worst frame of the first 3 s typically took
  200 to 500 ms, at worst 677 ms for the log on demand and 1.6 s for bulk. A new leader pays this after a failover.
- The earlier runs had stalls of about a second, in several designs, that we did not explain. They did not recur in the longer runs.
- Behind the one-machine shaper every path is short to the kernel, so stripes are never used there. Unit tests force them, and
  only separate machines exercise them under load.
- Stripes and the silence limit need Linux. Other systems get one connection for each lane.
- These are delays of one link. A payment crosses several.
