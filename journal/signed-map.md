# Commands, and signed copies of the map

2027-01-05, from b6a3db1. Current. It replaces part of [the map and its jobs](cluster-map.md).

## The problem

Outside trials (findings 27 to 31) showed that one file, one request or one answer could do lasting harm. One flipped bit in a `map.json` had a drain
remove a shard with half of the coins. `PUT /map` took any document, so a revoked operator took its revocation back in 5 tries of 5. One
follower's answer with the largest version ended revocation for good, and one validator's answer cut a client off from all five sites.

## Choices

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

## What we guessed wrong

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

## What is left

A thief who holds a map replica's credential can pose as the leader, and log false reports. A removed shard then runs on, but no command puts it back.
Three credentials of the map, from three sites, can sign anything for a node that has not learned of their revocation, until the map is founded again.

`TestPromisesHoldWhileRangesNeverStopMoving` passed twice, and then missed the 30 seconds at afc56ea and again at eee7e34, both with seed 260555570810844.
Each time the leaders' site lost its large packets while one other site was down, and coordinators went on
leading from there for 20 s or more. No answer was wrong. The same pair of faults, with no job under way, cost 11 s in one of four tries. The black hole blocked the heartbeats' connection, while small entries
passed and kept the followers from standing. 405d61a mended that. The seed then passed in one run, which drew the same pair of faults, with a longest wait of 3.6 s.
