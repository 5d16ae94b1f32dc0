# The map, and jobs that change the cluster

2027-01-04, from a99a8b0 to 4be7dd8. Partly replaced.
What this says of whole documents, unsigned copies and tokens in memory is replaced by [commands and signed copies](signed-map.md).
What it says of copying a replica's files is replaced by [moving a replica](moving-a-replica.md).

## The problem

The cluster file named every node for ever, and `providers.toml` had to be copied to each validator by hand. A bank had
to guess its largest load on the first day, and a revocation was only as quick as its slowest copy.
[Changing a running cluster](../docs/changing.md) describes what replaced them.

## Choices

The alternatives here were weighed and not built.

**The state machine is one register.** Each log entry is a whole map, taken only if its version is the next. A log of
commands would have put every rule of every job inside the state machine, where a change of rules is a change of format.
The price is bytes: a change sends the whole map, which has about 100 bytes for each node. A change carries a random token, which the
map keeps, so a command that loses its answer does not add its shards twice.

**The map states a goal, and reads reports.** Its leader asks the nodes for the reports that `kestrel status` uses, and
a pure function turns those into the next version. No message passes between the map and the groups that settle
payments. The price is that the simulator does not run the map: it plays the map's part, and the jobs' steps are tested
as a function and on real processes.

**Nodes ask, at their own site.** Each has one connection, to the admin port of the replica beside it. Sending each version
from the leader would have needed a connection from it to every node at every site, and a way to find who had missed one.

**The map says who may found a replica.** A file in the bundle, as at genesis, can be copied twice. The map gives the
right to the first process that asks, by a token that lives only in that process's memory.

**A replica moves by a copy and a swap.** Three ways were considered.

| way | the group has four voters | why not, or why |
|---|---|---|
| start empty on the new host | until a whole checkpoint has crossed between sites | minutes for a large shard; still what happens if the old host is dead |
| run both, and swap by joint consensus | never | every part of a replica, and the transport, keeps one peer for each site |
| copy within the site, then join as a learner | while the copy is loaded | chosen: the copy has a new identity, so no timing can make two processes one voter |

The second is the only one that lets a group lose two sites at every moment of a move. It remains to be done.

## Measurements

One run each of `kestrel-lab bench --local --change NAME`, on the reference network, with two shards and one coordinator.
Each had four or eight cores of a machine that was busy with other work, so the waits are rough. No run had a
wrong answer or a "try again", and every audit balanced.

| change | payments a second | took | p99 | worst second's p99 | longest wait |
|---|---|---|---|---|---|
| `add-shard` | 5,000 | 8.3 s | 140 ms | 235 ms | 288 ms |
| `drain-shard` | 5,000 | 9.3 s | 166 ms | 243 ms | 326 ms |
| `add-validator` | 5,000 | 1.2 s | 169 ms | 243 ms | 257 ms |
| `add-coordinator`, until it had settled payments | 3,000 | 64 s | 180 ms | 368 ms | 397 ms |
| `move-replica`, of a leader | 5,000 | 2.8 s | 243 ms | 294 ms | 313 ms |
| the same, with 6 million coins in the shard | 15,000 | 6.8 s | 226 ms | 278 ms | 305 ms |

In the last run the copy took 4 s, and the group then had four voters for 1.8 s. The map's five processes together
used 0.04 to 0.07 cores in these runs.

The chaos test made 14 changes, each with outages in its middle, in one run of 95 s, and five more among 103 faults in a
run of four minutes. Neither had a violation.

## What went wrong

An operator's commands first read the map from any follower that had a leader. `kestrel bundle`, run straight after
`kestrel change`, could then miss the job, and wrote no credential. Operators' commands now wait for the leader's answer
if there is one.

Scheduled audits were run by each site's `validator-0`, so removing those validators would have ended them in silence.
They now fall to the lowest number in service.

At first a successor that could copy nothing for ten seconds took the old replica for dead. A closed port would then have
turned a move of a sound replica into a rebuild from other sites. Now the map's leader decides, by the old replica's own report.
