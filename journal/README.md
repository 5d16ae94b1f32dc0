# The journal

The journal records each design decision: the problem, what we tried and measured, what we chose, and where we guessed wrong.
For how things stand now, read [the architecture](../docs/architecture.md), [the performance page](../docs/performance.md) and
**[the known issues](../docs/known-issues.md)**.

Each file is headed with its date, its commits, and whether it is current or what has replaced it. "Current" means that the decision
still stands. The figures and names are those of the commits in the heading, and are not kept up to date.

The files refer to four documents that are not kept here. "The brief" is the bank's requirements, "the design" is the plan that we
started from, and "the starting evidence" is the trials that came before that plan. "The outside trials" tested d15d0f1 and b6a3db1,
and numbered their *findings*. The design listed mistakes to avoid, and those are kept as the [numbered traps](traps.md).

## Decisions

| about | current | replaced in part or in whole |
|---|---|---|
| money | [a payment's bytes](payment-bytes.md), [the coin hash](coin-hash.md), [minting with keys held apart](issuer-orders.md), [stolen credentials](stolen-credentials.md), [a replica that lies](a-replica-that-lies.md), [checkers and stamps](stamps.md), [two payments with one tag](tails.md), [format 3](format3.md), [a new coin key](coin-key.md) | |
| the wallet | [the wallet](wallet.md), [paying at most once](paying-once.md), [a mirror by default](default-mirror.md), [marks at the cluster](wallet-marks.md), [the bank's service](bank-service.md), [its speed](service-speed.md), [its queues of receipts](receipt-queues.md), [delivering every receipt](delivery.md), [its log in PostgreSQL](log-in-postgresql.md), [one fence for every store](one-fence.md) | |
| settling a payment | [the commit protocol](commit-protocol.md), [clocks that are ahead](clocks-ahead.md), [one round of consensus or two](rounds.md), [an Admit without hashes](hashless-admit.md), [trusting no one replica's memory](two-witnesses.md), [testifying on a saved entry](testifying-early.md), [the size of batches](batch-interval.md), [payments that want the same coin](rivals.md) | [followers that answer](followers-answer.md) |
| load | [credit](credit.md), [its second reading](control-second-reading.md), [one queue](one-queue.md), [after the election](after-the-election.md), [the step from idle](from-idle.md), [steering away from a backlog](steering-away.md), [a new leader's first seconds](first-seconds.md), [scarce cores](short-of-cores.md), [paused ranges](paused-ranges.md), [verifying signatures](verification-and-shedding.md) | [windows in front of the logs](windows.md), [refusing work](overload.md) |
| callers | [old outcomes](old-questions.md), [a confirmation that is checked offline](offline-confirmations.md), [what callers may cost](doors.md), [the client's retries and routing](client-retries.md), [its cost](client-cpu.md), [many providers](many-providers.md) and [their load](many-providers-under-load.md), [plain calls](plain-calls.md), [test payments, and whose word counts](test-payments.md) | |
| leaders | [the tail of a failover](failover-tail.md), [loaded leaders, and quicker elections](loaded-leaders.md), [load, stops and the lead](load-and-leaders.md), [telling a slow leader from a busy one](slow-leaders.md), [one verdict on a slow leader](one-verdict.md), [a successor that is ready](ready-successor.md), [one pause for all groups](one-pause.md) | [who leads](who-leads.md), [the earlier rules](earlier-leader-rules.md) |
| replication | [restarts](anchors.md), [founding once](founding-once.md), [what a restore cannot know](what-a-restore-cannot-know.md), [where anchors live](anchor-places.md), [dialling](dialling.md), [damage and wrong states](damage.md), [fetching from a peer](choosing-a-source.md), [a log that waits for nothing](log-without-state.md), [voting before old outcomes are fetched](late-archive.md), [history in object storage](history.md), [connections](connections.md), [lost packets](lost-packets.md), [one style of encoding](encoding.md) | [the poll](restart-rules.md) |
| memory and disk | [audits of billions](audits-of-billions.md), [a shard's loop](the-shards-loop.md), [the coin table](table-layout.md), [saving that table](checkpoint-scheme.md), [stalls on one disk](disk-stalls.md), [sealed outcomes](sealed-outcomes.md) and [late ones](late-outcomes.md), [a shard near its limit](memory-limit.md), [the backup and the archive](backup.md) | [the log](log-format.md) |
| changing the cluster | [level 3](level-3.md), [the cluster's files and its map](cluster-map.md), [moving ranges](moving-ranges.md), [moving a replica](moving-a-replica.md), [upgrades by levels](levels.md), [certificates](certificates.md), [the facts that a job goes by](choosing-the-facts.md), [what a store may claim](what-a-store-may-claim.md), [the release](installing.md), [the restore](restore.md), [one host's settings](settings.md), [listing credentials](credentials.md) | |
| speed | [one batch interval](one-interval.md), [a shorter one while cores are spare](spare-cores.md), [look-ups that stay out of the log](look-ups.md), [messages and wake-ups](messages-and-wake-ups.md), [BBR and batches](bbr.md), [a validator's CPU](validator-cpu.md), [batches as columns](columns.md), [locks in the index](locks-in-the-index.md), [what shards cost in a cluster](shards-cpu.md), [columns on the wire](columns-on-the-wire.md), [a coordinator of lots](lots.md), [signatures with AVX2](avx2.md), [P-256 in lanes](p256.md), [hints for signatures](hints.md), [a flat profile](a-flat-profile.md), [sizing](sizing.md), [the large size](the-large-size.md), [slow audits](audits.md) | [CPU](cpu.md), [eight signatures at a time](signatures.md) |
| measuring | [phones, payees and many providers](phones.md), [where the time goes](where-the-time-goes.md), [lots on separate machines](lots-on-machines.md), [climbing to the large size](climbing.md), [the last runs](the-last-runs.md), [the load generator](load-generator.md), [a cheaper lab](cheaper-lab.md), [making faults on one machine](local-faults.md), [faults of scarcity](scarcity.md) | |
| testing | [the simulator](simulator.md), [testing the restart rule](testing-the-restart-rule.md), [one workload for all tests](one-workload.md), [checking a history](checking-histories.md), [planted bugs](planted-bugs.md), [quick tests and CI](ci.md), [an attack on single machines](second-attack.md) | |
| the code | [the layout of the tree, its words and its size](tree.md), [parts that own their state](seams.md), [a shorter manual](a-shorter-manual.md) | |

## Checks

- [The independent check](independent-check.md) judges each promise from what clients sent and were told, also [at the peak and through a restore](checking-the-peak-and-restores.md).
- [A check of credit, the columns and the rules for leaders](checking-credit-and-columns.md) found no wrong answer, and two collapses where cores were short.
- [A check of level 3](checking-level-3.md) covers the upgrade to it, a restore, and the banks.
- [A check of the final code](checking-the-final-code.md) adds datagrams, questions on streams, and robbed machines.
- [The promises](promises.md) is the frozen list of them, with the latest verdict on each.
- [A review of the protocol](protocol-review.md) was made by someone who wrote none of it.
- Second readers have tried [the restart rule](anchors-review.md), [the wallet](wallet-review.md), [the operator's work](operations-review.md), [the hot path and the stamps](hot-path-review.md), [lots, columns and slices](lots-second-reading.md), [turns and delivery](turns-second-reading.md), [entries that go ahead and named look-ups](ahead-second-reading.md), [our server of HTTP/2](h2-second-reading.md), [hints, the client and the gateway](front-second-reading.md), [datagrams and the take-over](datagrams-second-reading.md), [the licence, the archive in S3 and the long log](licence-second-reading.md), [the shard's loop](loop-second-reading.md), [the last cures and the steering](losses-second-reading.md), [the bank's service](service-review.md) and [the backup](backup-review.md).
- Others have read [the changes to replication](replication-review.md), and tried [the restore](restore-attack.md), [format 3](format-attack.md), and [an upgrade and a rotation from the manual](operator-trial.md).
- The last reviews were of [the coin key, audits, wallets and P-256](last-review.md), of [failover and flow control](failover-review.md), and [a newcomer's trial](newcomer-trial.md).
- The designs of [the stamps](stamps-review.md), [format 3](format-review.md) and [the restore](restore-review.md) were reviewed before they were built.
- [The open leads](open-leads.md) are suspicions that nobody has yet shown or refuted.
- [The documents' caveats](caveats.md) each have a verdict.
- [What five sites cannot prevent](five-sites.md) checks the three arguments that no design could do better.
- [The bugs from 44 on](bugs) have a file each, and one page sums up [what their fixes cost](costs-of-the-fixes.md).
- [Bugs](bugs.md) lists each earlier bug and what found it, and the fault tests that were changed up to b6a3db1.
- [Changed tests](changed-tests.md) lists every test changed since then, with a second reader's verdict.

## Runs

- [The baseline](runs/baseline.md), at f79bb78.
- [Every run of the first version](runs/first-version-runs.md), up to d15d0f1.
- [Real processes under faults](runs/chaos.md), [rare slow seconds](runs/bad-seconds.md) and [large clusters](runs/scale.md), in the first version.
- [Faults at the peak, on separate machines](runs/faults-at-the-peak.md), at about 6141929.
- [Faults, recovery and growth on separate machines](runs/separate-machines.md), from f4573d5 on.
- [The figures that bccdaaf2 published](runs/up-to-bccdaaf2.md).
- [The peak, before and after the fixes for lost data](runs/after-the-restart-rule.md).
- [The peak, before and after the one queue](runs/after-the-one-queue.md).
- [The brief's full size](runs/full-size.md) and [millions of payments a second](runs/millions.md), on separate machines.
- [The peak, before and after the work on failovers](runs/after-the-failover-work.md).
- [The peak, before and after the fixes to 1bac1a95](runs/after-1bac1a95.md).
- [An hour at full size](runs/hour.md), and [changes and recoveries under load](runs/changes-and-recovery.md).
- [The figures that were published up to ba8cb13d](runs/up-to-ba8cb13d.md).
- [The final code](runs/the-final-code.md), against the release 1952eb96 and the first version, on one quiet machine.
