# 110. A replica whose bundle is unpacked again votes with no memory, and a coin is spent twice

Mended. 2027-01-05.

## How it showed

`go run ./independent --plan unpacked --rate 100 --duration 2m --seed 940020`, at `7f55f37`. Two sites were away while the other three confirmed payments.
Those three then stopped. One of them lost its disks, and its data directories were put back as `kestrel init` had written them, each with its `founding` file.
It started beside the two sites that had been away. Within four seconds these three decided payments, on a log that lacked what had been confirmed.
One coin was spent twice, 3,338 coins were wrong at the end, and 1,834 answers contradicted a final one. The two sites with the right log never voted again.

That breaks P13 of [the frozen promises](../promises.md), which counts the operating guide's warning about the file as a gap and not as a condition. With it go P2 to P6, and more.
The same run with an empty directory, or with a restored backup, gives no wrong answer.

## Cause

The `founding` file let a replica vote from its first start, whatever its peers hold. The file had the same text in every directory of every cluster,
so one from another cluster's bundle was taken too, which broke P48.

Unlike [a disk that is reverted](../five-sites.md), this leaves a trace. The replica knows that its log has never held an entry, and the two peers that answered it had seen it acknowledge some. But they forgot that when they restarted.

## Fix

Every replica now records in its manifest which founding identities it has seen acknowledge an entry, and its heartbeats pass that on. A founding replica that starts with an unused log, and hears that it has acknowledged entries,
counts as an old copy. It is barred from polls, and so votes only once three others have committed its nonce. It takes no entry until the bar is on its disk, or a restart would find a log that has been used, and no bar.

The `founding` file now names its replica and its cluster, and a node refuses any other.

We first barred every unused log as soon as a peer knew of any commit. That also barred a founder that was merely late, or had lost power during the founding. Two seeds of the random tests then stopped for good, with two other disks lost.

## The second fix: a founding needs three peers

The first fix left a case. If none of the sites that answer has ever heard of this replica's running, it looks just like a founder that is late. We had called that beyond mending, since the group must go on.
But nothing obliges a group to go on with a replica that has never started. So its founding is now recorded at other sites before it may vote.

Each unpacking of a bundle has a *token*, which is a hash of the random text and the identity of a file that the replica writes at its first start. Before a replica makes its log, three of its four peers must have recorded that token
(`ops/admin/founders.go`). A peer records one token for each site, for good, beside its data directory. Two sets of three share two peers, so a second unpacking meets a refusal even if one of those has lost its disk too.
A replica that is refused starts with an empty directory. One that gets too few answers waits. A peer that has moved has no records, and refuses.

An expiry of the file would only have shortened the time in which the harm can happen. A record on the same host is lost with the disk that made the operator unpack the bundle.

## What cannot be mended

**Three peers are the least.** Suppose that a and b were enough for c's founding. Then so are d and e, and they cannot tell c's second founding from its first, if they have never heard of a or b.
So a cluster that can first start with three sites can spend a coin twice, and one that cannot must wait for a fourth. We chose the wait, which comes before the cluster holds any money.

Two cases remain, and the first fix still catches both if a site that answers has seen the replica run.

- Two peers that had the record have lost it with their disks, and the fourth peer never had it. That makes three lost disks.
- [A map that is founded again](../../docs/changing.md#founding-the-map-again) is exempt, since that must work with three sites. No payment's answer depends on the map.

## Tests

`TestAReplicaThatIsFoundedAgainDoesNotPoll` and `TestAReplicaThatIsFoundedAgainStaysBarredThroughARestart` fail with their planted bugs.
`TestALateFounderVotes` and `TestAnotherReplicasFoundingFileFoundsNothing` go with them. The run that first showed the bug, with the same seed at a5cb97b, kept every promise.

`TestABundleThatIsUnpackedAgainSpendsNoCoinTwice` runs two forms of the remaining case on real processes, and spent a coin twice in both before the second fix.
`TestAReplicaIsFoundedOnlyWithTheLeaveOfThreePeers` and `TestASecondUnpackingOfABundleFoundsNothing` have the planted bugs `two-peers-found-a-replica` and `any-founder-is-recorded`.
The simulator founds its replicas directly, and so does not run this exchange.

## Cost

**Availability.** A new cluster needs four sites to start, and the fifth then needs three of those for its own first start. Until it has had that, only one site can be spared, as the status says.
One peer's refusal, even a false one, makes a founder start empty.
The admin ports have a new request, `POST /founders`, and each replica has four more small files.

The heartbeat has a new field. So has the manifest, at its end, where older manifests may lack it; its version is therefore the same, and existing directories still open.
The `founding` file has a new text, so a bundle that an earlier release wrote and that was never started must be written again.

## Attack

A second reader ran 1,500 random forms, with up to 40% of frames lost, a slow disk, and power cuts while the replica that was founded again starts. None of the 773 lost an entry or stalled in which an absent site
had seen a commit after the first entry. Of the rest, in which both absent sites were lost during the founding or never started, 254 lost entries. That is the case of the second fix.

A second reader saw that the second fix's first token, the identity of the `founding` file, was the same again for a bundle that is kept as hard links or in an image.
That is mended, and `TestAHardLinkedBundleFoundsOnlyOnce` holds it. Only a block-level snapshot from during the first start repeats a token now, and that is a disk that goes back without a trace.

The reader showed that on real processes, with hard links and with a fresh overlay of one image. A confirmed mint was lost in both, while the one peer that knew the replica was reachable only at its admin port. After the mend neither founded anything.
In 27 more runs the replicas of a new cluster were started and killed at random during the founding. Each cluster then settled a mint with four sites or five, and became healthy.
