# The journal

One file for each decision: the problem, what was tried and measured, what won, and our wrong guesses. Each was true at
the commits that it names. For how things stand now, read [the architecture](../docs/architecture.md).

"The brief" is the bank's requirements, "the design" the plan that we started from, and "the starting evidence" the
trials that came before it. None is kept here, but the design's [numbered traps](traps.md) are.

| about | files |
|---|---|
| money | [a payment's bytes](payment-bytes.md), [the coin hash](coin-hash.md), [minting with keys that never meet](issuer-orders.md), [the wallet](wallet.md), [stolen credentials](stolen-credentials.md) |
| settling a payment | [the commit protocol](commit-protocol.md), [one round or two](rounds.md), [an Admit without hashes](hashless-admit.md), [the size of batches](batches.md), [one batch interval](batch-interval.md), [rivals](rivals.md), [verifying and refusing work](verification-and-shedding.md), [what callers pay for](costs.md), [the client's retries](client-retries.md), [routing by results](routing.md) |
| replication | [elections](elections.md), [judging a leader by its progress](leadership.md), [going on beside two faulty sites](liveness.md), [where leaders sit](leaders.md), [followers that answer](followers-answer.md), [restarts](restart-rules.md), [fetching a checkpoint](checkpoint-transfer.md), [voting before the archive](late-archive.md), [the link between sites](links.md), [connections that follow the traffic](connections.md), [one style of encoding](encoding.md) |
| memory and disk | [the coin table](table-layout.md), [saving it](checkpoint-scheme.md), [the log](log-format.md), [damage and wrong states](damage.md), [stalls on one disk](disk-stalls.md), [sealed outcomes](sealed-outcomes.md), [a shard near its limit](memory-limit.md) |
| running and measuring | [moving ranges and adding coordinators](moving-ranges.md), [the cluster's files](cluster-files.md), [the map and its jobs](cluster-map.md), [the load generator](load-generator.md), [faults on one machine](local-faults.md) |
| speed | [the baseline](baseline.md), [CPU](cpu.md), [slow audits](audits.md), [losing two sites](failover.md), [the rare bad second](bad-seconds.md), [overload](overload.md), [slow is not full](admission.md), [a million a second](scale.md), [hundreds of groups](many-groups.md) |
| the code | [the layout of the tree, its words and its size](tree.md) |
| testing | [the simulator](simulator.md), [its invariants and lasting faults](simulator-invariants.md), [real processes under faults](chaos.md), [one workload for all tests](one-workload.md), [checking a history](checking-histories.md), [planted bugs](planted-bugs.md), [the independent check](independent-check.md), [a review of the protocol](protocol-review.md), [bugs found](bugs.md) |
