# A review of backup and restore, before they were built

2027-01-08. In the design, a backup holds logs and hourly *bases*: a checkpoint of each group, followed by an audit. A restore starts from that audit's cut, redoes whole payments, and founds a new cluster, called a *build*.
A model that wrote none of it read the design against the code at `4625184b`. Nothing was run. The design's own traps are B1 to B12.

**The cut and the redo are sound.** As written, founding can double money, retiring can be undone, and one stolen follower can poison a base.

## What shipping must store

| object | content |
|---|---|
| run of log | Build, group, the position before it, every entry with term and kind, the two sites that agreed, and the previous run's SHA-256. |
| checkpoint | Position, members, source site, head, and each file's label, size, sum and SHA-256. |
| base | **Two sites' checkpoints** of each group, the audit's number, and each log's index *after* the audit ended. Written last. |
| map | Each signed copy as received, the cluster file and `ca.pem`. |
| index | Numbered, chained by hash and signed by the backup's credential. It lists the rest. |

- **B13. A poisoned base balances.** A stolen follower replaces a coin that it paid out with its own spent coin of equal value, or drops an outcome. "Confirmed" is its own word, and digests resist only accidents. `verify` and `build` must replay both checkpoints to one index and compare their contents. A sealed file needs only a second site's SHA-256.
- **B14. A base ends too soon.** A view can be read only once the shard has resolved all that came before the marker. So a base counts when every log is stored through its closing index. Check the validator's audit number against group 0's log, and that it exceeds every checkpoint's.
- **B15. Files vanish during the copy.** Checkpoints come seconds apart, and an offer pins only the head. Open or link all files first. Start shipping the log before that. Serve entries up to the applied index, since the saved commit index lags. Read and hash off the loop.
- **B16. Lost objects look like an older backup.** Content names catch only altered bytes. Check the chain, and have `plan` print when each log ends. A restored log starts again at index 1, so keep builds apart. `prune` must spare files that an unfinished base shares, and two backups need two prefixes.
- **B17. Groups come and go.** A shard added after the base votes on later payments. Ship it from `storage.Origin`, ship a drained shard to its end, and take a new base after either.

## Retiring

- **B18. Today's bar does not last.** A nonce lifts it, and so does `directory.Vouch`. A wiped replica rejoins under a new identity while the others run. So `retire` must also **destroy the node's credential**, and mark the directory so that no program opens it. Count sites, and both hosts of a moving replica. Use the groups of every surviving map and log.
- **B19. Completeness needs the proof from before.** Record identity, members, `Proof` and nonces before changing anything. `countVote` needs live peers, so share only its rule. The newest log is complete if three of its voters, in both halves of a joint configuration, have `Since` at its last nonce for them. All five also do, with three not barred. After a reboot with anchors in memory, three survivors are *not* complete without the operator's word. The log must extend the store's.
- **B20. A survivor's tail is one node's word.** A thief forges a later term, wins that election, and redirects outputs. Demanding two copies would lose committed entries. So have the node sign its record, let `plan` list payments that rest on one site, and let the operator exclude a node. `retire` should write a file to be carried away, since nodes must not reach the store.

## Redoing

- **B21. "It balances, and its inputs exist" is not enough.** An input listed twice counts twice. A payment with one shard's share missing may balance by chance. The authority coin is worth nothing. Require every part that the Admit names. Remove inputs one at a time, refuse outputs that exist and hashes that are unreadable, sum in 128 bits, and keep exactly one worthless coin. Count an order once for each tag.
- **B22. `replica.Replay` applies uncommitted entries,** and `roles.Replay` fails on refused ones. Do neither. A logged rejection or retry outranks yes votes, since `skipLogged` can fail such an attempt.
- **B23. Outcomes must start from the base.** The replayed store holds confirmations that were not redone, perhaps sealed, and `Put` cannot change one. Reopen the base's store, and add what stands. Start B1's span at that store's `SealBefore`.

## Founding

- **B24. Fetching twice forgets promises.** `claimFromPeers` grants any generation above 0 unasked, and founders start proven. An operator wipes three hosts and fetches again. They elect a leader at the founding state, and spent coins are back. Each replica must claim its place once from the map, as added groups do (`AwaitsFounder`). A refused one starts empty. `node.found` must never give it the coin of genesis.
- **B25. A directory names no generation.** An old one, given by its path, opens under a new credential with the same identities and log positions. Use SHA-256 of genesis and build as the `Genesis` of both `replica.Config` and the transport. That meets B3 with no new format. Keep the build's hash in the node's directory, since maps get lost.
- **B26. Two copies of `offline/` allow two builds.** They cannot join, but both can settle. Record a build in the store too, by a write that fails if one exists, before issuing credentials. Give each a fresh epoch.
- **B27. Ranges go back to genesis.** A shard's checkpoint omits any place whose `Move` is 0. Give every range a move number, and the same in each coordinator's `Owners`, with the map's goal. `shard.Genesis` writes level 0, but the span and stamps need level 1.
- **B28. `Refound` keeps too much.** End its jobs and arriving hosts, and give every node a new generation. The last stored map may lack a longer retention, so keep outcomes for ever until the operator sets it again.

**Delete B2.** `siteclock` already moves validators and clients to a log time that is ahead, so payments resume at once. The lead of one window fades in 50 minutes. If the old log time was ahead, add that lead too.

## What is sound

- A payment outside the cut cannot be resolved before the checkpoints, so its shares are in them or in the logs.
- A view that an audit read exists between two entries of the replay. Take it, unfolded, at the first where `cutSettled` holds.
- Batch names are unique within a group, and a shard's first Prepare decides its votes. An uncommitted tail of a complete log is a future that the cluster could have had.
- A new home logs its handover before it confirms, so screening never asks the wrong complete log.
- Links require the map's generation, and the new roll shuts out old validators. A group without a majority answers nothing.

For speed, drop claims that expired before the base's `SealBefore` without verifying them. Redo from a list keyed by the missing input, since repeated passes are quadratic in a chain.
