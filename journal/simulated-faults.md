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

**Not covered.** Flips in a table's index, in a replica's log in memory, or in a validator. A group has bad memory at one replica only,
and at one of just three that are left only if the other two have caught up.
