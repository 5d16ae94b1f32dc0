# Lost packets

2027-01-10. Current. It amends [connections](connections.md), and changes no stored format.

## The problem

A trace showed that nine in ten of the slowest payments had waited for a lost packet. TCP mends one a round trip late, and holds up the frames behind it meanwhile.
At 170,000 a second the p99 was 340 to 490 ms with 0.1% loss, where the aim is 220. With 1% it was 0.7 to 1.0 s, where the aim is 400.

## The rivals

| | design | commit |
|---|---|---|
| lanes | TCP alone, as in 1952eb96 | |
| copies | Each frame goes on two of eight TCP connections, in turn. | 0169a4ea |
| stripes | Each frame is cut into four parts and their XOR, which go on five of twenty TCP connections, in turn. | 0169a4ea |
| QUIC | quic-go 0.67, with a stream for each frame | 0169a4ea |
| XOR | Datagrams with one parity packet in twenty, and no window. Four repeats in a second send a link back to TCP. | 4cba19bf |
| **chosen** | Datagrams with Reed-Solomon parity that follows the losses, a window, and TCP behind them | 55dbc760 |

`internal/lab/frames` sends frames over the delay line's real packets of 1,500 bytes, on a path of 30 ms each way. It has 16 links with 2 kB every 40 ms, 8 with 20 kB every 20 ms, or 4 with 200 kB every 20 ms.
The new network `bursty` loses 1% in runs of eight packets on average, and ends a run after 5 ms. That model is a guess, since we have measured no real link.

Cells are the **p50, p99 and p99.9 of delivery in ms**, from one run of 12 s each. Six designs shared four cores of a busy machine, which added up to 30 ms to some p99s. XOR ran later, with less beside it, and the chosen design yielded at a queue of 40 ms.
A percentage is the share carried by a design that fell behind.

