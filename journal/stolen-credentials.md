# Stolen credentials

2027-01-04, at e54059c. Current. [Signed copies of the map](cluster-map.md#commands-and-signed-copies-of-the-map) add revocation at every port.

A trial gave an attacker one node's credential. With a validator's it minted 10^15 and the audit balanced, because
coordinators believed the amount that a validator wrote into a swap. With a coordinator follower's, one frame stopped
all payments, and another all audits, and no restart helped. `kestrel init` also scheduled no audits unless asked to.

Nodes are still trusted not to lie. The aim here was narrower: money that the issuer did not sign for must show, and
one frame must not do lasting harm to progress. [The page on security](../docs/security.md#what-a-stolen-credential-can-do)
lists what is left, now that there are [stamps](stamps.md).

## The supply

A payment's id is one flat hash, so only the whole payment shows that a signature covers an amount. A mint or redeem
therefore travels whole, and each replica checks it as it applies the confirmation. A transfer is a byte shorter than before.

The hard part is counting it once. A group confirms a tag and expiry once, but the tag is a keyed hash that
coordinators could not compute, so a thief could replay an order under any tag, at any group. We built only the last of these:

| option | why not |
|---|---|
| Give orders an unkeyed tag | A question about an outcome does not say whether it is about an order, so each would have to be asked twice. |
| Choose every payment's home from unkeyed bytes, and remember the ids of orders | Outsiders could aim their payments at one group, and the ledger needs another table. |
| Have the auditor remove duplicates | Every audit would read a list of all orders ever made. |
| **Give coordinators the tag key** | It costs one more secret file, and a fingerprint in genesis. It reveals nothing about coins, and needs no new state. |

## Counters that never go back

A horizon, an audit number and a Raft term only rise, which is what makes them safe. It also means that one forged
value of 2^64-1 wins for ever.

Our first idea was to have shards take orders only from a leader that a majority had vouched for. That adds messages
to every failover, and does nothing about a stolen leader, or a shard's follower, which may relay orders in any name.
Refusing large jumps is not enough either: a small jump past the leader fences it just as well, and an honest node that
is far behind would refuse its peers for good.

The rule has two halves. **One frame moves a counter by at most 2^20**, and an honest sender's repeats carry it the rest
of the way. **The counter's owner skips past what it finds.** A coordinator cannot tell a forged horizon from its
successor's, so it proposes the skip to its log, where it commits only if there is no successor. Idle leaders now send
each shard a horizon every 5 s, or they would never find a forged batch that keeps an audit's cut from settling.

Reading each kind of message for the same weakness, and then trying them with extreme numbers, found six more:

| one frame | did | now |
|---|---|---|
| a Prepare for a batch far ahead | held its coins, and every audit, for ever | is closed by the skip |
| a swap whose output is an existing coin | stayed in doubt for ever, which holds up sealing until the group refuses everything | is rejected |
| a vote of yes that a successor finds was no | made every successor panic | is logged as an error |
| a vote of no that was really yes | kept the coin locked, and audits waiting, until the next leader | a repeated Resolve covers every share |
| an announcement of a huge term | kept a validator's route at the thief's site | a lower term is believed after 700 ms of silence |
| a heartbeat or acknowledgement with a term of 2^62 | left no term for another election | is dropped, and raises the limit by a step |

Each of the other numbers in a follower's heartbeat and acknowledgement was tried too, and did no lasting harm. The
messages of elections and of fetching files were not tried. Forged log entries are beyond this rule: Raft believes
whoever claims to lead, and only signed votes would change that.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

**A revoked credential is refused at every port.** The Go client takes a list of validators only from three sites, and checks it against
a [roll](../docs/protocol.md) that three of the map's replicas signed, so two revoked validators cannot fool it.
A revocation ends open connections and waiting calls, and so does a certificate's expiry. The command confirms it once three sites have saved it outside the map.

- A node that hears neither the command nor any other node cannot know of it. The command names those that it could not reach.
- After [a founding of the map that failed](../docs/changing.md), some nodes cannot save later revocations until `refound-map` is run again. They learn of those again at each start, from two other sites' admin ports.
- A [restore](../docs/restore.md) keeps only the revocations that reached the backup, or a node that was retired.
- A renewed node's old certificate has the new one's serial, and stays good until the node is revoked.

An audit shows a stolen coordinator's mint with a former issuer's keys, once any later issuer's order, or the succession itself, has settled at level 2. That lapses if the former issuer returns, and after a restore until the next order.

Our tests do not forge elections or the fetching of files, and of changes to the cluster only a move's number is protected in this way, from level 2.

A stolen validator can also ignore providers' limits, and keep an idle group changing its leader. A stolen coordinator or shard can tell validators false outcomes, or answer look-ups falsely.
