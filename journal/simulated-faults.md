# Narrow faults, bad memory and the real map in the simulator

2027-01-05, measured at 601575b. Current. It adds to [the simulator's invariants and lasting faults](simulator.md#a-simulator-that-looks-inside-and-does-not-heal-everything).

**The problem.** Outside trials of b6a3db1 lost a confirmed payment to one flipped bit, and stalled payments without bound with one blocked
port. The simulator had neither fault. Three of its other faults had been eased after seeds failed.

**What it does now.**

- `flip-coin` and `flip-outcome` flip up to eight bits in one replica of a group. A random bit is hardly ever read in a run of ten seconds, so
  most flips are in a coin that is about to be spent or looked up, or in an outcome that is then asked for again. That replica may stop or panic,
  and is restarted. No other may. The tables are found by reflection, so the product needs no way in for tests.
- Damage reaches every kind of file. The model follows a damaged file through its renamings, so drafts and partial copies need no exemption.
  Losing track of a `.part` file was the simulator's own mistake in seed 8082001429. Damage to the log's mark must pass without an alarm.
- Six *narrow* faults spare most of what a victim sends: one port, frames above one size, one kind of frame (from a list, or any that
  is seen), several faults on each link, and a slow processor. A site can be left with them for good.
- Three seeds in ten give the replicas' work a cost; see [overload in the simulator](simulated-overload.md).

`kestrel-lab sim --with NAME` makes a fault frequent, and leaves it in place if it can. A fault that the system cannot yet stand for good is listed in
`notYetStoodForGood`, in `sim/faults.go`. It is kept whole, and lasts only when it is named.

**The real map.** A quarter of the seeds run the map's five replicas, open to every fault. Operators give it commands at random, several jobs
at once, and send each again when its answer is lost. They add shards and coordinators, drain shards, call jobs off, and move one replica or a whole
site. A move has both hosts alive. Each process works from its own copy of the map, which lags by up to three seconds or is withheld, and that copy
decides which host a name stands for. Half of the seeds keep the older stand-in for the map, because that changes its goal even while groups are
unwell, which the real one refuses. `--with stale-map` gives every seed the real map.

What surrounds the map on a real node uses HTTP, and has a stand-in: gathering reports, signing a version, passing it on, and the right to found a replica.
Validators are not added, moved or removed.

## What it found

A seed replays only at the commit given.

| commit, seed | what happened |
|---|---|
| 8c9689b, 22 with `flip-coin` | A follower had lost one coin to a flip, so it voted absent on a payment and left that payment's other coin free. It then voted yes on a rival, which its site confirmed. Mended in `shard/suspects.go`. |
| 3174adf, 186 | A new host with a damaged log waited for ever for peers that did not know of it. Mended in 39f7b7c. |
| 3174adf, 60 | A thin coordinator's leader stayed, and a payment waited 10.4 s. With the windows, 150 seeds with `thin` passed. |
| 2d4a171, 1455 | A leader with an old map swapped a moved replica's vote back to the old host, which then exited. Two lost sites stopped the group for good. Mended in f7ea6be. |
| 2d4a171, 1413 | The last chunk of a move always went by way of a late follower, so the move was called off 32 times. |
| the same, 2053 | A coordinator handed over to a flapping site, which led for 7 s with two shards stalled. |

Seed 17, at that commit too, drained 687 expired payments at the client's least rate of resends. We first blamed the answer "expired", and that was wrong.
A backlog of under 1,000 was allowed less than one resend in a tick, which was rounded down to none. Only a client whose least rate has been shrunk can notice. It is now allowed one.

## What it can find

Each of these planted bugs takes out the fix for one finding of the outside trials, and must fail three seeds that pass without it. The faults were
written with the findings in hand, so this shows that the simulator keeps them out, and not that it would have found them unaided.

| finding | planted bug | flags |
|---|---|---|
| 23 | `trap32-votes-need-no-witness` | none |
| 26 | `trap39-offer-without-its-commit-index` | `--with split-by-map` |
| 27 | `trap36-shard-removed-on-the-coordinators-word` | `--with stale-map` |
| 30 | `trap38-old-host-stops-voting-early` | `--with stale-map` |
| 36 | `trap41-burst-enters-the-log` | `--fault burst` |
| 38 | `trap42-resends-feed-themselves` | `--fault outage --size 2` |
| 39 | `leader-keeps-a-blocked-port` | `--fault one-port` |

Finding 26 did no harm in 220 seeds, even with a fault made for it. It is found by an invariant on the disks: no log has two changes of members beyond its commit index.
Without that fault, 3 of 901 seeds with the real map found it, which is about one usual seed in 1,200.
Finding 38 shows as old payments that wait behind resends, and only after an outage of twice the named length. The simulated link is fair and loses nothing, so it does not collapse.
New faults dilute old ones: `install-keeps-conflicting-tail` fell to 2 seeds in 1,000, until a fault was added that forks the map's log at length.

**Not covered.** Flips in a table's index, in a replica's log in memory, or in a validator. A group has bad memory at one replica only,
and at one of just three that are left only if the other two have caught up.
