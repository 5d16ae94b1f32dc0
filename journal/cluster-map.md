# The cluster's files and its map

2027-01-04 and 05, from 82942de on. Current, as its later parts amend the earlier ones. Each part's heading says what it replaces.

## The cluster's files, and running it on one machine

2027-01-04, at 82942de. Partly replaced by [the map](#the-map-and-jobs-that-change-the-cluster) and [its signed copies](#commands-and-signed-copies-of-the-map), on providers and revocation.

These choices were reasoned about, not measured.

- **Roles are in the certificate's subject**, under one private authority, with P-256 keys. Ed25519 certificates are smaller, but
  browsers do not take them. A credential is one PEM file with both certificate and key, so `curl --cert FILE` is enough.
- **Certificates are valid from 30 days before they are made.** Otherwise a site whose clock is hours behind could not join a new
  cluster. They last ten years. A node's, auditor's or operator's certificate cannot yet be revoked.
- **Providers are listed, not blacklisted.** A revocation list that goes missing lets everyone back in; a list of good serials lets
  nobody in. The price is that a new credential works only once `providers.toml` has been copied to the validators.
- **Unknown fields are errors**, because a misspelt limit would otherwise be no limit. The version is read first, so a file from a
  later release is reported as that.
- **The number of validators is not in genesis.** They hold no state, so a later release can add some to a running cluster.
- **A local node is the running program, run again** with the arguments of `kestrel node`. Building the binary on demand needs a
  toolchain and seconds, and looking for it on the path risks testing a stale one. Under `go test -race` the nodes get the race
  detector too.
- **Local ports lie below the kernel's ephemeral range**, in blocks that a cluster claims by holding the first port. A port
  found by listening on port 0 could be taken by any outgoing connection while its node is dead.
- **The shaper holds bytes across a cut** rather than closing the connection, and holds a process's death as well, so a lost site
  is silent. After 2.5 s it loses them with the connection, as a node's kernel would. It shows loss as a stall of 1.25 round trips
  and never shrinks a window, so it says nothing about throughput under loss: see [the link between sites](connections.md#the-link-between-sites).

## The map, and jobs that change the cluster

2027-01-04, from a99a8b0 to 4be7dd8. Partly replaced.
What this says of whole documents, unsigned copies and tokens in memory is replaced by [commands and signed copies](#commands-and-signed-copies-of-the-map).
What it says of copying a replica's files is replaced by [moving a replica](moving-a-replica.md).

### The problem

The cluster file named every node for ever, and `providers.toml` had to be copied to each validator by hand. A bank had
to guess its largest load on the first day, and a revocation was only as quick as its slowest copy.
[Changing a running cluster](../docs/changing.md) describes what replaced them.

### Choices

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

### Measurements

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

### What went wrong

An operator's commands first read the map from any follower that had a leader. `kestrel bundle`, run straight after
`kestrel change`, could then miss the job, and wrote no credential. Operators' commands now wait for the leader's answer
if there is one.

Scheduled audits were run by each site's `validator-0`, so removing those validators would have ended them in silence.
They now fall to the lowest number in service.

At first a successor that could copy nothing for ten seconds took the old replica for dead. A closed port would then have
turned a move of a sound replica into a rebuild from other sites. Now the map's leader decides, by the old replica's own report.

## Commands, and signed copies of the map

2027-01-05, from b6a3db1. Current. It replaces part of [the map and its jobs](#the-map-and-jobs-that-change-the-cluster).

### The problem

Outside trials (findings 27 to 31) showed that one file, one request or one answer could do lasting harm. One flipped bit in a `map.json` had a drain
remove a shard with half of the coins. `PUT /map` took any document, so a revoked operator took its revocation back in 5 tries of 5. One
follower's answer with the largest version ended revocation for good, and one validator's answer cut a client off from all five sites.

### Choices

The alternatives were weighed and not built, so they have no figures.

| question | chosen | rejected, and why |
|---|---|---|
| What goes in the log? | A command, with its caller and the reports by which it is judged. Every replica decides for itself. | Documents with a check of each transition: that check would have to repeat every job's rules. Reports from the operator: a thief would forge them. |
| Who signs? | Each replica signs, outside the state machine, a hash that it has applied. Any replica collects three signatures. The keys are those of the TLS certificates. | Signatures in the log: a second commit for each version, and a machine that is no longer deterministic. The offline authority: it would have to be online for each step of a job. |
| What is a copy bound to? | The network id, which genesis draws at random, and the hashes of its last 64 predecessors. | The digest of genesis: a funded start changes that after the first version has been signed. |
| How does a node catch up across moves of the map's replicas? | A signer counts if the node's own copy has it in service, or if its generation is later than that copy. Only the offline authority issues such a certificate. | A chain of every version: a job makes two a second, and every node would have to keep them all. The price is that beyond 64 versions a node can check only that nothing was taken back. |
| How is the map founded again? | An epoch is a billion versions, and its signers must have generations of that epoch. So new certificates are the authority's signature, and versions, jobs, generations and goals all rise with no further rule. | A field for the epoch: every comparison of versions would have had to learn of it. |
| How does the map know what a revocation would stop? | A node's serial is made from its name and generation. | Serials learned from reports: a silent node's would be unknown, and could be revoked without the check. |
| How does a client check a list? | Three sites must give the same one, over TLS. | A signed list, as the design had it. It needs the same three sites, would not allow for addresses that a cluster file corrects, and would make every client in another language check certificates and signatures by hand. |
| How does the status know that payments settle? | Validators report how long they have been refusing payments for want of a group. | A probe payment: it would keep every group from becoming idle, and add an outcome for each look. So an idle cluster with a blocked path still looks healthy. |

A thief must also leave nothing used up. A group that never started gives its number back, jobs are bounded, and each operator's credential
has its own quota of entries, so the room to revoke it is always there.

### What we guessed wrong

- Signatures alone do not mend finding 29. A thief at a node's own site can say "nothing new" for ever, and keep its own revocation from that
  site, or refuse the command that revokes it. So a node asks a second site in every round, and a refusal counts only after the other replicas have answered.
- A valid copy can still do harm: a node that has lost its own may be given one from before it was added. It now ignores versions older than its generation.
- The reviewer broke the first version twice. A thief that waited between TLS's handshake and its greeting outlived its revocation, so the peer
  port now checks when it attaches a link. And six commands sent at once were all judged by reports from before the first, which left no
  validator. So the machine now drops the reports of any node that the present version has revoked or replaced.
- A replica of the map collected the signatures of the version that retired it, and stopped before any other node had that version. For half a second
  an operator was then told that it should be running. The chaos test found this (seed 11047773865006803449). A replica now collects
  signatures before it answers an operator.
- The first guard for shards counted only ranges. A reviewer pointed out that the destination of a move holds coins that it does not yet own.

### What is left

A thief who holds a map replica's credential can pose as the leader, and log false reports. A removed shard then runs on, but no command puts it back.
Three credentials of the map, from three sites, can sign anything for a node that has not learned of their revocation, until the map is founded again.

`TestPromisesHoldWhileRangesNeverStopMoving` passed twice, and then missed the 30 seconds at afc56ea and again at eee7e34, both with seed 260555570810844.
Each time the leaders' site lost its large packets while one other site was down, and coordinators went on
leading from there for 20 s or more. No answer was wrong. The same pair of faults, with no job under way, cost 11 s in one of four tries. The black hole blocked the heartbeats' connection, while small entries
passed and kept the followers from standing. 405d61a mended that. The seed then passed in one run, which drew the same pair of faults, with a longest wait of 3.6 s.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A node that answers but does not keep up holds a job for ten seconds, and then counts as lost. New groups must start at every site but those from which nothing at all has been heard, which are at most two. Start those nodes from their bundles when the site returns, or else move them. Below level 2, all five must start.
A group can be in only one job at a time, and at most 16 jobs can be under way.

A change may not give a host to a second site, unless the cluster is a trial that has such a host already. Two names that lead to one address are refused too.
The command cannot tell two addresses of one machine, or judge a name that does not resolve where it runs.

A removal cannot be undone, so three of the map's replicas each check it for themselves. Before a shard goes, three of its replicas must say that they are empty (one may instead be outvoted), and the coordinators that they have finished with it.
Before a replica goes, three of those that remain must say that they vote. Until then payments go on, and `kestrel status` gives the reason.
If the map's leader acted on false reports, the map takes no further change, and you must [found it again](../docs/changing.md), with `--drop-unsigned`.

A new version counts once the replicas at three sites have signed it. So a damaged copy is noticed, and any node can pass one on.
Each node asks for new versions twice a second, takes only one that follows from its own copy, and saves it in `map.json`.
It asks at admin ports, and at peer ports if those fail, so a node that can take part in payments can also learn of a revocation.
A node that was away while others moved gets their addresses from them, but only through the admin ports.

A node with an old copy may cost a payment a retry, or say "try again" until it learns of a new group, but it never gives a wrong answer. `kestrel status` names it after five seconds.

Each founding begins an *epoch*, whose versions and job numbers start at the next whole billion. An old replica that has answered the command signs nothing for a minute, so a change that is tried meanwhile may be lost, unconfirmed.
If the command fails before any node has the new map, the old one carries on after that minute.

The map can *fork*, because a node refuses an epoch that would undo a revocation, a job's work or a later command in its own copy, and because a failed command may leave its map at some nodes.
