# A review of the restart rule

2027-01-08. A reader who wrote none of [the rule](anchors.md) went through its code, and then tried it on real processes. Each trial judged the clients' answers, since the audit balanced after both double spends.

## What did not hold

| bug | what happened | now |
|---|---|---|
| [273](bugs/273-an-abandoned-anchor-proves-a-snapshot.md) | A coin was spent twice after a failed device for anchors, and one revert. | fixed |
| [274](bugs/274-the-word-revives-a-fenced-original.md) | A coin was spent twice after a return from a standby, with a word that was true as it was then worded. | fixed |
| [275](bugs/275-anchors-vanish-in-silence.md) | A replica ran with no anchors, and the status called them durable. | fixed |
| [276](bugs/276-the-status-misses-a-new-hosts-vote.md) | The status leaves out one way to end a wait during a move. | fixed |

Neither loss was in the counting. Both were ways for an old state to come back with a proof.

For 273 we also considered having the command remove the anchor in memory. But root would look in another directory than the node's user, and an edit by hand would escape.
For 274 we considered barring any replica that fetches a nonce of its identity which it lacked at the start. A second power cut during a recovery would then bar four sites.

## What held

In the code: votes, the leader's own acknowledgement, acknowledgements in heartbeats, early commits, pulls, offers, joint configurations, hand-overs, the nonces of fetched checkpoints, and the order of writes and promises.

| trial | result |
|---|---|
| Five runs under `kestrel-lab chaos --cluster`, at 60 payments a second: two with `memory`, two with a directory, one with `data`. They had 42 rounds of up to eight random kills, reboots, power cuts, partitions, wipes, changes of place and, but for `data`, reverts and clones. A script gave true words when the status asked. | No violation in 75,310 confirmed payments. Each round ended with payments settling, or in a wait that the status named. The longest wait was 39 s. Two runs were before the fixes. |
| A full device for anchors, and then anchors that cannot be written | The first changes nothing. The second stops the replica, which says why. |
| The upgrade from `bccdaaf2`, and then two sites reverted to snapshots from before it, with `memory` and with a directory | Payments wait for the fifth site, and nothing is lost. |
| A power cut and a revert before, in and after a move's swap, with a site away, eight times | Nothing is lost, and payments resume. Two runs showed 276. |
| 25 pairs of power cuts at all five sites, on busy cores | The cluster was healthy within 8 s each time. |
| 1,500 simulated groups with random reboots, kills, partitions, changes of place and true words | Nothing is lost. One needed a word again, since the first came while the holder of a nonce was cut off. One barred a replica that returned to a durable anchor which it had left behind. |

None of these scenes is kept. The simulated tests of 273 and 274 tell the same stories in under a second.

## The first start that hung

`TestTheStoredDataOfTheReleaseOpensWhole` once waited for 240 s. The commit "released: merge the stored data of bccdaaf2" does that again if the test runs twice on one machine: the first run passes, and the second hangs.
Every unpacking has the same identities, and so met the last run's anchors, which the offline word did not yet overrule. Today's code passed over 20 runs in a row.
Runs at the same time still collided on the anchors' locks, so each now has a directory of its own for them.

## Seen in the code, and left

- Under systemd, `/run/kestrel` is missing until a replica first starts after a boot. An offline word before then goes to `/dev/shm`. It lifts the bar, but with `memory` it proves nothing, so the status may ask for the site's word too.
- A snapshot of a replica that is still waiting to be founded keeps its token, and is founded again. Any peer that has learnt of its first acknowledgement bars it.
- A new host inherits `data` from its site's other replicas, though its storage may differ. The command says what it chose.
