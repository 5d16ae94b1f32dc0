# The bugs, from 44 on

Each file says how a bug showed, what caused it, how it was mended, which test shows it, what the fix cost, and what a second reader's attack on the fix found.
Bugs 44 to 92 come from the third outside trials, of f4573d5. Those up to 755 were found while mending them. From 800 on they come from the outside tests of 1bac1a95, whose list gives the ids with X and K. Earlier bugs are in [one table](../bugs.md).
[One page](open.md) lists all that is still open, worst first. [The known issues](../../docs/known-issues.md) give the worst for users.

| | what happens | state |
|---|---|---|
| [44](44-restored-backup-passes-for-the-original.md) | A backup that is restored over its directory passes for the original | mended |
| [45](45-lost-log-goes-unnoticed.md) | A running replica never notices that its log or manifest is gone | mended |
| [46](46-redeem-loses-its-change.md) | A redeem settles, and the wallet loses its change | mended |
| [47](47-stale-wallet-sells-twice.md) | A wallet that has lost history sells twice for one receipt, and pays a request twice | mended |
| [48](48-salvage-pays-twice.md) | A salvage pays refunds and requests twice, forgets refunds, and drops coins | mended |
| [49](49-wallet-misreports-payments.md) | The wallet calls a settled payment unsent, not made or failed, and a cancelled one paid | mended |
| [50](50-replica-on-another-sites-host.md) | A replica can be moved to another site's host | mended |
| [51](51-false-status.md) | The status counts cut-off sites as spare, and takes its own troubles for the cluster's | mended |
| [52](52-flipped-bit-in-an-attempt.md) | One flipped bit in a leader's attempt confirms a second spend, or undoes a confirmed payment | mended |
| [53](53-flipped-bit-in-a-leaders-counters.md) | One flipped bit in a leader's counters does harm that no restart mends | mended |
| [54](54-confirmed-payment-called-expired.md) | One flipped bit in the list of sealed files calls a confirmed payment expired | mended |
| [55](55-one-replicas-word.md) | Three answers rest on one replica's word | mended |
| [56](56-copied-directories-stop-a-group.md) | Three copied directories stop a group for good, and the originals do not help | mended |
| [57](57-new-host-discards-its-identity.md) | A moving replica's new host discards an identity that its group needs | mended |
| [58](58-power-cut-hides-damage.md) | A power cut hides damage to the last synced record | mended |
| [59](59-killed-wallet-create.md) | A killed `wallet create` leaves a wallet whose phrase nobody saw | mended |
| [60](60-wrong-state-becomes-the-only-one.md) | A wrong state can become the only one | mended |
| [61](61-returning-sites-stop-payments.md) | When two sites return, all payments stop, though the other three never failed | mended |
| [62](62-returning-majority-is-flooded.md) | A majority that returns confirms nothing for minutes, because copies of the log fill its links | mended |
| [63](63-one-fault-at-the-peak.md) | At the peak, one fault costs up to 31 s | **partly mended** |
| [64](64-split-votes.md) | Two candidates split every vote, and a group has no leader for minutes | mended |
| [65](65-moved-replica-has-the-only-log.md) | A moved replica has the only new log, but may not lead until the map puts it in service | mended |
| [66](66-endless-hand-over.md) | A moving replica's old host hands over for ever | mended |
| [67](67-wrong-replica-disputes-the-right-one.md) | A replica that knows it is wrong keeps the right one in dispute | mended |
| [68](68-no-witness-after-crashes.md) | Payments wait without end for a witness | mended |
| [69](69-doubt-answered-last.md) | The Go client answers the payments that were in doubt almost last | mended |
| [70](70-rivals-in-an-outage.md) | While a shard is away, a client with no money delays everyone else | mended |
| [71](71-validators-stop-their-timers.md) | After a failover and a shard's outage, validators neither repeat a lost payment nor give it up | mended |
| [72](72-leader-that-cannot-serve.md) | A leader that cannot serve stays | mended |
| [73](73-group-waits-for-a-load.md) | A group waits for a returning replica to load its coins, though it needs only its disk | mended |
| [74](74-wiped-replica-never-rejoins.md) | A wiped replica never rejoins if the links' delay varies | mended |
| [75](75-scarce-processors.md) | With scarce processors, a burst or a stall costs leaders, and a backlog lasts | **partly mended** |
| [76](76-connection-heard-but-not-read.md) | A connection that is heard but not read holds its payments for 30 s | mended |
| [77](77-repairs-that-never-end.md) | Repairs that never end | mended |
| [78](78-drains-and-slow-audits.md) | Drains never end, and audits wait over 30 s behind a crawling one | mended |
| [79](79-wallets-stop.md) | Wallets stop under a provider's limits, commands hang, and a kill locks out a sound store | mended |
| [80](80-short-of-descriptors-ignores-sigterm.md) | A replica that starts short of descriptors ignores SIGTERM | mended |
| [81](81-costly-handshakes.md) | A stranger stops payments with costly TLS handshakes | mended |
| [82](82-callers-exhaust-memory.md) | A few callers exhaust a validator's memory, and an operator a shard's | mended |
| [83](83-revocation-fails.md) | Revocation fails in five ways | mended |
| [84](84-stolen-validator.md) | A stolen validator takes every coin, and hides made money from every audit | mended |
| [85](85-one-sites-denial.md) | One cut-off site's "permission denied" shuts a provider out of the other four | mended |
| [86](86-small-holes.md) | A new provider has no limit, a silent stranger is held too long, and old toolchains are admitted | mended |
| [87](87-recovery-test-in-ci.md) | `TestTheClusterRecoversByItself` fails in CI | mended |
| [88](88-failing-seeds.md) | Fresh seeds of the simulator fail now and then | **partly mended** |
| [89](89-stepped-clock.md) | A step of the machine's clock makes the checker report early expiries | mended |
| [90](90-simulators-blind-spots.md) | The simulator passes clusters that are broken | mended |
| [91](91-checker-passed-false-records.md) | The independent checker passed falsified records, and a run that missed the two seconds | **partly mended** |
| [92](92-tests-that-pass-by-luck.md) | Four tests pass only by their seed, the quick tests take too much memory, and CI never runs the tests of open bugs | mended |
| [93](93-chain-of-evictions.md) | At the peak, leaders are evicted in a chain although no site is down | **partly mended** |
| [94](94-chains-of-failed-leaders.md) | Beside two faulty sites, the other three sometimes take over 10 s | mended |
| [95](95-three-faulty-copies.md) | A group stops for good if two disks are lost beside a replica with wrong memory | mended |
| [96](96-stuck-job-looks-healthy.md) | The status is healthy beside a job that is stuck | mended |
| [97](97-two-revoked-validators.md) | Two revoked validators can fool a client that starts while two other sites do not answer | mended |
| [98](98-slow-cluster-loses-its-leader.md) | With round trips of seconds, a sound leader is replaced, and a payment waits over 30 s | mended |
| [99](99-flipped-bit-at-a-validator.md) | A flipped bit at a validator loses a coin | mended |
| [100](100-backup-copied-over-running-replica.md) | A backup that is copied over a running replica goes unnoticed | mended |
| [101](101-slow-hand-over.md) | A planned hand-over delays payments by up to 360 ms, where our test allows 250 | **open** |
| [102](102-poll-gives-up-on-a-sound-holder.md) | A poll gives up on a sound site that is still passing its log on, and a committed entry is lost | mended |
| [103](103-walled-off-followers-look-spare.md) | The status counts replicas as spare that no other group can reach | mended |
| [104](104-hand-over-looks-critical.md) | The status can be critical during a routine hand-over | mended |
| [105](105-leaders-killed-without-pause.md) | Doubt outlasts 30 seconds while every new leader is killed | **open** |
| [106](106-starved-validator-says-try-again.md) | A starved validator takes its own silence for a cut, and tells an honest provider to try again | mended |
| [107](107-lone-payment-is-shed.md) | A provider's only payment is refused as an overload | mended |
| [108](108-admitted-payment-expires.md) | An admitted payment expires, because a client with no money has many payments waiting | mended |
| [109](109-flipped-bit-is-saved.md) | One flipped bit makes a save drop or misplace old outcomes | mended |
| [110](110-bundle-unpacked-again.md) | A replica whose bundle is unpacked again votes with no memory, and a coin is spent twice | mended |
| [111](111-validator-with-a-wrong-genesis.md) | A validator with a wrong genesis starts, and calls valid payments invalid | mended |
| [112](112-failed-leader-wins-every-poll.md) | A leader that can commit nothing wins every election, while another site loads | mended |
| [113](113-queued-entries-keep-a-leader-alive.md) | Entries that wait in a queue keep a leader alive that has stepped down, and nobody is elected | mended |
| [114](114-hung-connections-at-the-leading-site.md) | When some connections at the leading site hang, payments at sound sites wait for 13 s | mended |
| [115](115-load-beside-a-lost-lane.md) | Beside a site that gets no entries, a group waits for restarted replicas to load | mended |
| [116](116-tall-burst-costs-leaders.md) | A tall burst at the peak costs leaders, though nothing has failed | mended |
| [117](117-large-uncommitted-tail.md) | After a power cut, a group sends one replica's large uncommitted log ten times over before it commits | mended |
| [118](118-poll-waits-for-a-faulty-holder.md) | After a restart, three sound sites wait for minutes for the log of a site whose link is bad | mended |
| [119](119-burst-evicts-a-shards-leader.md) | A burst on thin links evicts a shard's leader about once in ten | mended |
| [120](120-restart-on-a-slow-network.md) | On a slow network, a restart stops a group for good | mended |
| [121](121-forgotten-vote-is-cast-again.md) | A replica whose disk has gone back votes twice in one term, and two leaders commit | mended |
| [122](122-another-logs-files.md) | A replica takes another replica's log for its own, and passes it on | mended |
| [123](123-flap-in-step-with-heartbeats.md) | A link that flaps in step with the heartbeats hides a holder from a poll, and a committed entry is lost | mended |
| [124](124-unfinished-move-keeps-damaged-replicas-out.md) | Damaged replicas wait for ever beside a move that the map has not ended | mended |
| [125](125-equally-slow-disks.md) | Equally slow disks at all sites stop a group | mended |
| [126](126-audits-on-a-slow-network.md) | With round trips of three seconds or more, no audit ever ends | mended |
| [127](127-voter-has-not-heard-of-the-poll.md) | A sound voter that has not heard of a poll passes over a newer log, and a committed entry is lost | mended |
| [128](128-spare-sites-leave-no-client.md) | The status counts a site as spare without which no client could start | mended |
| [129](129-failed-stat-stops-a-replica.md) | A look at the directory that fails is taken for a log that was removed | mended |
| [130](130-drains-on-a-slow-network.md) | With round trips of half a second, no range of coins ever moves | mended |
| [131](131-rankings-that-differ.md) | If the sites' rankings differ, an election splits again and again | mended |
| [132](132-served-store-changes-a-name.md) | A store that is being served takes a name that is not UTF-8 for another | mended |
| [133](133-audit-stays-at-a-cut-off-site.md) | An audit never ends while the first site is cut off from the others | mended |
| [134](134-redeem-with-too-many-signatures.md) | The wallet prepares a redeem that is always invalid, and cannot cancel it | mended |
| [135](135-audit-runbook-cannot-be-followed.md) | The steps for an audit that does not balance cannot be followed | mended |
| [136](136-returning-site-cannot-find-the-map.md) | A site that was away while two others moved never learns the map | mended |
| [137](137-move-within-a-host.md) | After a restart during a move within one host, the replica that has the vote is not started | mended |
| [138](138-bundle-of-a-new-replica-unpacked-again.md) | Unpacking a new replica's bundle again stops the replica at its next start | mended |
| [139](139-version-was-not-raised.md) | Releases that cannot read each other's messages have the same version | mended |
| [140](140-status-goes-by-an-old-map.md) | The status says that coins are missing when only the map's replicas hang | mended |
| [141](141-moved-validator-opens-a-port.md) | A validator that was moved while it was down opens its successor's port | mended |
| [142](142-renumbered-validators.md) | Changing the validators' hosts in the cluster file, as documented, shuts providers out | mended |
| [143](143-client-shares-a-wrong-clock.md) | A wrong clock at one site stops the payments of a command that runs there | mended |
| [144](144-scrub-reads-the-cache.md) | A real node's scrubs read the page cache, so damage on the device goes unseen | mended |
| [145](145-file-cannot-be-opened.md) | A file that the device fails to open ends the replica, and is never mended | mended |
| [146](146-node-dies-with-its-logs-reader.md) | A node dies at its next line of log, once nobody reads its standard error | mended |
| [147](147-manifest-of-another-length.md) | A manifest that has lost or gained a few bytes counts as lost, though its first copy is whole | mended |
| [148](148-every-log-lacks-another-entry.md) | A group stops for good if each replica has lost a different committed entry | mended |
| [149](149-serve-deletes-a-neighbour.md) | Serving a store deletes a file beside it, and one failed accept ends the serving | mended |
| [150](150-false-alarm-on-a-slow-network.md) | On a slow network the status is critical, though every payment settles | mended in part |
| [151](151-pause-is-too-short-under-load.md) | Under load, with round trips of 0.3 to 0.4 s, a drain's moves are called off again and again | mended |
| [152](152-map-stands-still-on-a-slow-network.md) | On a slow network jobs stand still, and no credential can be revoked | mended |
| [153](153-no-dial-over-a-second.md) | With real round trips of over a second, no connection between nodes can be opened | mended |
| [154](154-one-validator-hides-its-site.md) | A client gives up on a site at which one validator of several is down | mended |
| [155](155-new-host-is-refused-in-a-loop.md) | A moving replica's new host is refused, and dials again, hundreds of times | mended |
| [156](156-no-client-on-a-slow-network.md) | With round trips of over three seconds, no client can start | mended |
| [157](157-old-store-calls-its-mirror-old.md) | An old copy of a store calls the latest mirror an old copy | mended |
| [158](158-no-hand-over-on-a-slow-network.md) | On a slow network, a leader that is moving or cannot reach a shard never hands over | mended |
| [159](159-log-is-never-compacted.md) | After an old file of the log was empty or could not be opened, the log is never compacted again | mended |
| [160](160-quiet-shard-restarts-slowly.md) | A shard that has had light traffic for hours restarts slowly | mended |
| [162](162-poll-ends-before-connections-open.md) | A poll ends before a far holder's connections have opened, and a confirmed payment is lost | mended |
| [163](163-own-traffic-hides-a-thin-holder.md) | After a restart, the cluster's own traffic hides a holder behind a thin link, and a confirmed payment is lost | mended |
| [164](164-segment-cut-between-records.md) | An old file of the log that is cut exactly between two records counts as lost promises | mended |
| [165](165-abandoned-mirror-is-trusted.md) | A change of mirror that is killed leaves a mirror that a restore trusts | mended |
| [166](166-too-old-passes-for-cancelled.md) | A payment that is too old to say passes for cancelled, or for rejected | mended |
| [167](167-mirrors-path-is-changed.md) | A mirror's path that is not UTF-8 is saved as another | mended |
| [168](168-merge-voids-an-order.md) | The merge before a large payment spends the coins of a prepared order | mended |
| [169](169-balance-wraps.md) | A wallet's balance wraps round above 2^64 | mended |
| [170](170-refounding-takes-back-a-revocation.md) | Founding the map again takes back a revocation that nearly every node has saved | mended |
| [171](171-rare-audits-run-without-a-pause.md) | Audits that should be decades apart run without a pause | mended |
| [172](172-validator-that-cannot-start-is-swapped-in.md) | A move retires a working validator for one that cannot start | mended |
| [173](173-two-foundings-both-succeed.md) | Two foundings of the map at once both succeed, and a revocation then has no effect | mended |
| [174](174-small-clock-error-and-a-short-window.md) | A small clock error stops a client's payments if the admission window is short | mended |
| [175](175-two-mirrors-restore.md) | A change of mirror that is killed near its end leaves two mirrors that a restore trusts | mended |
| [176](176-mirror-under-a-symbolic-link.md) | A mirror whose path goes up from a symbolic link is made in another place | mended |
| [177](177-stale-wallet-lists-a-paid-refund-as-owed.md) | A stale wallet lists a refund that it has paid as owed | mended |
| [178](178-orders-made-void-without-need.md) | A failed redeem, or a payment that needs one order's coin, makes another order void | mended |
| [179](179-status-says-try-again.md) | `kestrel wallet status` says "try again" of a payment that may have settled | mended |
| [180](180-leaders-lost-on-a-slow-network.md) | With round trips of seconds, the loss of the leaders leaves a payment in doubt for over 30 s | **open** |
| [181](181-slow-flaps-delay-a-hand-over.md) | Beside a site whose link comes and goes, a leader that cannot reach another site is late to hand over | mended |
| [182](182-site-that-cannot-vote-takes-the-slack-away.md) | A near replica that cannot vote stops a group whose third voter is far away | mended |
| [183](183-interrupted-poll-passes-over-a-far-holder.md) | A poll that is interrupted passes over a far holder, and a confirmed payment is lost | mended |
| [184](184-breaking-link-holds-up-a-poll.md) | A connection that is reset every few seconds holds up a poll for good | mended |
| [185](185-serve-removes-its-successors-socket.md) | A `Serve` that ends late removes its successor's socket | mended |
| [186](186-failed-founding-takes-effect-later.md) | A founding of the map that failed takes effect later, and undoes a revocation and a shard | mended |
| [187](187-founding-from-the-rival-that-answers-first.md) | The map is founded again from the rival that answers first, which takes back a revocation | mended in part |
| [188](188-fence-holds-back-a-revocation.md) | After a founding is given up, a confirmed revocation has no effect for a minute | mended |
| [189](189-founding-waits-for-a-quiet-map.md) | Founding the map again never ends while a node hangs and the map keeps changing | mended |
| [190](190-short-window-still-upsets-some-clients.md) | A short admission window still upsets a provider with a very low limit, and one of a second upsets any | mended |
| [191](191-unseen-mirror-is-taken-for-gone.md) | An old mirror that cannot be looked at is taken for gone, and two mirrors restore | mended |
| [192](192-missed-empty-commit-is-never-made.md) | After a kill between two commits, one bad bit takes a sale back in silence | mended |
| [193](193-unwritable-order-holds-a-coin.md) | A redeem whose order cannot be written holds a coin | mended |
| [194](194-older-programs-change-of-mirror.md) | A change of mirror that an older program left halfway ends with two wallets, or with no mirror that restores | mended |
| [195](195-failed-founding-brings-back-a-shard.md) | A founding of the map that failed brings back a shard that was drained | mended |
| [196](196-reset-during-a-poll-passes-over-a-far-holder.md) | One reset of all connections during a poll passes over a far holder | mended |
| [197](197-interruptions-hold-up-a-poll.md) | Beside two silent sites, a poll that keeps being interrupted does not end | mended |
| [198](198-failed-founding-shuts-out-validators.md) | After a founding of the map has failed, clients refuse validators that were moved or added since | mended |
| [199](199-older-programs-mark-shuts-a-store.md) | A mark that an older program left can keep a wallet from starting a third mirror | mended |
| [200](200-three-copies-of-one-state.md) | Three running replicas that are all copies of one state settle nothing until a fourth returns | mended |
| [201](201-reverted-disk.md) | A reverted disk loses a payment, and its coin is spent twice | mended |
| [202](202-cloned-machine.md) | A cloned machine lets both sides of a partition confirm a spend | mended |
| [203](203-standby-from-backup.md) | A standby that is restored from a backup votes beside its original | mended |
| [204](204-missing-mounts.md) | Old directories beneath missing mounts elect a leader | mended |
| [205](205-empty-disks-complete-the-five.md) | One reverted disk beside two unmounted ones loses a payment | mended |
| [206](206-a-disk-that-is-mounted-late.md) | A disk that is mounted late is written over | mended |
| [207](207-one-hosts-retention.md) | One host's file deletes the outcomes at all five sites | mended |
| [208](208-missing-field-gets-a-final-answer.md) | A question with a missing or misnamed field gets a final, wrong answer | mended |
| [209](209-pasted-request-is-paid-again.md) | A request is paid again when it is pasted a little differently | mended |
| [210](210-a-script-pays-twice.md) | A script cannot tell paid from unpaid, and a refund to another address is called confirmed | mended |
| [211](211-old-wallet-file.md) | An old wallet file passes its check, and then sells and pays twice | mended |
| [212](212-wallet-checks-read-the-cache.md) | The wallet's checks read the page cache | mended |
| [213](213-unspendable-payee.md) | The wallet pays to a key that cannot exist, and to the issuer's address | mended |
| [214](214-mistyped-serial.md) | A mistyped serial is reported as revoked | mended |
| [215](215-example-calls-a-paid-coin-rejected.md) | The JavaScript example, run again, calls a paid coin rejected | mended |
| [216](216-settled-redeem-is-ordered-again.md) | The issuer is told to make a settled redeem again | mended |
| [217](217-names-and-large-amounts.md) | One name gives two owners, and JavaScript rounds large amounts | mended |
| [218](218-proxy-may-cache-unspent.md) | A proxy may cache "unspent" | mended |
| [219](219-clocks-ahead-stop-payments.md) | Three clocks that are far ahead stop payments for as long as their error | mended |
| [221](221-every-connection-needs-a-name-server.md) | Every new connection needs a name server | mended |
| [222](222-stalled-log-freezes-leaders.md) | A log collector that stalls freezes each new leader | mended |
| [223](223-seeded-move.md) | A move whose new host was given a copy of the data panics the leaders | mended |
| [224](224-try-again-pages-nobody.md) | "Try again" to every payment pages nobody | mended |
| [225](225-vote-forgotten-at-a-reopening.md) | A replica that has fetched a checkpoint does not repeat its vote | mended |
| [226](226-loading-holder-offers-nothing.md) | After a restart of a whole group, a holder that is loading offers its log to nobody | mended |
| [227](227-slow-candidate-goes-on.md) | A successor that finds itself slow during its pre-vote stands all the same | mended |
| [233](233-checker-missed-a-write-in-a-backup.md) | The simulator reported an entry as committed on two disks, though three held it | mended |
| [234](234-old-directory-barred-the-true-disk.md) | After a reboot with missing mounts, the true disks were barred when they came back | mended |
| [235](235-final-repeat-hid-a-lost-payment.md) | The final reads of a history could pay a lost payment again, and so hide its loss | mended |
| [236](236-scrub-took-a-new-bar-for-damage.md) | A replica that barred itself could report damage on a sound disk | mended |
| [237](237-checker-took-a-whole-log-for-forgetful.md) | The simulator demanded a catch-up of a replica that had forgotten nothing | mended |
| [238](238-leader-pushed-a-long-uncommitted-end.md) | A leader that all five had to follow choked its link with a long uncommitted end | mended |
| [239](239-ready-before-its-bar-was-lifted.md) | A restored replica said that it was ready while its disk still held its bar | mended |
| [240](240-follower-repeated-old-blame.md) | An overloaded follower repeated old blame, and kept the shards' leaders changing | mended |
| [251](251-one-hosts-memory-limit.md) | One host's memory limit refuses the whole cluster's payments | mended |
| [252](252-second-founding.md) | A replica can be founded twice if a surviving peer missed its first founding | mended |
| [253](253-mistyped-names-pass.md) | Other commands succeed for a mistyped name | mended |
| [273](273-an-abandoned-anchor-proves-a-snapshot.md) | A durable anchor that a site has given up proves a snapshot of that moment | mended |
| [274](274-the-word-revives-a-fenced-original.md) | The status asks for the word for a host whose standby has confirmed payments | mended |
| [275](275-anchors-vanish-in-silence.md) | A replica whose directory for anchors has gone drops both anchors, and the status still calls them durable | mended |
| [276](276-the-status-misses-a-new-hosts-vote.md) | During a wait, the status calls a moving site away although its new host has the vote | mended |
| [283](283-a-backup-turns-the-wallet-away.md) | Looking at a backup turns the current wallet away | mended |
| [284](284-a-backup-from-before-the-mirror.md) | A backup from before the first mirror sells twice | mended |
| [285](285-root-locks-the-wallets-user-out.md) | One command by root locks a wallet's user out | mended |
| [286](286-a-passphrase-beside-the-open-phrase.md) | A passphrase is set while the recovery phrase lies beside the store | mended |
| [287](287-no-home-no-note.md) | A job with no $HOME pays twice after its directory is put back | mended |
| [288](288-the-way-back-from-a-lost-file.md) | The commands lead away from the money of a lost wallet file | mended |
| [293](293-longer-retention-ignored-after-a-leap.md) | A longer retention is ignored while log time is ahead | mended |
| [294](294-longer-retention-deletes-at-once.md) | A longer retention, set while the clocks are ahead, deletes every outcome at once | mended |
| [295](295-hosts-file-misread.md) | Two hosts with no comma between them become one | mended |
| [296](296-new-provider-is-denied.md) | A provider is denied just after its credential is issued | mended |
| [297](297-operator-cannot-list-itself.md) | An operator cannot list its own credential | mended |
| [305](305-a-flap-keeps-step-with-all-five.md) | A link that flaps in step with a replica's frames keeps all five from electing | mended |
| [326](326-simulator-seldom-reached-three-planted-bugs.md) | The simulator seldom reached three of its planted bugs | mended |
| [335](335-burst-under-a-high-rating.md) | Under a rating that is far too high, a burst costs leaders | mended for a burst |
| [380](380-one-survey-refuses-a-sound-move.md) | One misleading survey refused a sound move | mended |
| [405](405-a-forgotten-key-pays-again.md) | A key that a wallet has forgotten pays again | mended |
| [406](406-an-owners-name-hangs-the-wallet.md) | An owner's name in a call hangs the whole wallet | mended |
| [407](407-a-list-is-paid-twice.md) | Three slips pay a whole list twice | mended |
| [408](408-a-large-mirror-rots-unseen.md) | Damage to a large mirror goes unseen, and damage that was seen is forgotten | mended |
| [409](409-a-receipt-is-never-delivered.md) | The service says that it delivers a receipt, and never does | mended |
| [410](410-two-sites-are-one-thief-or-no-answer.md) | Two sites' word can be one thief's, or no answer | mended |
| [411](411-an-old-cancellation-makes-a-wallet-stale.md) | A cancellation of version 4 makes a sound wallet stale | mended |
| [412](412-a-formula-after-a-semicolon.md) | A reference can put a formula in a statement, after a semicolon | mended |
| [420](420-flipped-count-passes-a-forgery.md) | One flipped bit in a count passed a forgery | mended |
| [421](421-crowded-keys-look-absent.md) | Keys that crowded one home could look absent | mended |
| [430](430-copies-swamp-the-checkers.md) | Copies swamp the checkers | mended |
| [431](431-garbage-of-ended-calls.md) | Ended calls make a validator's heap four times what is held | mended |
| [432](432-no-early-commit-after-idle.md) | The first payments after a quiet spell have no early commit | mended |
| [435](435-audits-are-slow-beside-two-absent-sites.md) | Audits are slow beside two sites that are dead or rebuilding | mended |
| [445](445-backup-status-claims-all-payments.md) | `backup status` claims all payments of a store with a gap, or with no base | mended |
| [446](446-new-base-keeps-a-damaged-map.md) | The base that follows damage still needs the damaged map | mended |
| [455](455-a-flipped-owner-spoils-an-audit.md) | A flipped bit in a range's owner spoils an audit | mended |
| [460](460-true-disk-called-forgetful.md) | The simulator demanded a catch-up of a true disk that had forgotten nothing | mended |
| [461](461-node-hangs-at-its-start.md) | A node sometimes hangs before its first line of log | **open** |
| [470](470-padding-never-ran.md) | Spare connections were never padded | mended |
| [471](471-look-ups-fill-a-thin-link.md) | A flood of look-ups unseats a shard's leaders on a thin link | mended |
| [480](480-growing-queue-is-never-overloaded.md) | A new leader's queue can grow for ever without counting as overloaded | mended |
| [481](481-backlog-drains-at-a-trickle.md) | A client's backlog drains at a trickle once the path has become longer | mended |
| [495](495-avx2-kernels-need-avx512.md) | The kernels for AVX2 needed AVX-512 | mended |
| [500](500-audit-fills-the-link-between-two-hosts.md) | An audit fills the link between two hosts, and payments wait over two seconds | mended |
| [501](501-one-slow-shard-moves-every-coordinator.md) | With spread leaders, one slow shard moves every coordinator | mended for a slow shard |
| [502](502-the-least-hardware-collapses.md) | The least hardware that `init` accepts collapses under faults, and its audit never ends | that layout is refused |
| [565](565-slow-desk-clock-loses-claims.md) | A slow clock at the restore refuses true claims | mended |
| [566](566-span-from-1970.md) | A coordinator that had yet to start made the span of lost payments begin in 1970 | mended |
| [567](567-retired-authority-signs-records.md) | A retired authority could sign records and claims | mended |
| [568](568-fetch-under-a-retired-authority.md) | The only fetch could be spent on bundles that no node can use | mended |
| [569](569-new-provider-cannot-claim.md) | A provider whose credential was newer than the stored map could not claim | mended |
| [570](570-backup-runs-on-in-the-old-store.md) | After a restore, a backup to the old store ran on and stored nothing | mended |
| [571](571-pending-payment-hides-a-lost-sale.md) | A pending payment hid a lost sale from the recheck | mended |
| [572](572-lost-coin-said-to-be-owed-back.md) | A lost coin was said to be kept, and owed back to its payer | mended |
| [573](573-undoing-drops-inputs.md) | Undoing a lost payment could drop its inputs without a word | mended |
| [574](574-book-keeps-a-lost-redeem.md) | The issuer's book kept a bank's redeem that a restore had lost | mended |
| [575](575-journal-drops-lines-while-its-disk-fails.md) | While its disk failed, the client's journal dropped the payments that had no answer | mended |
| [576](576-recheck-and-reservations.md) | A recheck missed a lost reservation, and a lost capture hid the rest of the next | mended |
| [580](580-operators-question-rejects-a-payment.md) | An operator's mistyped question has a provider told that a good payment is rejected | mended |
| [581](581-damaged-receipt-is-called-rejected.md) | `kestrel payment` calls a confirmed payment rejected if its receipt is damaged | mended |
| [582](582-reissue-admits-a-revoked-provider.md) | `authority reissue` can let a revoked provider in again | mended |
| [583](583-unpack-takes-a-node-back.md) | `kestrel unpack` takes a node that has lost its credential back to its first start | mended |
| [584](584-unpack-takes-another-hosts-bundle.md) | `kestrel unpack` takes another host's bundle, or takes a host's directory for a bundle | mended |
| [585](585-killed-step-spoils-a-bundle.md) | A step of a rotation that is killed spoils a bundle, even once it is run again | mended |
| [586](586-rotation-cannot-go-on.md) | A slip at `authority begin` can be mended only by stopping payments | mended |
| [587](587-old-offline-directory-is-used.md) | An old or mistyped `offline/` is used without a word | mended |
| [588](588-stolen-key-replaces-a-stolen-key.md) | A stolen authority can be replaced by a key that was stolen with it | mended |
| [589](589-monitor-displaces-an-operator.md) | A monitor can close an operator's connections | mended |
| [590](590-upgraded-host-lacks-the-target.md) | After an upgrade from bccdaaf2, the manual's rotation never ends | mended |
| [591](591-revoked-holder-has-another-credential.md) | A holder that is revoked by serial during a rotation can still call, and nothing says so | mended |
| [592](592-running-backup-is-called-silent.md) | A backup that runs is called silent for most of a rotation | mended |
| [593](593-finalising-stops-the-backups.md) | An upgrade that follows the manual stops the backups | mended |
| [595](595-token-about-to-end.md) | A merchant takes a reservation that is about to end | mended |
| [596](596-two-owners-share-a-device.md) | Two owners with one device both receive one coin | mended |
| [597](597-salvage-spends-a-reservation.md) | A salvage puts a reserved coin into the merchant's balance | mended |
| [598](598-salvage-forgets-a-device.md) | A salvage that loses one row drops all of a device's coins | mended |
| [599](599-rest-after-a-restore.md) | `reclaim` says that money has come back which a restore has lost | mended |
| [600](600-lost-capture-is-misreported.md) | `recheck` lists a lost capture as money paid | mended |
| [601](601-lineage-from-an-unsigned-order.md) | An unsigned copy of a succession leaves a wallet unable to mint | mended |
| [602](602-two-tokens-one-prefix.md) | A reservation's token begins like a caller's secret | mended |
| [610](610-offer-without-its-term.md) | An offered log told of a commit without its term | mended |
| [630](630-late-blame.md) | Blame that waits in a thin link unseats the shards' next leaders | mended |
| [640](640-slow-drain-after-a-return.md) | With busy cores, the leaders' return leaves a backlog for over two seconds | mended |
| [660](660-a-base-crowds-out-the-logs.md) | A base crowds the logs off the backup's link | mended |
| [661](661-a-group-waits-for-a-lagging-replica.md) | With all five sites back, a group waits minutes for a replica that had fallen behind | **open** |
| [680](680-pre-votes-counted-by-another-rule.md) | Pre-votes were counted by another rule than votes | mended |
| [681](681-longer-retention-under-clocks-that-stay-ahead.md) | A longer retention is ignored while every clock is ahead | mended |
| [682](682-backup-behind-lagging-replicas.md) | A backup calls itself current by the word of two replicas that lag | mended |
| [683](683-new-store-under-a-mount.md) | A backup begins a new store on a file system that is not mounted | mended |
| [684](684-corrected-list-pays-again.md) | A corrected copy of an unfinished list pays its lines again | mended |
| [685](685-groups-move-out-of-step.md) | Groups that blame one another go round the sites out of step | mended |
| [695](695-a-mint-after-expect.md) | The old holders could mint just after `issuer expect` | mended |
| [696](696-hand-overs-after-a-power-cut.md) | After a power cut on scarce processors, new leaders hand over again and again | **partly mended** |
| [697](697-the-checks-clones-never-started.md) | The independent check's clones never started | mended |
| [698](698-a-wait-at-the-end-of-a-call-off.md) | Payments waited, and the status was critical, at the end of a call-off | **open** |
| [699](699-false-alarms-around-a-restore.md) | The independent check raises two false alarms around a restore | mended |
| [710](710-fetch-into-an-old-bundle.md) | A restore mixed its nodes into a bundle of the old cluster | mended |
| [711](711-advice-for-a-pending-payment.md) | The advice for a pending payment led to another owner's wallet | mended |
| [712](712-a-mistyped-cursor-was-data-loss.md) | A mistyped cursor was reported as lost data | mended |
| [730](730-running-clients-kept-the-stolen-coin-key.md) | Running clients went on using the old coin key | mended |
| [731](731-restore-with-a-stale-coin-key.md) | A restore with a stale `offline/` dropped true claims | mended |
| [732](732-killed-coin-key-add-spoiled-a-bundle.md) | A killed `coin-key add` spoiled a bundle | mended |
| [750](750-long-blame-breaks-the-meeting.md) | After long blame, groups miss one another again | **partly mended** |
| [751](751-wrong-clocks-name-the-site.md) | Two wrong clocks could name the site at which groups meet | mended |
| [752](752-blame-lengthens-the-probation.md) | Long blame kept leaders from their preferred site for hours | mended |
| [753](753-losses-that-follow-the-lead.md) | Lost packets that follow the load moved the lead every second | mended |
| [754](754-patience-outlasts-the-overload.md) | After an overload, a client was slow to leave a lost site | mended |
| [755](755-overtaken-entry-evicts-a-sound-leader.md) | With round trips of seconds, a sound leader was still evicted now and then | mended |
| [800](800-lost-list-pays-again.md) | A list that a restore lost pays again under its old key | mended |
| [801](801-forgotten-key-pays-a-request.md) | A forgotten key pays a request again | mended |
| [802](802-two-lists-pay-one-line.md) | Two lists pay one line | mended |
| [803](803-lost-order-settles-as-a-repeat.md) | A lost order settles anew, and is called a repeat | mended |
| [804](804-token-repeat-is-unchecked.md) | A repeat of TakeToken is not checked | mended |
| [805](805-forgotten-capture-is-called-rejected.md) | A forgotten capture is called rejected | mended in part |
| [806](806-deadline-by-the-hosts-clock.md) | A deadline goes by the host's clock | mended |
| [807](807-redeem-cannot-be-cancelled.md) | After a succession a redeem cannot be cancelled | mended |
| [808](808-cancel-hides-the-balance.md) | A cancel hides the balance | mended |
| [809](809-cancel-fills-the-disk.md) | Repeats of a cancel fill the disk | mended |
| [810](810-anothers-redeem-is-booked.md) | Another wallet's redeem is booked | mended |
| [811](811-spent-coin-is-listed-as-lost.md) | A recheck lists a good sale as lost | mended in part |
| [812](812-early-capture-spoils-later-ones.md) | An early capture spoils all later ones | mended |
| [813](813-cancel-unpays-a-sale.md) | After a restore, a cancel unpays a good sale | mended |
| [814](814-paid-key-is-called-rejected.md) | An old copy calls a paid key rejected | mended |
| [815](815-list-is-half-paid.md) | A list is paid in part without the money, or with a bad line | mended |
| [816](816-list-reports-last-month.md) | An unfinished list is answered with last month's receipts | mended |
| [817](817-pruned-reclaim-hides-the-rest.md) | A reclaim that is too old to say hides the rest | mended |
| [818](818-old-key-unpays-the-outcomes.md) | A refused list calls lines unpaid that a later one has paid | mended |
| [819](819-unfinished-list-holds-up-others.md) | A list that cannot finish holds up every later one | mended |
| [830](830-ditto-marks-drop-payees.md) | Ditto marks drop payees from a list | mended |
| [831](831-comma-splits-an-amount.md) | An unquoted `1,250.00` is paid as 1.00 | mended |
| [832](832-wrong-column-is-paid.md) | Another column is taken for the amount | mended |
| [833](833-no-note-is-kept.md) | A wallet that can keep no note pays twice after its directory is put back | mended |
| [834](834-former-issuer-is-paid.md) | A payment to a former issuer is confirmed, and no wallet can spend it | mended, for the wallet |
| [835](835-bare-ref-is-called-rejected.md) | `kestrel payment` calls a mistyped ref rejected | mended |
| [836](836-order-booked-early.md) | An order is booked at its first submission | mended |
| [837](837-pay-mjs-says-unpaid.md) | `pay.mjs` exits with "not paid" for a confirmed payment | mended |
| [838](838-damaged-lineage.md) | A damaged copy of an order makes the sound copy fail too | mended |
| [839](839-authorities-too-long.md) | `issuer recover` fails once the lineage is long | mended |
| [840](840-log-reader-ends.md) | The backup and the service die with the reader of their log | mended |
| [841](841-receipts-on-a-dead-connection.md) | A receipt is posted again and again on a dead connection | mended |
| [842](842-service-keeps-old-certificate.md) | The service serves its expired certificate after a renewal | mended |
| [843](843-signature-taken-for-utf-16.md) | A phone's signature is refused if it begins like a byte order mark | mended |
| [844](844-decimals-taken-for-minor-units.md) | The service takes "25.00" for 25 minor units | mended |
| [845](845-small-answers-of-the-service.md) | Five small wrong answers of the service | mended |
| [846](846-mirror-returns.md) | A mirror that returns after a restore without it pays and sells twice | mended in part |
| [847](847-missing-index-means-zero.md) | `Coins` answers about another coin if a question leaves out `index` or `keyVersion` | mended |
| [848](848-receipt-url-changes.md) | `Pay` says "delivering" for a new `receiptUrl`, and never posts there | mended |
| [849](849-stale-service-swallows-receipts.md) | A stale service takes receipts that its latest copy never gets | mended |
| [850](850-late-after-a-restore.md) | After a restore, a request that was paid in time is called late | mended in part |
| [851](851-no-proofs-after-add-coordinator.md) | An idle validator gives no proofs after `add-coordinator` | mended |
| [852](852-no-proofs-on-slow-links.md) | No site gives a proof once round trips pass a second | mended |
| [860](860-backup-misses-a-shards-life.md) | A backup that missed a shard's whole life is called sound | mended |
| [861](861-backup-writes-without-its-store.md) | A backup writes to the host's own disk when its store is not mounted | mended |
| [862](862-prune-trusts-an-altered-base.md) | Pruning removes good bases beside an altered one, and a restart ends alarms | mended |
| [863](863-backup-is-current-by-unapplied-logs.md) | A backup calls itself current while its replicas lag behind their disks | mended |
| [864](864-stalled-listing-hangs-the-backup.md) | One stalled listing hangs the backup and its commands | mended |
| [865](865-root-shuts-out-the-stores-owner.md) | One pruning by root shuts the store's owner out | mended |
| [866](866-large-object-is-cut.md) | An object of over 64 MiB is written whole and read cut short | mended |
| [867](867-prune-removes-a-builds-files.md) | Pruning removes files that a build uses | mended |
| [868](868-bases-share-a-damaged-volume.md) | Later bases share a damaged volume | mended |
| [869](869-drained-shard-may-lack-its-end.md) | The plan doubts the end of a drained shard's log | mended |
| [870](870-backup-stalls-on-long-round-trips.md) | A backup stalls over long round trips | mended, but for [1721](1721-interrupted-base-never-ends.md) |
| [871](871-rotation-forgets-a-dead-backup.md) | A rotation, or a new founding of the map, ends the alarm for a dead backup | mended |
| [872](872-backup-stays-on-an-old-map.md) | A backup stays on an old map, and is called sound | mended |
| [873](873-restart-drops-a-backups-log.md) | A replica that restarts drops the log that a stopped backup needs | mended in part |
| [880](880-replacing-the-authority-takes-the-map-back.md) | Replacing the authority takes the map back to an old version | mended |
| [881](881-sites-are-called-spare-whose-checkers-are-needed.md) | The status calls a site spare whose checkers are the only ones that work | mended |
| [882](882-a-third-checker-is-never-used.md) | Replacing the checkers stops payments | mended |
| [883](883-one-node-holds-up-a-job.md) | One node that is partly cut off holds up a job for ever | mended, but for the cases at the end |
| [884](884-the-status-is-critical-while-test-payments-settle.md) | The status is critical while its own test payments settle | mended |
| [885](885-small-faults-of-jobs-and-bundles.md) | Small faults of jobs and bundles | mended |
| [886](886-a-new-disk-loses-the-choice-of-anchors.md) | A new disk loses the choice of anchors | mended |
| [887](887-the-status-and-alerts-miss-faults-of-disks-and-clocks.md) | The status and the alerts misjudge some faults of disks and clocks | mended |
| [900](900-journal-loses-confirmations.md) | The Go client's journal loses confirmed payments | mended |
| [901](901-lost-mint-hides-a-lost-redeem.md) | A lost mint hides a lost redeem from a restore | mended |
| [902](902-short-file-of-claims.md) | An old or short file of claims speaks for its provider | mended, but for a sender that takes no turns |
| [903](903-longer-retention-before-a-finalise.md) | A longer retention is ignored before, and across, a finalise | mended |
| [904](904-power-cut-after-a-move.md) | A power cut just after directories were moved loses them | mended |
| [905](905-old-directory-empties-the-archive.md) | One start on an old directory empties the archive | mended |
| [906](906-old-map-deletes-outcomes.md) | A coordinator with an old copy of the map deletes outcomes | mended |
| [907](907-lost-archives-count-as-spare.md) | Archives that are lost or unreadable count as sound | mended |
| [908](908-backlog-passes-for-the-usual-load.md) | A backlog passes for the usual load, and a burst costs three leaders | mended |
| [909](909-new-disk-after-a-restore.md) | After a restore, a replica on a new disk never joins | mended |
| [910](910-fetch-beside-a-coin-keys-bundle.md) | A restore's bundles are mixed with those of a coin key, and condemned | mended |
| [911](911-slow-anchors-raise-no-alert.md) | A slow device for anchors is in no metric | mended |
| [912](912-restore-with-a-wrong-clock.md) | A restore believes its machine's clock | mended |
| [913](913-retention-dated-ahead.md) | A retention that is dated ahead lets a later leap delete outcomes | mended |
| [914](914-audit-behind-a-stuck-move.md) | An audit behind a move that is stuck never says "try again" | mended |
| [1000](1000-machine-is-put-back.md) | A wallet whose whole machine is put back pays and sells twice | mended |
| [1001](1001-revoked-token-returns.md) | An old copy of a wallet honours a revoked token | mended, within the limits of [1000](1000-machine-is-put-back.md) |
| [1002](1002-lists-begun-in-an-outage.md) | Two lists that began in an outage both pay their shared lines | mended |
| [1003](1003-give-up-pays-the-list.md) | Giving a list up pays it | mended |
| [1004](1004-edited-list-under-a-new-key.md) | A program's edited copy of an unfinished list pays again | mended in part |
| [1005](1005-last-months-receipts.md) | The file of outcomes has an earlier list's receipts | mended |
| [1006](1006-token-taken-during-its-release.md) | A token is taken while the same wallet releases it | mended |
| [1007](1007-list-is-called-unpaid.md) | A list is said to have no payment | mended |
| [1008](1008-one-owner-holds-up-maintain.md) | One owner's stuck payment holds up every other's | mended |
| [1009](1009-example-takes-one-sites-word.md) | `pay.mjs` believes one validator | mended |
| [1010](1010-restore-beside-an-open-phrase.md) | A wallet shows things without its passphrase | mended |
| [1011](1011-key-dated-afresh.md) | A forgotten key that is dated afresh pays again | mended in part |
| [1012](1012-large-wallet-files.md) | Damage to a large wallet file is found late, or ends the process | mended in part |
| [1013](1013-one-owner-uses-the-ration.md) | One customer can use up its provider's allowance of extra outputs | mended for a customer with one address, as each owner of the service has |
| [1014](1014-wallet-refuses-to-open.md) | A wallet refuses to open after some accidents, and its files never shrink | mended in part |
| [1015](1015-one-page-loses-change.md) | One lost page of a store loses a payment's change | mended |
| [1040](1040-kept-bundles-found-a-second-ledger.md) | Four sites' kept bundles found a second ledger | mended |
| [1041](1041-client-acts-on-a-ledger-that-went-back.md) | A client acts on a ledger that lacks a payment which it saw confirmed | partly mended |
| [1042](1042-full-store-cannot-be-pruned.md) | A full store cannot be pruned | mended |
| [1043](1043-anchors-command-records-nothing.md) | `kestrel anchors` and `kestrel archive` report success and record nothing | mended |
| [1044](1044-no-claims-after-expiry.md) | Nobody can sign claims once the authority has expired | mended |
| [1045](1045-build-drops-a-claimed-succession.md) | A build leaves out a succession that was claimed | mended |
| [1046](1046-build-is-dated-ahead.md) | A build whose clock was ahead sets the new cluster's time | mended, with [1720](1720-restored-time-is-ahead.md) |
| [1047](1047-revoked-provider-is-not-named.md) | The plan does not ask for a revoked provider's claims | mended |
| [1048](1048-kept-bundle-puts-files-back.md) | A kept first bundle puts back its cluster file and credentials | mended, but for hosts behind address translation |
| [1080](1080-admitted-after-a-pause.md) | A paused coordinator confirms payments long after their expiry | mended |
| [1081](1081-settled-order-is-refused.md) | The repeat of a settled order is refused in an outage | mended |
| [1082](1082-void-mint-stays-pending.md) | A mint that is pending when the issuer changes stays pending | mended |
| [1083](1083-old-holders-mint-at-a-silent-coordinator.md) | The old holders can mint at a coordinator that missed `issuer expect` | mended from level 2 on |
| [1084](1084-first-issuer-redeems-again.md) | The first issuer can redeem after it has been replaced | mended in part |
| [1085](1085-absent-shard-stops-a-coordinator.md) | One absent shard makes a coordinator refuse every payment | mended from level 2 on |
| [1086](1086-one-validator-fools-the-issuers-report.md) | One stolen validator can fool `issuer report` | mended |
| [1087](1087-refused-finalise-raises-the-level.md) | A refused `upgrade finalise` raises the level by one | mended |
| [1088](1088-queued-audit-is-slow.md) | An audit that has waited its turn takes 30 s over one coin | mended |
| [1089](1089-two-payments-with-one-tag.md) | Two payments with one tag are both called confirmed | mended from level 2 on |
| [1090](1090-stolen-leader-mints-for-a-former-issuer.md) | A coordinator's stolen leader can mint with a former issuer's keys | partly mended, from level 2 on |
| [1091](1091-leader-without-its-archive-stays.md) | A leader whose archive is away does not hand over | mended |
| [1092](1092-forged-move-number.md) | A forged move number stops all later moves of a shard | partly mended, from level 2 on |
| [1093](1093-old-keys-and-map-spoil-an-audit.md) | A validator whose keys and map have both gone back spoils an audit | mended |
| [1094](1094-unsaved-redeem-holds-its-coins.md) | A redeem whose file was never written holds its coins | mended in part |
| [1120](1120-revocation-is-confirmed-too-soon.md) | A revocation is confirmed while only the map has it | mended in part |
| [1121](1121-connections-outlive-their-credentials.md) | Connections outlive their certificates, and waiting calls their revocation | mended |
| [1122](1122-one-copy-under-a-retired-authority.md) | One copy that a retired authority signed can become the map | mended |
| [1123](1123-console-lets-anyone-in.md) | The console lets in every user of its machine | mended |
| [1124](1124-coin-key-beside-a-job.md) | A new coin key beside a job makes bundles that hosts refuse | mended |
| [1125](1125-killed-founding-spoils-the-bundle.md) | A killed `refound-map` spoils the next run's bundle | mended |
| [1126](1126-where-a-revocation-does-not-hold.md) | Where a revocation still does not hold | open |
| [1127](1127-restart-renews-the-ration.md) | A validator's restart grants each provider a fresh ration | mended |
| [1128](1128-node-with-no-map-bears-one-out.md) | A node with no copy of the map counts as holding the asker's | mended |
| [1129](1129-open-faults-of-the-operators-tools.md) | Open faults of the status, the limits and slow networks | superseded |
| [1160](1160-archive-arrives-after-the-start.md) | An archive that arrives after a restored cluster has started is never taken up | mended |
| [1161](1161-archive-that-hangs.md) | An archive that hangs goes unreported, or holds up a start | mended in part |
| [1162](1162-slow-replica-never-gets-ahead.md) | A replica that is slow to fetch or load a checkpoint never gets ahead | mended, within a bound |
| [1163](1163-source-is-dropped-for-its-own-traffic.md) | A replica keeps dropping the source of its checkpoint | mended |
| [1164](1164-far-replica-never-votes.md) | A wiped replica that is far from the other sites never votes again | mended |
| [1165](1165-second-exec.md) | A node executes its program a second time at each start | mended, but 461 has recurred |
| [1166](1166-panic-waits-for-the-reader.md) | A program that panics hangs while the reader of its log is stalled | mended in part |
| [1167](1167-forgotten-verdict.md) | A directory that is put back forgets that its state was outvoted | no bug |
| [1168](1168-all-disks-fill.md) | All sites' disks fill at once | mended for new clusters |
| [1169](1169-logs-without-a-bound.md) | A log grows without a bound while no second state can confirm it | mended, but for a wait that is forced |
| [1170](1170-frames-larger-than-a-trial.md) | A leader that loses only frames of over 9 KiB stays | mended from level 2 |
| [1171](1171-faults-of-replicas-that-stay-open.md) | Faults of replicas that were read again, and stay open | open |
| [1200](1200-check-misses-a-restores-last-seconds.md) | The independent check misses a double spend in a restore's last seconds | mended |
| [1201](1201-one-failure-of-strace-fails-the-check.md) | One failure of strace fails the independent check | mended, though the failure was not reproduced |
| [1202](1202-check-misses-spare-sites-and-lost-writes.md) | The independent check passes a false count of spare sites, and loses no unsynced write | partly mended |
| [1203](1203-check-blames-the-cluster-for-its-own-slowness.md) | The independent check blames the cluster for its own slowness | mended as far as reading showed |
| [1220](1220-keys-and-records-are-not-durable.md) | A new key, and a restore's record, may not survive a power cut | mended |
| [1300](1300-time-locks-after-a-restore.md) | Time locks open early after a restore | mended, by [1720](1720-restored-time-is-ahead.md) |
| [1301](1301-no-time-from-a-new-host.md) | A coordinator admits nothing while one of its three voters is a new host | mended |
| [1302](1302-young-coordinator-outlasts-the-retention.md) | A coordinator that is younger than the retention keeps outcomes too long | mended |
| [1303](1303-limits-that-no-rule-removes.md) | Wrong memory, a lone wrong state, and a time that stays ahead | open |
| [1304](1304-two-clones-and-a-reboot-hold-up-the-map.md) | A simulated move never ends after two clones and a reboot | mended |
| [1340](1340-groups-miss-their-turns.md) | A wrong clock or slow disks keep groups from moving together | mended |
| [1341](1341-starved-replicas-measure-nothing.md) | Starved replicas never lengthen their timeouts, and keep losing their leaders | partly mended |
| [1342](1342-slow-disks-spoil-elections.md) | On equally slow disks, most elections need several rounds | partly mended |
| [1343](1343-leader-with-half-a-processor.md) | A coordinator's leader that has lost half its processor stays | mended in the simulator |
| [1344](1344-third-slow-leader.md) | The third leader in a row may be slow for 30 s | partly mended |
| [1345](1345-slack-outlasts-slow-links.md) | A failover is slow for half a minute after slow links | partly mended |
| [1346](1346-flipped-timer.md) | A bit that flips in a timer while it is in use stops a leader's work | partly mended |
| [1347](1347-new-host-is-no-source.md) | Three running voters elect no leader, because one is a new host | mended |
| [1348](1348-candidate-is-offered-entries.md) | A candidate is sent the same entry again and again, and declines it each time | mended |
| [1349](1349-simulated-clone-hears-its-own-name.md) | The simulator gives a clone frames under the clone's own name | mended |
| [1380](1380-one-validator-fools-the-client.md) | One stolen validator fools the Go client by default | mended, but for audits |
| [1381](1381-validator-acts-on-a-ledger-that-went-back.md) | A validator acts on a ledger that lacks a payment which it saw confirmed | mended, for a validator that keeps running |
| [1382](1382-coins-under-a-replaced-key.md) | New coins are made under a replaced coin key | mended, but for orders and payments with consents |
| [1383](1383-flood-from-many-addresses.md) | A flood from many addresses keeps providers from connecting | mended, where anything tells the provider from the flood |
| [1384](1384-restarted-client-forgets-revocations.md) | A client that starts again has forgotten who is revoked | mended, for a client that has run before and keeps state |
| [1385](1385-one-caller-fills-a-small-validator.md) | One caller can use up a small validator's memory | mended for one caller |
| [1386](1386-forgeries-double-the-cost.md) | A few forgeries double the cost of everybody's signatures | mended in part |
| [1387](1387-unread-connections-at-several-sites.md) | Connections that are heard but not read hold payments for four seconds | mended, in the sender's model |
| [1388](1388-client-clock-and-addresses.md) | A client misreads the time on slow links or after a step, and misses a moved host | mended |
| [1389](1389-limits-of-the-providers-protocol.md) | Three limits of the provider's protocol | open |
| [1420](1420-fresh-wallet-needs-every-coordinator.md) | A wallet that has just been opened needs every coordinator | mended |
| [1421](1421-service-waits-for-marks.md) | The service's payments take over two seconds at its start, or as two sites vanish | mended in part |
| [1422](1422-order-is-booked-early.md) | An order is booked before it was sent | mended |
| [1423](1423-reclaim-never-ends.md) | A reclaim never finds an old capture under a rate limit | mended |
| [1424](1424-commands-exit-with-one.md) | `receive` and `pay-list` say that nothing happened, when only their output failed | mended |
| [1425](1425-kill-test-depends-on-speed.md) | The test of killed wallets depends on the machine's speed | mended |
| [1426](1426-give-up-through-an-old-service.md) | `pay-list --give-up` pays the list through a service of 1bac1a95 | mended |
| [1427](1427-old-copy-calls-keys-unpaid.md) | An old copy calls paid keys unpaid, in four more ways | mended |
| [1428](1428-old-store-looks-back-a-day.md) | A copy from before the upgrade looks back only a day for marks | mended |
| [1429](1429-crash-leaves-no-mark.md) | A sale gets no mark if the wallet is killed just after it | mended |
| [1430](1430-rejected-order-settles.md) | A rejected order settles after a restore | mended |
| [1431](1431-clock-step-upsets-the-marks.md) | A step of the host's clock makes a store stale, or ends its marks | mended |
| [1432](1432-second-list-waits-and-pays.md) | A second try at a list waits for the first, and then pays it all again | mended |
| [1433](1433-total-does-not-protect-a-list.md) | A list's total does not show its split amounts | mended |
| [1434](1434-fast-clock-stays-in-the-store.md) | One command under a fast clock misdates the books, or stops the wallet | mended in part |
| [1460](1460-status-offers-a-word-that-a-peer-refutes.md) | The status offers a `vouch` that a cut-off peer could refute | mended, but for a limit |
| [1461](1461-fresh-or-very-old-bundles-found-a-second-ledger.md) | Four fresh bundles of `init`, or five old ones, found a second ledger | mended |
| [1462](1462-build-does-not-use-all-its-evidence.md) | A restore passes over evidence of a lost succession, a wrong clock or a short file | partly mended |
| [1463](1463-status-overstates-spare-sites.md) | The status counts on shared machines, removed files and ways that lose jumbo packets | partly mended |
| [1464](1464-fork-hides-a-revocation.md) | A node on one side of a fork admits whom the other has revoked | mended in part |
| [1465](1465-founding-from-parts-of-sites.md) | `refound-map` loses a confirmed revocation if only parts of three sites answer | mended in part |
| [1466](1466-renewed-certificate-stays-good.md) | A renewed node's old certificate stays good | open |
| [1467](1467-retired-authority-extends-a-store.md) | A retired authority can add to a backup's store | partly mended |
| [1468](1468-returning-site-never-learns-the-map.md) | A returning site whose admin ports are blocked never learns of a move | mended |
| [1469](1469-backups-clock-sets-the-restored-time.md) | A slow clock on the backup's host puts a restored cluster's time ahead | mended |
| [1470](1470-status-leaves-ways-untried.md) | The status counts on four kinds of way that it never tried | mended |
| [1471](1471-new-replica-without-a-map-is-never-founded.md) | A new shard that first starts after `authority replace` is never founded | mended |
| [1472](1472-jobs-and-revocations-time-out-on-slow-networks.md) | Jobs stand still, and revocations time out, once round trips take over two seconds | mended in part |
| [1473](1473-small-faults-of-the-operators-tools.md) | Small faults of restores, anchors and rotations | mended in part |
| [1474](1474-status-starves-a-shared-machine.md) | The status costs groups their leaders, and is then critical | partly mended |
| [1475](1475-removed-node-under-a-new-authority.md) | After a change of authority, a removed node's kept directory holds up the next | partly mended |
| [1500](1500-thin-link-changes-source.md) | Behind a thin link, a replica keeps changing the source of its checkpoint | mended in part |
| [1501](1501-overlapping-audits-wait.md) | While a shard is away, overlapping audits take over a minute to say "try again" | mended |
| [1502](1502-nodes-share-a-cgroup.md) | Nodes that share a cgroup each count its whole limit | mended in part |
| [1503](1503-scrub-takes-months.md) | Rot in old outcomes goes unseen for months | mended, within a bound |
| [1540](1540-copies-of-look-ups-swamp-a-shard.md) | Copies of look-ups swamp a busy shard | mended |
| [1600](1600-second-site-doubles-the-work.md) | Asking a second site doubles the work, so one machine misses the peak | mended at level 2, but for some waits |
| [1601](1601-ledger-check-holds-answers.md) | The check of the ledger holds answers for six seconds after an outage | open |
| [1602](1602-second-lost-site-is-left-late.md) | During a backlog, a client leaves a second lost site two seconds late | mended, in the sender's model |
| [1603](1603-replaced-map-credentials-stop-a-client.md) | Three replaced credentials of the map keep a new client from starting | mended in part |
| [1604](1604-saved-roll-outlasts-its-authority.md) | A saved roll outlasts the authority that it rests on | mended |
| [1640](1640-away-archives-hide-a-lossy-leader.md) | While the archives are away, a lossy leader stays | mended |
| [1641](1641-slow-clock-holds-time-back.md) | One slow clock beside two lost sites makes payments wait ever longer | mended, but for a clock that runs slowly |
| [1680](1680-voter-waits-for-absent-archives.md) | A voter cannot rejoin while every archive with a newer volume is away | mended |
| [1681](1681-volume-lost-everywhere.md) | A volume that is lost at every site ends all new bases | mended in part |
| [1682](1682-corrupt-inode-stops-every-start.md) | A corrupt inode stops a replica at every start | mended |
| [1683](1683-partition-while-a-clone-takes-over.md) | A partition stops payments if it comes just as a clone takes its original's place | open, and forced |
| [1684](1684-restarts-amid-moves.md) | Restarts in the middle of moves, beside two lost sites, pass ten seconds | open, and traced in part |
| [1685](1685-right-disk-after-an-old-one.md) | The right disk is unproven after a start on an old one | open |
| [1720](1720-restored-time-is-ahead.md) | A restored cluster's time is ahead of its hosts' | mended in part |
| [1721](1721-interrupted-base-never-ends.md) | A base that is interrupted may never end | mended for old outcomes |
| [1722](1722-job-waits-for-a-hidden-leader.md) | A job waits for a leader that the map cannot reach | mended |
| [1723](1723-finalise-passes-a-silent-backup.md) | An upgrade is finalised past a silent backup | mended |
| [1724](1724-leads-in-the-operators-tools.md) | Small faults of restores, backups and the map | mended, but for the last part |
| [1760](1760-old-copy-calls-lines-unpaid.md) | An old copy calls a list's paid lines unpaid | mended |
| [1761](1761-old-copy-calls-a-capture-unpaid.md) | An old copy calls a capture unpaid after its deadline | mended |
| [1762](1762-two-releases-share-a-stores-lists.md) | Two releases that share a store pay a list twice | mended |
| [1763](1763-commands-send-no-owed-mark.md) | The commands never send a mark that is owed | mended |
| [1764](1764-running-old-copy-repeats-calls.md) | A running old copy repeats calls that come together | mended |
| [1765](1765-null-refunds-a-whole-sale.md) | An amount of null refunds a whole sale | mended |
| [1766](1766-prepared-order-has-no-mark.md) | An old copy prepares a second order under one key | mended |
| [1767](1767-cancelled-redeem-returns.md) | A cancelled redeem settles after a restore | mended |
| [1800](1800-unnumbered-list-counts-as-oldest.md) | Last month's list ends one that an earlier release began | mended |
| [1801](1801-unanswered-sale-reads-as-refused.md) | A sale that the service did not answer reads as refused | mended |
| [1802](1802-superseded-redeem-listed-open.md) | A redeem from before a succession is listed as open | mended in part |
| [1803](1803-old-order-under-rate-limit.md) | An order that has waited never settles under a rate limit | mended |
| [1820](1820-repeat-reports-an-unreported-sale.md) | A keyed repeat reports a sale that another copy has made | mended |
| [1821](1821-second-list-is-refused.md) | A program's second list to the same payees is refused | mended in part |
| [1840](1840-slow-denial-lets-answers-pass.md) | A ledger that went back, and is slow to say so, has its answers passed on | mended, by undoing 1601 |
| [1880](1880-pause-counted-twice.md) | A pause beside two fast clocks puts the agreed time ahead | mended |
| [1900](1900-backup-believes-unproven-replicas.md) | A backup that lacks payments calls itself current | mended |
| [1901](1901-false-words-of-the-status.md) | Two false messages of the status | mended |
| [2000](2000-unsent-mark-hides-another.md) | A mark that was never sent hides another copy's | mended |
| [2001](2001-no-sale-under-a-stepped-clock.md) | A store makes no sale until its client has followed a step of the clock | mended |
| [2020](2020-backup-believes-a-replaced-host.md) | A backup counts a host that has lost its vote, and calls itself current | mended |
| [2040](2040-opening-a-directory-ignores-sigterm.md) | A replica that is short of descriptors as it opens its directory ignores SIGTERM | mended |
| [2060](2060-thin-uplink-recovers-late.md) | Behind a thin uplink, the backlog of an outage outlasts its payments | mended |
| [2061](2061-spare-look-queues-behind-a-mark.md) | A spare look queues behind a mark, and holds up every later call | mended |
| [2062](2062-leads-return-to-a-lossy-site.md) | Leads keep returning to a site that loses one size of frame | no longer shows |
| [2063](2063-simulated-operator-overlooks-a-lost-log.md) | The simulator's operator overlooks a replica that has lost its log's end | mended |
| [2080](2080-lead-goes-round-while-archives-are-away.md) | While every archive is away, the lead goes round without end | mended |
| [2081](2081-dial-does-not-wait.md) | `Dial` does not wait for sites that are down | mended |
| [2082](2082-two-site-audit-fails-while-minting.md) | An audit by two sites never finishes while the issuer mints | mended in part |
| [2083](2083-one-full-shard-stops-all-change.md) | One full shard stops every payment that gives change | mended |
| [2100](2100-wait-ends-with-its-call.md) | A corrected list is paid in full if its call ends while it waits | mended |
| [2101](2101-list-without-money-holds-up-others.md) | A list that is repeated without the money holds up every other | mended |
| [2102](2102-failed-write-reads-as-refused.md) | What is taken as the disk fails reads as refused | mended |
| [2103](2103-old-copy-denies-signed-payment.md) | An old copy denies a payment that a device has signed | mended |
| [2104](2104-holder-drops-a-signature.md) | A holder's signature replaces another's | mended |
| [2140](2140-restore-finalises-an-upgrade.md) | A restore finalises an upgrade | mended |
| [2160](2160-failed-look-finds-nothing.md) | A running old copy takes a look that failed for one that found nothing | mended |
| [2161](2161-marks-while-a-payment-waits.md) | A payment that waits for its device leaves marks without end | mended |
| [2162](2162-served-revoke-drops-its-warning.md) | `wallet revoke` through a service does not say that the cluster was not told | mended |
| [2180](2180-drain-leaves-a-false-gap.md) | A plain drain makes a backup declare a false gap | mended |
| [2181](2181-verify-beside-prune.md) | Verify calls a store damaged if it is pruned meanwhile | mended |
| [2182](2182-backup-believes-a-fenced-original.md) | A backup counts an original that a clone has fenced | mended |
| [2200](2200-a-full-shard-keeps-growing.md) | A full shard keeps growing with the others | mended |
| [2201](2201-a-waiting-service-holds-its-file.md) | A service that waits for the cluster keeps other commands from its file | mended |
| [2220](2220-a-sale-that-a-restore-has-lost-is-refunded.md) | A sale that a restore has lost is refunded | mended |
| [2240](2240-list-loses-its-place-by-the-clock.md) | A list is overtaken in a long outage, and another stays blocked | mended |
| [2280](2280-look-ends-with-old-answers.md) | A copy that is paused in a look trusts its old answers | mended |
| [2300](2300-a-refunds-search-holds-up-its-owner.md) | A refund's search holds up its owner's other calls | mended |
| [2320](2320-backup-believes-a-replaced-identity.md) | A backup counts an identity that has lost its vote | mended |
| [2340](2340-second-round-of-a-look-is-trusted.md) | A look trusts its second answers, however old they are | mended |
| [2400](2400-pings-pile-up-for-a-returning-site.md) | Pings pile up for sites that are cut off, and stall payments at their return | mended from level 2 |
| [2420](2420-padding-takes-a-full-link.md) | Padding takes a part of a link that a burst has filled | mended |
| [2440](2440-rotation-waits-for-a-caller-that-has-switched.md) | A rotation waits for ever for a caller that uses its new credential | mended |
| [2460](2460-failed-post-leaves-a-sale-to-a-till.md) | A post that is cut off leaves its sale for a till to report again | mended |
| [2461](2461-test-races-a-sale-against-a-look.md) | A test takes one of two true answers for granted | mended |
| [2462](2462-waiting-lists-shut-out-the-repeat.md) | Lists that wait shut out the repeat that they wait for | mended |
| [2463](2463-no-mark-crosses-a-slow-link.md) | No mark crosses a slow link | mended |
| [2490](2490-base-dated-ahead-holds-up-the-next.md) | A base that is dated ahead holds up the next | mended |
| [2491](2491-restore-revives-a-called-off-group.md) | A restore revives a group that was called off | mended |
| [2500](2500-an-authority-that-is-dated-ahead.md) | An authority that is dated ahead can be neither used nor replaced | mended |
| [2501](2501-a-rotation-destroys-the-key-in-a-backup.md) | A rotation destroys the key in a backup of `offline/` | mended |
| [2520](2520-dry-run-hides-pending-lines.md) | A dry run of a list hides its pending lines | mended |
| [2540](2540-two-successors-of-one-authority.md) | `unpack` takes a replaced authority's bundle, if its replacement came from an old `ca.pem` | mended |
| [2560](2560-noisy-hosts-build-a-backlog.md) | Noisy hosts build a long backlog | no longer shows |
| [3000](3000-lateness-repeats-work.md) | Lateness alone repeats work | mended |
| [3001](3001-new-payments-starve-old-ones.md) | New payments starve those of a failover | mended |
| [3002](3002-limits-of-credit.md) | The limits of credit | open |
| [3100](3100-a-cut-off-replica-excuses-a-faulty-leader.md) | A replica that is cut off excuses another group's faulty leader | mended |
| [3300](3300-scarcity-collapses-the-cluster.md) | A slow machine or too much load is answered with less work and with elections | open |
| [3301](3301-the-step-from-idle-moves-sound-leaders.md) | A step from idle to the peak can move sound leaders | open |
| [3400](3400-null-makes-a-choice.md) | `"dryRun": null` pays the list | mended |
| [3401](3401-journals-name-is-not-durable.md) | The client's journal overlooks a failed sync of its directory | mended |
| [3500](3500-s3-conditions-are-taken-on-trust.md) | S3's conditional writes are taken on trust, and their collisions are not repeated | mended |
| [3501](3501-a-plan-has-one-coin-too-many.md) | A restore's plan has one coin more than the cluster had | not a bug |
| [3600](3600-dead-bank-stops-receipts.md) | One dead bank stops the receipts for all others | mended |
| [3850](3850-refill-overwrites-a-file.md) | A refill overwrites the only file that has some commits | mended |
| [3851](3851-standby-takes-a-database-that-is-behind.md) | A standby takes over a database that the writer has found to be behind | mended |
| [3852](3852-server-that-can-have-no-standby.md) | A server that can have no standby passes for synchronous | mended |
| [3900](3900-an-outages-backlog-is-not-served-oldest-first.md) | An outage's backlog is not served oldest first | open |
| [4000](4000-late-stamps-keep-a-starved-cluster-down.md) | Late stamps keep a cluster down that is short of cores | mended in part |
| [4100](4100-the-checks-client-returns-to-a-cut-site.md) | The independent check's client returns to a site that is cut off | mended |
| [4101](4101-four-seeds-of-five-thousand.md) | Four seeds of 5,000 fail since the new control | open |
| [4200](4200-a-slow-quorum-shrinks-the-windows.md) | A slow quorum shrank the windows, until little was settled | mended |
| [4201](4201-late-questions-take-a-tenth-of-the-link.md) | In a backlog, late questions took a tenth of a full link | mended |
| [4400](4400-the-lead-returns-to-a-black-hole.md) | The lead returns to a site that loses large packets | partly mended |
| [4500](4500-limits-of-many-providers.md) | What many providers, plain calls and festivals still meet | open |
| [4800](4800-chunk-loses-its-turns.md) | A chunk loses its turns while the level rises | mended |
| [4801](4801-limits-of-turns.md) | What turns do not exclude | limits, but for the first and the last |
| [5000](5000-table-loses-its-flag.md) | A wallet opens though one of its tables cannot be written | mended |
| [5001](5001-cancelled-calls-take-memory.md) | Calls that are cancelled at once take a validator's memory | mended |
| [5100](5100-orders-larger-than-they-count.md) | One frame of orders stops a shard's leader | mended |
| [5101](5101-reader-trusts-what-it-kept.md) | One flipped bit in a reader of sealed outcomes gives a wrong answer | mended |
| [5200](5200-twin-vouches-for-a-coin.md) | A twin says that it has taken a receipt, with no turn | mended |
| [5201](5201-sleep-between-two-marks.md) | A sound store that sleeps between its two marks doubts its sale | mended |
| [5202](5202-controls-and-cut-offs-slip-past.md) | Freezes, limits and cut-offs slip past their checks | mended |
| [5203](5203-loser-revokes-too-many.md) | A copy that loses revokes callers that nobody revoked | open |
| [5300](5300-refusals-hold-up-other-providers.md) | One provider's refused calls hold up another's connection | open |
| [5301](5301-old-questions-by-other-calls.md) | Only `Outcomes` counts a provider's old questions | open |
| [5400](5400-idle-client-hears-only-thieves.md) | An idle client does not learn that its five validators are revoked | mended |
| [5401](5401-faults-of-our-http2-server.md) | Our server of HTTP/2 loses answers that the standard one delivers | mended |
| [5600](5600-builds-beside-the-independent-check.md) | A cluster that loses half of its cores keeps changing leaders | open |
| [5700](5700-first-turn-gives-up.md) | A store's first turn gave up after six seconds | mended |
| [5701](5701-fuzzer-waits-for-the-disk.md) | The fuzzer of damaged files lost a worker | not reproduced |
| [6500](6500-a-moved-payment-waits-for-its-question.md) | A payment that has moved waits for a second question | mended |
| [6501](6501-old-payments-starve-in-an-overload.md) | Old payments starve in a long overload | mended |
| [6600](6600-limits-of-the-large-size.md) | The large size misses three aims of time | open |
| [6700](6700-damaged-replicas-drop-the-log.md) | Four damaged replicas drop the log that the fifth needs to mend them | mended |
| [6200](6200-lanes-overflow-a-full-link.md) | Lanes overflowed a full link, and lost its heartbeats | mended |
| [6800](6800-flipped-name-at-a-deposed-leader.md) | A flipped name at a deposed leader lets a spent coin be called unspent | mended |
| [6801](6801-wrong-replica-sends-its-pieces.md) | A replica that is found wrong amid a sort still answers an auditor | mended |
| [6830](6830-orders-time-depends-on-when-it-is-asked.md) | An order's exact time depends on when a wallet asks for it | mended |
| [6831](6831-long-logs-leave-no-room-for-a-volume.md) | Long logs leave no room to bind a volume | mended, but for small disks |
| [6860](6860-a-block-outgrows-its-packets.md) | A node crashes when it repeats a block after its packets have shrunk | mended |
| [6861](6861-a-link-outlives-its-greeting.md) | A link stays open if its greeting cannot be answered | mended |
| [6862](6862-a-bad-look-up-ends-the-streams.md) | One look-up of an impossible coin ends a client's streams at every site | mended |
| [6900](6900-a-resend-storm-follows-an-election.md) | A storm of resends follows an election amid an overload | mended |
| [6950](6950-each-new-leader-is-removed-before-it-clears-the-backlog.md) | Each new leader is removed before it can clear the backlog | mended |
| [6951](6951-unnamed-look-ups-keep-others-out.md) | Look-ups that nobody names keep the others out | mended |
| [7050](7050-one-stop-splits-the-leaders.md) | One stop of a follower splits the new leaders between two sites | mended |
| [7051](7051-a-robbed-successor-keeps-the-lead.md) | A successor that is robbed soon after a hand-over keeps the lead | mended in part |
| [7052](7052-a-moved-payment-follows-its-question.md) | A payment that leaves a lost site follows its question | mended |
| [7150](7150-nothing-settles-while-each-new-leader-is-killed.md) | Almost nothing settles while each new leader is killed | open |
| [7200](7200-five-payments-stall-after-a-shard-is-added.md) | Five payments stalled once, just after a shard was added | open |
| [7201](7201-a-slow-source-buys-itself-time.md) | A source's slow link buys it time, though another is quick | mended |
| [7202](7202-a-new-leader-is-blamed-as-it-answers.md) | A shard's new leader is blamed just as it answers | mended |
| [7203](7203-a-small-bound-holds-four-look-ups.md) | The simulator's small bound held only four look-ups | mended |
| [7400](7400-a-views-frame-waits-unguarded.md) | A view's frame waits for the loop with no checksum | mended |
| [7401](7401-requests-for-pieces-start-threads-without-bound.md) | Requests for pieces start threads without bound | mended |
| [7450](7450-a-second-coin-hides-a-doubt.md) | A second coin shows a doubtful sale as paid | mended |
| [7500](7500-leaders-chase-each-other-after-a-power-cut.md) | Leaders chase each other after a power cut | open |
| [7501](7501-the-check-misreads-a-look-up.md) | The outside check misreads a look-up in protobuf | mended |
| [7502](7502-the-checks-peak-collapses-around-two-lost-sites.md) | The check's peak collapses around two lost sites | open |
