# Connections that follow the traffic and the path

[The first transport](links.md) carried the peak in calm. Trials with ordinary packets showed five faults in it. A path
that became long carried almost nothing. A healed path stayed silent for a second and then delivered stale frames. Bulk
transfers drowned live traffic. A lost packet held heartbeats up. And 290 idle machines held 140,000 connections.

## How it was measured

Pairs of 4-core virtual machines, 1,500-byte packets, a round trip of 60 ms and 0.1% loss each way unless said, Linux 7.3
with BBR allowed. The old and the new ran at the same time, each on its own pair. Their packets cross a tunnel that uses the
machines' own cores, and the pairs differ in speed. A figure is a one-way delay in ms, from one run unless several are listed.
The program is `cmd/link-trial` in `73d8406`. It sends 40 small urgent frames a second, 7 MB/s of log, and datagrams that show
when the path itself works.

## A path that becomes long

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

## A path that heals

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

## Bulk beside live traffic

The sender is capped at 150 Mbit/s, and bulk is offered at twice that. Connections that fight for a full path gain
nothing, so the bulk lane now bounds its bytes in flight by the queue that it sees in its round trip.

| | urgent p99 | log p50, p99 | log carried | bulk carried |
|---|---|---|---|---|
| old | 617 | 1,864, 4,226 | 4.8 MB/s | 8.2 MB/s |
| new | 62 | 49, 137 | all 7.0 | 8.6 |

With no cap both carried all of 60 MB/s, at 0.1% and at 1% loss. The first version took its own queue for part of the path, a little
more every 15 s, which a test on a model path caught. It now empties the queue as each period begins. A path that becomes
longer looks like a queue for up to 30 s, and meanwhile a link that yields sends only 128 KiB a round trip.

## Sites that return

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

## Lost packets and small frames

Sending every urgent frame twice would double the system calls of the commonest frame. Instead two connections take turns,
and each write repeats the one before. That adds no packet, and a loss costs only the wait for the next frame.

| urgent p99 | old | new |
|---|---|---|
| 0.1% loss | 66 | 31 |
| 1% loss, beside the log; beside bulk | 115; 116 | 90; 55 |

The log's own tail is unchanged: at 0.1% loss a tenth of its frames wait a further round trip. The wait before a resend was already
40 ms over the round trip, and was left there. Asking the kernel for the window before every write took a small frame from
5.5 to 6.8 µs, so small writes now use the room that was last seen. Runs on a busy machine then gave 5.9 to 9.2 µs, against 5.5 to 7.4 before.

## The mesh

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
