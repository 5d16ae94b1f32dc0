# The layout of the tree

2027-01-04, from 24a0818 to 3b52faa. Current in its layout. Its counts are those of that time: by the same method, b6a3db1 had 55,873 lines.

At d15d0f1 `internal/` had 33 packages side by side, and nothing in its listing showed the system. A validator was six
of them, and the one named `validator` had 159 lines. `replica` was 138 methods on one struct. Several things had coined
names, and some had two.

We set out to make the tree show the system and to make it smaller. It now shows the system. **It is not smaller: the
code outside tests grew from 39,328 lines to 54,181.**

## The layout

Each folder may import only those below it in this table, and the packages inside a folder have an order too.
`imports_test.go` lists both, and fails on a package that it does not list.

| folder in `internal/` | job |
|---|---|
| `cli`, `demo` | the commands, and five sites on one machine |
| `lab` | one workload, one set of faults and one checker, on real processes or simulated |
| `node` | the only wiring: goroutines, clocks, sockets and disks meet the logic here |
| `validator` | checks payments, and takes them to their coordinators |
| `transport` | carries frames between nodes |
| `ops` | the cluster's files and keys, the admin port and the console |
| `clustermap`, `coordinator`, `shard` | the three state machines |
| `replica` | runs any of those on Raft, out of parts that each own their state |
| `protocol` | what all nodes share: names, messages, health reports, and the interface to clock and network |
| `base` | tables, pacing and sockets, which know nothing of Kestrel |

We grouped by role because a newcomer's first question is where a validator or a shard is. Our first grouping put three
packages in the wrong place, so that folders imported one another in both directions although no two packages did.
`env` needs the names of nodes, so it moved from `base` to `protocol`. Every state machine fills in a report, so `health`
moved from `ops` to `protocol`. The cluster's files include the coin key, so `coinkey` moved from `validator` to `ops`.

`base/sleep` has 19 lines and stays a package, because ten others use it. `validator/overload` and `validator/verify`
each have two users.

## Showing that a move changed nothing

The simulator's trace hash covers every frame that the nodes send, and its time. The first regrouping (ce3d5ed and
86775bd) kept the hash 5309383316609650090 on seeds 1 to 1,000. The later moves and renames were first compared on fewer
seeds, and each commit's message has that hash. We then compared 313874f, d635bbf, 2f03a81, 233d172, bce5829, ae243e6, bea827c and 072fbda
with their parents on seeds 1 to 1,000, and each pair was equal. Four small ones (fea3f9b, d5b1483, e54d9c6 and 86ae917) had only 200 seeds.
The simulator does not run the gateway, the
transport or the client, so for renames there the evidence is the compiler and their own tests.

## Methods

`size_test.go`, which has since been deleted, allowed a type 50 methods. It counts those of embedded types, and the functions of the type's package that
take it as their first argument. It does not look at types in test files. Four types failed it when it was written.

| type | had | remedy |
|---|---|---|
| the simulator's fault injector | 72 | choosing victims and harming links became types of their own |
| `workload.Action` | 59 | ten methods that used only the generator moved there |
| `shard.mover`, `shard.sender` | 54, 52 | they embedded the whole shard, and now refer to it by a field, which does not narrow what they can reach |

The largest are now `workload.Action` with 49, and `cluster.Cluster` and `sim.network` with 48. The longest file that is
not generated has 486 lines.

## Words

| was | is |
|---|---|
| pulse | heartbeat |
| `router`, `member`, `machine` | `validator/dispatch`, `node/server`, `replica/statemachine` |
| reign, heir, seat | a leader's term, successor, voter |
| worried, patient, hurry | suspects the leader, backing off, wants early commits |
| patience | timeout, except in the lab, in tests and in `independent/` |
| the gateway's line | flow, as in fair queueing |
| nemesis, saboteur, storm, weather, realm | fault injector, run of random faults, network conditions, cluster |
| blob and file, mixed | a blob is a file of a checkpoint; logs and reports say "file", which is what an operator sees |

## Size

