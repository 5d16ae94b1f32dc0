# The map, and jobs that change the cluster

## The problem

The cluster file named every node for ever, and `providers.toml` had to be copied to each validator by hand. A bank had
to guess its largest load on the first day, and a revocation was only as quick as its slowest copy.
[Changing a running cluster](../docs/changing.md) describes what replaced them.

## Choices

The alternatives here were weighed and not built.

**The state machine is one register.** Each log entry is a whole map, taken only if its version is the next. A log of
commands would have put every rule of every job inside the state machine, where a change of rules is a change of format.
The price is bytes: a change sends the whole map, some 10 KB for 75 nodes. A change carries a random token, which the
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

To follow.

## What went wrong

An operator's commands first read the map from any follower that had a leader. `kestrel bundle`, run straight after
`kestrel change`, could then miss the job, and wrote no credential. Operators' commands now wait for the leader's answer
if there is one.
