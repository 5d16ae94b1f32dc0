# A trial from the manual alone

2027-01-08, at 77e1bff6. Current. The verdicts are model-labelled, by a tester that wrote none of the product, and had read none of its code before the first restore.

## Method

The programs were built from a fresh clone. The released ones were those of bccdaaf2. Apart from the demo, each host was a directory and a loopback address, with nodes as processes of root, and `--anchors data`.
The four cores were shared and there was no load, so this says nothing about waits. Each step was done once, unless the table says twice.

## What was tried

No payment was lost or made twice, and every audit balanced.

| as | what worked |
|---|---|
| a newcomer | The demo, and the demo again with the same money. A sale, its repeat, a part refund and statements. |
| a bank's engineer | The service in JSON, with a reservation, a proof and the feed. The four examples, of which the JavaScript client had a P-256 key. Building the Go program of the page on installing. |
| a payroll's clerk | 122 variants of two lists, as spreadsheets and editors save them, in dry runs. 93 gave the clean file's result. The other 29 were refused, with the line or the cause. One list was paid, and then repeated with and without its key. |
| an operator who upgrades | A cluster, wallets, a request and a signed mint were made by bccdaaf2. Then `node --check`, the one restart, `finalise` and `add-checker`. The old request and mint settled, and the released wallet and audit worked as clients. |
| a user of the new features | On that cluster: a phone's key, a proof, a capture, a release, a lapsed reservation, and a change of issuer followed by a mint and a redeem. All were done twice, the second time just after the leading site and its successor were killed. |
| an operator who changes things | Adding and draining a shard, moving a replica, removing a checker, revoking a node and a provider, wiping a disk, and founding the map again. Renewing a node, rotating the authority, and replacing it at once. Resuming with three sites after the anchors in memory were lost. |
| an operator after a disaster | A backup through a new shard and a rotation, with `verify` and `prune`. The backup was killed, more was paid, and three sites were destroyed. The restore kept all those payments, and a reservation from that gap was captured afterwards. |
| an owner who loses things | A store restored from its mirror, `issuer recover`, and both files put back from a copy, after which the wallet refused to pay a forgotten key again. |

## What was found

| find | what was done |
|---|---|
| A restore mixed its nodes into an old bundle. | [Bug 710](bugs/710-fetch-into-an-old-bundle.md). |
| The advice for a pending payment left out its owner. | [Bug 711](bugs/711-advice-for-a-pending-payment.md). |
| A mistyped cursor was called lost data. | [Bug 712](bugs/712-a-mistyped-cursor-was-data-loss.md). |
| With the passphrase set, as the service's page asks, the demo's wallets said that someone may have replaced them. | The error names the variable, and the page warns of it. |
| A holder was shown "needs 2 of 3 keys" for a change of issuer that needs four signatures. Its result was "succession of 0". | Both are reworded, as are three errors of the wallet. These have no test. |
| A moved replica was said to need its old host's firewall rules, but it gets new ports. | The page says so. |
| The released wallet cannot read the `cluster.toml` that the page on restoring gave to providers. | The page names `kestrel bundle --out`, which works. |
| After `issuer recover`, `report` fails until it is given every earlier order. | The page says to keep those. |
| The service answers a call without `Content-Type: application/json` with 415 and no text. | Not mended in this trial. |
| The table of sizes holds only for hosts that name no roles. `init --systemd` says to start each node by hand. | The same. |
| With three of the map's disks lost, the status does not name `refound-map`. Of a revoked node it says both to move it and to start it again. | The same. |

## From the architecture into the code

A failover and a restart could be followed: each function that was read is where the page says, and does what it says. `stepElection` and `rejoin.Step` are too dense to check from that page alone.
A payment could not quite be. `Add` and `Submit` are wrappers that a stream's payments do not pass through, and the table lacked the two places that join its steps, the gateway's worker and `node/server`. It now has those.

## The manual against 04dc3138

A script listed every sentence of the older pages that is no longer in the manual, apart from lists of tests. That was 19,000 words, and all were read. Nearly all are reworded, or are tuning rules that the pages now leave to the code's comments.
Whether the comments have each of those rules was not checked. These were put back:

- why a confirmation takes one round, in the README
- early commits, relaying by a follower, and that retries may log their hashes
- that no invalid payment is confirmed, and that a slow site's replica waits for its checkpoint
- that a `.phrase` file gives all the keys, what exit code 0 means with `--order`, and that the cluster would confirm a payment to an impossible key
- what a replica with a full disk does, and the glossary's terms for requests, keys, reservations, proofs and claims

The manual did not get shorter. A search for sentences that share half their words found ten pairs, nearly all of which let a page be read by itself. The rest is limits, formats and steps that still hold, so 22,000 words would need a smaller product, or their loss.

## Not tried

Anything with systemd, the packages, separate users or a separate device for anchors. The console, S3, Prometheus, gRPC, and the delivery of receipts. A phone's key through the service. An outside signer.
An upgrade one site at a time, `vouch`, `move-site`, adding coordinators or validators, and a file's move to the archive. A new coin key, which this commit lacked. A restore that loses payments.
The benchmarks and fault tests to which the page on evaluating points, and the whole of `go test ./...`. Any attack on the new formats.