These are lines of Go, with comments, outside tests and generated files, at d15d0f1 and at bea827c. Old packages are
counted under the folder that holds them now.

| folder | before | after | what the growth bought |
|---|---:|---:|---|
| `internal/lab` | 10,975 | 13,202 | [named faults on real processes](local-faults.md), [invariants after every event](simulator.md#a-simulator-that-looks-inside-and-does-not-heal-everything), changes of the cluster under load |
| `internal/replica` | 5,465 | 7,678 | [evicting a slow leader](earlier-leader-rules.md#judging-a-leader-by-its-progress), [going on beside two faulty sites](earlier-leader-rules.md#going-on-beside-two-faulty-sites), [early commits](followers-answer.md), paced catching up, [keeping the last good copy](damage.md) |
| `wallet` | 850 | 2,622 | [a database with a mirror, many owners, payment requests](wallet.md) |
| `internal/coordinator` | 2,771 | 4,189 | [an Admit without hashes](hashless-admit.md), [fair turns for rivals](rivals.md), followers' answers, moving ranges, [checks on a stolen node](stolen-credentials.md) |
| `internal/clustermap` | 0 | 951 | [adding, moving and removing nodes while payments go on](cluster-map.md) |
| `internal/protocol` | 1,885 | 2,813 | the messages for all of that, and [an encoding that can gain fields](encoding.md) |
| `internal/shard` | 1,321 | 2,230 | [moving ranges](moving-ranges.md), reservations |
| `internal/validator` | 2,638 | 3,433 | [prices](doors.md#bounding-strangers-and-what-providers-pay-for), [one rule for overload](overload.md#slow-is-not-full), following the map |
| `internal/cli` | 1,220 | 1,996 | `kestrel change`, bundles, the wallet's commands |
| `internal/ops` | 2,192 | 2,882 | serving the map, bundles, copying a replica's files |
| `internal/base` | 1,047 | 1,647 | bounds on a port's connections, pacing of background traffic |
| `internal/node` | 909 | 1,384 | following the map, moving to another host |
| `internal/transport` | 1,182 | 1,617 | [connections that follow the traffic](connections.md#connections-that-follow-the-traffic-and-the-path) |
| `client` | 1,664 | 2,011 | [routing by results](client-retries.md#routing-by-results), learning of new validators |
| `cmd`, `examples`, `money`, `api`, `internal/local/demo` | 2,301 | 2,618 | the `faults` command, an example shop |
| `independent` | 2,908 | 2,908 | |
| all | 39,328 | 54,181 | |

Some things that had been written several times are now written once: the [workload](one-workload.md) (three times), the
style of encoding (twice), fetching a file from a peer (three times) and the rule for overload (twice). The features
outweigh what that saved.

We expected a last pass to find dead code and repeats after so much change, and were wrong. `deadcode`, `unparam`, a
search for fields that nobody sets and a search for repeated runs of four lines found one method, one option, one unused
result, one wrapper and two copies of a constant. With the chart package folded into `figures`, that is some 25 lines,
and splitting the fault injector added as many. A much smaller tree would need fewer features.

## A new reader's trial

At afa6469 an engineer who knew Raft and databases, and had not seen Kestrel, was given only the README and the source, and
asked to find four things without searching. The reader listed the folders and files of `internal/`, and chose files by name.

| question | files opened, in order | what got in the way |
|---|---|---|
| Where are the shards' votes on a payment counted? | `coordinator/votes.go` (found: `count`, `judge`), `coordinator.go` | The file opened with constants about resending. The package comment used attempt, Admit, batch and share undefined. |
| Where is a Raft vote counted? | `replica/replica.go`, `consensus/consensus.go` (found: in the library), `leadership/election.go` | `election.go` looks like the place, and even counts "backers", but only to predict a result. Nothing said where in the library to look. |
| Where is a slow leader replaced? | `replica/replica.go`, `leadership/leadership.go` (found: `evictionAgreed`), `lateness.go` | The package comment put eviction in `lateness.go`, which only complains. |
| Where may a restarted replica vote? | `replica/replica.go`, `rejoin/rejoin.go` (found: `MayVote`), the rest of `replica.go` | There were both `mayVote` and `MayVote`. Nothing in `rejoin` said who enforces them, and that was called `admits`, like a payment's Admit. |

The names of folders and files led to all four, and `election.go` was the only wrong guess. It was one reader, who opened
several files at a time. The trouble came in reading `leadership` and `rejoin` whole, and then the README and the architecture.

| kind | found | mended by |
|---|---|---|
| undefined terms in the code | life, faulty, sound, fence, answer, tick, round, settled, well, in touch, ranking; poll, inside `leadership` | defining each where it is first used |
| undefined terms in the documents | node, in the README; expiry, issuer, mint, redeem, "a fair part" and "outvoted", in the architecture | the same |
| comments that did not match the code | The package comment gave two of the three reasons to hand over, and one of the two to step down. "We do not complain" while backing off left out `farTooSlow`. A complaint was "the last term" found late, but is withdrawn. `leaseTimeout` had a third use. An evicted leader was "left out" of the election, but only stands last. | correcting them |
| documents that did not match the code | A leader was said to hand over to any site that is ranked higher, but does so only to the first. The 3.5 s lacked "while entries wait". A poll was said to begin when the others cannot commit, but begins only when they have no leader. | correcting them |
| riddles | "Its own word will do when its heartbeats wait so long in our queue that their echoes are old." "The vote itself cannot be judged by a later poll, which has the candidate's term in it." The comments on `stuckYield`, `stallWeight` and `busyPercent`. | rewriting them |
| names that misled | `pollComplete`, which is true before a poll begins; `commitTimeout`, both a constant and a method; `record`, `objects` and `returns`, which read as other parts of speech; `outranked`, unrelated to the ranking; `calmRoundTrip`, unrelated to `CalmInterval`; `mayVote`, `admits`, `prospect`, `isContent`, `narrowFor` | `heardEnough`, `currentCommitTimeout`, `fitnessByHistory`, `anyAnswer`, `handBacks`, `ruledOut`, `normalRoundTrip`, `readyToVote`, `votingRulesAllow`, `electable`, `needsNothing`, `lessReachFor` |

The trace hash on seeds 1 to 40 was 1249910886854912449 before and after. Some things still confuse:

- `lateness.sample` and `State.observe` each pack several rules into long conditions, which comments help only so far.
- "Rank" is both a site's place in the operator's ranking and a payment's place among its rivals. "Sound" has other meanings
  in `Replica.Sound` and in `directory`. In the Raft library, `poll` is the function that counts votes.
- `State.inTouch` and `View.InTouch` have different timeouts, and `leadership` uses both without saying why.
- `slack` is in `lateness.go`, though it is about timeouts.

## Seen and left

- `transport/yield.go` and `base/pace/background.go` both slow background traffic when round trips lengthen, one by a
  window and one by a rate. Merging them changes behaviour on thin links, so it needs runs on separate machines.
- `base/hot` and `base/table` each have a few lines of assembly to prefetch memory, with different arguments.
- Several packages export a method only for another package's tests, such as `consensus.Node.AppliedInMemory`.

## Lengths of time

At f4573d5 the product wrote down 200 lengths of time, and many were the same length under other names: three seconds for a validator to give up
appeared in four packages. Package [`timing`](../internal/base/timing/timing.go) now names four, and derives three more. A timeout is meant to be written as a multiple
of one of them only if it would have to change with it, though a few such multiples are mere conveniences. The count was 109 at 0b4f4d8.
It fell mostly because literals became multiples, which are not counted, and not because timers were deleted. Nearly all values are unchanged.

We considered one table of all timeouts, as TigerBeetle has. It would have moved each length away from the comment that explains it, and derived none.

## One record of a peer

At a315455 the directory stopped keeping its own copy of each peer's status, with its own test of freshness. It now reads `peers.View`, as the other parts of a replica do.
What it still keeps for each peer are its own dealings with it, such as the checkpoint that it last offered. Package `transfer` likewise keeps only the times of its requests, and whether they went unanswered.
