# Look-ups that stay out of the log

2027-01-10, from e5397d0c. Current. It replaces the part of [phones](phones.md#the-payees-look-up) on the log.

## The problem

On fifteen machines `phones` [settled 114,000 of 170,000 a second](lots-on-machines.md#phones-at-the-peak-collapses). A client asks two sites, and the shard's leader listed each question in its log.
So it sent each coin eight times, and five disks saved it twice. A window kept those lists from slowing commits, and then the look-ups themselves fell behind.

A look-up needs two things: a state that is no older than the question, and two replicas that agree. Neither needs the coins in the log.

## The options

Crossings are those of one coin between sites, for one of the two questions. Only the first and the third were built, so the rest is arithmetic.

| option | crossings | sent by the leader | frames besides the entry | |
|---|---|---|---|---|
| list the coins | 5 | 4 | 2 | as before |
| list a coin once for both sites | 3 | 2 | 2 | The two questions seldom reach one entry, and the later may not take the earlier's answer. |
| **the log names the look-up; the leader and a follower read** | 1 | 0 | 4, two of them within a site | |
| the same, with two followers | 1 | 0 | 6 | About 15 ms quicker. But two followers that apply entries ahead prove no commit, and routes would need a reply from the leader anyway. |
| only the own site's follower reads, and the client compares | 0 | 0 | 4 | A caller that asks one site would have no witness. |

## The design

The validator sends the coins to the leader, and to one other replica, the *backer*. The next entry names the look-up and the leader's term, in about 12 bytes. Both read their sets after that entry, and the validator tells a state once both have given it.
They need not read at the same position. Once the entry is committed each sound replica's word is linearizable, so two that agree are right if either replica is sound. Only the leader shows that commit, so [its names are guarded](bugs/6800-flipped-name-at-a-deposed-leader.md).

- **The backer may be ahead of the commit,** since followers now apply entries early. A deposed leader's entry could name the look-up for a stale follower, whose word would then back a wrong leader's. So both words must name the same term.
- **The backer is whoever answers first** when all are asked, which one look-up a second does. That is usually the own site's replica. If it is 50 ms behind the leader, the others are asked too.
- **If two words differ, or none backs the leader's for half a second, the coins are listed** as before. That path must stay for level 2 anyway, and it has the wrong replica outvoted.
- A replica reads at most about 8,000 coins in a step, and never while it applies an entry.

The simulator's `Watch` looks up a payment's inputs and outputs the moment that it is confirmed. Three planted bugs remove the naming, the comparison and the term.

## What it gained

88820cac and 9d72c348 ran in turn on 32 threads without IFMA: `bench --local --workload retail --look-ups N --rate 170000 --duration 7s --patience 3s`. No answer was wrong, and there was no election.
The host took up to 0.4 cores from the first, and 1.3 from the second's middle run.

| look-ups | | busiest site's bytes a payment | payments' p50; p99, ms | sale's p50, ms | server CPU, µs |
|---|---|---|---|---|---|
| none | after | 671 | 187, 192, 187; 354, 374, 334 | | 52.4, 57.5, 52.0 |
| one | before | 1,002, 940, 952 | 344, 208, 210; 762, 429, 442 | 758, 458, 467 | 86.8, 67.7, 69.2 |
| | after | 692, 696, 692 | 194, 203, 193; 342, 371, 350 | 432, 448, 432 | 65.7, 69.8, 66.2 |
| five | before | 1,396, 1,384, 1,387 | 290, 278, 250; 678, 541, 544 | two in three given up | 92.1, 90.3, 85.5 |
| | after | 718, 722, 720 | 218, 275, 242; 448, 582, 496 | **over one in three given up** | 85.5, 91.1, 88.2 |

**One look-up now adds 3% to the bytes, and nothing to the payments' p99.** We had guessed that it would also save much CPU. It saved about 3 µs, since most of the cost is at validators.

On the fifteen machines, with 51670465, `phones` then settled all 170,000 a second, in one run. But a backlog from the step from idle lasted for 25 s, under leaders that blame had moved. After that the p50 was 260 ms, and the p99 370.

## What stands in the way

- **One look-up adds 21 to 27% to the CPU,** against an aim of 15%. In profiles of that run on machines, calls of `Coins` took 9 µs a payment at validators, hashing and comparing about 2, and the four readings at shards 3.
  Small look-ups have since moved onto the streams, which those figures lack.
- **Five look-ups raise the p99 by 27 to 56%,** against an aim of a fifth, and the sales fall behind. We suspect the client: its 32 calls of 1,024 coins carry 130,000 a second at a wait of 250 ms, and each of the five needs 170,000. That was not tested.
- **A sale takes 430 ms,** against an aim of 230. A look-up still crosses to a second site, to the leader and to its majority, and back, which is 140 ms. Only [a confirmation that needs no look-up](offline-confirmations.md) can meet that aim.
