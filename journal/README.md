# The journal

The journal has one file for each design decision. A file states the problem, what we tried and measured, what we chose, and where
we guessed wrong. It was true at the commits that it names, and is not kept up to date, so it may use names that the code has since
dropped. For how things stand now, read [the architecture](../docs/architecture.md) and [the performance page](../docs/performance.md).

The files refer to three documents that are not kept here. "The brief" is the bank's requirements, "the design" is the plan that we
started from, and "the starting evidence" is the trials that came before that plan. The design listed mistakes to avoid, and those
are kept as the [numbered traps](traps.md).

| about | files |
|---|---|
| money | [a payment's bytes](payment-bytes.md), [the coin hash](coin-hash.md), [minting with keys held apart](issuer-orders.md), [the wallet](wallet.md), [a wallet that does not trust its files](wallet-seals.md), [stolen credentials](stolen-credentials.md) |
| settling a payment | [two witnesses](two-witnesses.md), [the commit protocol](commit-protocol.md), [one round of consensus or two](rounds.md), [an Admit without hashes](hashless-admit.md), [the size of batches](batches.md), [one batch interval](batch-interval.md), [payments that want the same coin](rivals.md), [verifying and refusing work](verification-and-shedding.md), [what callers pay for](costs.md), [the client's retries](client-retries.md), [choosing a validator](routing.md) |
| settling a payment | [the commit protocol](commit-protocol.md), [one round of consensus or two](rounds.md), [an Admit without hashes](hashless-admit.md), [the size of batches](batches.md), [one batch interval](batch-interval.md), [payments that want the same coin](rivals.md), [verifying and refusing work](verification-and-shedding.md), [what callers pay for](costs.md), [bounds on every caller](doors.md), [the client's retries](client-retries.md), [choosing a validator](routing.md), [a provider's own link](own-link.md) |
| replication | [elections](elections.md), [judging a leader by its progress](leadership.md), [faults at the peak](faults-at-the-peak.md), [carrying on with two faulty sites](liveness.md), [where leaders sit](leaders.md), [followers that answer](followers-answer.md), [restarts](restart-rules.md), [fetching a checkpoint](checkpoint-transfer.md), [voting before old outcomes are fetched](late-archive.md), [the link between sites](links.md), [connections that follow the traffic](connections.md), [one style of encoding](encoding.md) |
| memory and disk | [the coin table](table-layout.md), [saving that table](checkpoint-scheme.md), [the log](log-format.md), [damage and wrong states](damage.md), [stalls on one disk](disk-stalls.md), [sealed outcomes](sealed-outcomes.md), [a shard near its limit](memory-limit.md) |
| running and measuring | [moving ranges and adding coordinators](moving-ranges.md), [the cluster's files](cluster-files.md), [the map and its jobs](cluster-map.md), [commands and signed copies of the map](signed-map.md), [the load generator](load-generator.md), [faults on one machine](local-faults.md), [real packets on one machine](delay-line.md) |
| settling a payment | [the commit protocol](commit-protocol.md), [one round of consensus or two](rounds.md), [an Admit without hashes](hashless-admit.md), [the size of batches](batches.md), [one batch interval](batch-interval.md), [payments that want the same coin](rivals.md), [verifying and refusing work](verification-and-shedding.md), [what callers pay for](costs.md), [the client's retries](client-retries.md), [choosing a validator](routing.md) |
| replication | [elections](elections.md), [judging a leader by its progress](leadership.md), [faults at the peak](faults-at-the-peak.md), [carrying on with two faulty sites](liveness.md), [where leaders sit](leaders.md), [followers that answer](followers-answer.md), [restarts](restart-rules.md), [moving a replica](moving-a-replica.md), [fetching a checkpoint](checkpoint-transfer.md), [voting before old outcomes are fetched](late-archive.md), [the link between sites](links.md), [connections that follow the traffic](connections.md), [one style of encoding](encoding.md) |
| memory and disk | [the coin table](table-layout.md), [saving that table](checkpoint-scheme.md), [the log](log-format.md), [damage and wrong states](damage.md), [keeping a verdict](lasting-verdicts.md), [stalls on one disk](disk-stalls.md), [sealed outcomes](sealed-outcomes.md), [a shard near its limit](memory-limit.md) |
| running and measuring | [releasing a range last](release-last.md), [moving ranges and adding coordinators](moving-ranges.md), [the cluster's files](cluster-files.md), [the map and its jobs](cluster-map.md), [the load generator](load-generator.md), [faults on one machine](local-faults.md), [real packets on one machine](delay-line.md), [commands and signed copies of the map](signed-map.md) |
| speed | [the baseline](baseline.md), [every run of the first version](first-version-runs.md), [CPU](cpu.md), [slow audits](audits.md), [losing two sites](failover.md), [rare slow seconds](bad-seconds.md), [overload](overload.md), [telling overload from slowness](admission.md), [a million a second](scale.md), [hundreds of groups](many-groups.md) |
| the code | [the layout of the tree, its words and its size](tree.md) |
| testing | [the simulator](simulator.md), [its invariants and lasting faults](simulator-invariants.md), [overload in the simulator](simulated-overload.md), [its narrow faults and bad memory](simulated-faults.md), [real processes under faults](chaos.md), [one workload for all tests](one-workload.md), [checking a history](checking-histories.md), [planted bugs](planted-bugs.md), [the independent check](independent-check.md), [a review of the protocol](protocol-review.md), [quick tests and CI](ci.md), [bugs found](bugs.md) |