| | lanes | copies | stripes | QUIC | XOR | chosen |
|---|---|---|---|---|---|---|
| 0.1%, 2 kB | 32, 37, 157 | 32, 36, 37 | 33, 36, 41 | 33, 39, 137 | 32, 35, 36 | 32, 36, 40 |
| 20 kB | 33, 98, 119 | 37, 48, 81 | 34, 41, 53 | 94, 1655, 1699 | 32, 35, 90 | 33, 40, 47 |
| 200 kB | 43, 128, 147 | 45% | 43, 109, 131 | 11% | 33, 37, 158 | 35, 63, 99 |
| 1%, 2 kB | 33, 155, 170 | 33, 42, 137 | 33, 42, 143 | 33, 136, 147 | 32, 34, 35 | 32, 39, 48 |
| 20 kB | 38, 123, 191 | 38, 111, 138 | 35, 127, 178 | 35% | 32, 129, 330 | 33, 50, 82 |
| 200 kB | 108, 195, 238 | 50% | 116, 199, 277 | 3% | 98, 202, 305 | 36, 82, 122 |
| bursts, 2 kB | 34, 48, 163 | 34, 57, 215 | 35, 59, 151 | 34, 49, 142 | 32, 34, 135 | 34, 53, 138 |
| 20 kB | 34, 119, 202 | 38, 137, 181 | 36, 173, 203 | 87% | 32, 125, 366 | 34, 110, 130 |
| 200 kB | 42, 198, 365 | 44% | 48, 176, 186 | 12% | 37, 158, 257 | 37, 142, 212 |
| 200 kB from idle | 40, 287, 378 | 46% | 40, 178, 228 | 17% | 33, 64, 188 | 34, 107, 153 |
| a link of 105% of the offer | 53, 133, 144 | 46% | 75% | 14% | 82% | 72, 181, 274 |
| a link of 80% | 48% | 38% | 40% | 13% | never ended | 53%, and [now 77%](#a-full-link) |
| more bytes at 0.1%: 2, 20, 200 kB | 2, 0, 0% | 100% | 33, 26, 25% | 5, 3, 1% | 55, 9, 7% | 57, 10, 6% |
| more bytes at 1% | 3, 0, 0% | 100% | 34, 26, 25% | | 55, 9, 3% | 57, 16, 11% |
| µs a frame at 0.1%, with the delay line | 325, 491, 1394 | 350, 985, 7832 | 513, 829, 3101 | 512, 1298, 14268 | 351, 465, 1319 | 319, 486, 1557 |

- **Redundancy over TCP is too coarse.** One lost packet spoils a whole part, and the connection's next ones. Copies also fell behind with large frames on a clear path, and we did not find out why.
- **QUIC** in this library takes each loss for congestion, as it did [before](connections.md#why-this-one).
- **XOR** mends too few at 1%, and so spends its time on TCP. It overfills a tight link.
- **Nothing mends a burst** but sending again. The chosen design is then a little quicker than TCP.
- **On a link that is 95% full it is slower than TCP.** It adds parity until a queue shows, and then goes back and forth.

## The design

[`transport/datagram`](../internal/transport/datagram/doc.go) has the invariants. A link gives pieces to datagrams while they have room, and to its stripes otherwise. The receiver already put pieces in order and dropped copies.

- **Each packet is sealed** with AES-GCM, header and all, under keys from the link's TLS session, which change every eight million packets. One that is not the newest is dropped, which stops replays.
- **It begins with a poll,** and only from level 3. An earlier release, a firewall or a small receive buffer leaves that unanswered, and the link stays on TCP.
- **It yields** to a queue of 25 ms that lasts 150 ms, to losses of over 2.5%, and to silence. It then sends only polls, of 38 bytes, ten a second at most.
- **A block that parity cannot mend** is sent once more, and then by TCP. A lost last block is found by a poll. TCP's own timer was already at 40 ms over the round trip, and the 2 kB rows show what that leaves.
- **Heartbeats stay on TCP,** whose repeats serve them well. So does a path with jumbo packets, where datagrams would take several times as many. That bound was 16 kB until [a hundred machines](climbing.md) ran with 9,000 bytes.

## The whole cluster

These are single runs of `payday` at 170,000 a second for 10 s from idle, with links of 1,224 Mbit/s, on 32 quiet EPYC threads. 93bc5132 took turns with the same commit on the earlier transport.
No answer was wrong, and every audit balanced. Links then still yielded at a queue of 40 ms; the last threshold has not been run at the peak.

| before, and after | p50, ms | p99, ms | longest, s | bytes a payment from the leading site | server CPU, µs |
|---|---|---|---|---|---|
| `reference` | 206, **177** | 344, **250** | 0.45, 0.35 | 706, 745 | 67, 57 |
| `lossy` | 274, **190** | 429, **350** | 0.51, 0.61 | 703, 771 | 55, 60 |
| `bursty` | 194, 198 | 325, 323 | 0.64, 0.42 | 706, 795 | 56, 59 |
| `thin` | 226, 200 | 1,235, 1,139 | 1.43, 1.49 | | 68, 68 |
| `overload` of 85,000 a second, on 750 Mbit/s | 858, 765 | 2,496, 3,558 | 2.8, 5.2 | 451, 724 | 69, 66 |

- The first run had a fresh machine, and its 67 µs is no saving: **datagrams cost 2 to 5 µs.** From the fifth second on, `reference` had a p99 of 208 to 240 ms in each second.
- The overload cost four elections before, and none after. Those elections spread the leaders over more links, so the backlog then went sooner.
- An earlier pair of commits, 88820cac and the first design, gave 221, 341 and 208, 352 against 191, 338 and 193, 371 on `reference`. On `lossy` it gave 296, 662 and 296, 518 against 248, 416. `two-sites` took 1.32 s against 1.42.
  That design yielded too readily, and the coordinator's step from idle has also changed since.

## Wrong guesses

- **The round trip shows a link's queue.** A leader's full link delays its reports, so validators yielded paths that were clear. Reports now carry a clock, and only the way there counts.
- **A full link has a queue of 40 ms.** We chose that because one beat's entries queue for up to 30 ms on a link that is 80% full. But a coordinator's windows keep a full link's queue below it, so parity went on through an overload.
  The burst of `TestABurstEvictsNobody` then took 2.80 to 2.86 s, where the earlier transport took 2.50 to 2.55. At 25 ms it takes 2.43 to 2.61. In exchange, a link that is 80% full, with beats of 40 ms, sometimes yields needlessly.
- **Losses are losses.** Polls that an outage had lost kept a healed path on TCP for five more seconds. The model path's test found that.

## A full link

The last row showed [bug 6200](bugs/6200-lanes-overflow-a-full-link.md), which is older than datagrams: TCP lanes carried only 48% of the offer through a link of 80%.

| | carried | packets sent again | connections that timed out |
|---|---|---|---|
| before | 48 to 63% | 40% | 20 |
| halve the stripes in use at each overflow (93c1f898) | 79% | 13 to 18% | 0 |
| **one ceiling on the link's bytes in flight** | 76%, 78% | 3 to 5% | 0 |

With two stripes BBR still overflowed the router. It is never given more than fits, and so stays in its first phase. We took the ceiling, since heartbeats share those losses.

## Cold windows

A link that has stood idle, with no padding, delivered its worst frame of 200 kB in about 380 ms by TCP, and in about 150 now. A datagram window begins at 64 KiB and doubles, beside the stripes' own.
So cold windows explain at most a third of a second of a new leader's slow start, and not the two seconds that separate machines showed.

## What stands in the way

- **The aim of 220 ms is missed** by 30. The first two seconds from idle have a p99 of 320 ms.
- Bursts cost as much as before, and parity then adds 13% to the bytes for nothing.
- A frame that waits for a repeat still holds up later ones, though requests could overtake it.
- Clients' connections to other sites are plain TCP.
- Links still keep all their stripes, although datagrams leave them idle.
- The simulator does not model datagrams, and no real link between sites has been tried.
