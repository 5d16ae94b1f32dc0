# 187. The map is founded again from the rival that answers first, which takes back a revocation

Mended in part. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. A founding fails, and leaves its map at site e. A second succeeds at the other sites, and revokes a provider. Site e returns, and the status says to run `refound-map`.
When that is run at site e, it starts from the map there. The status is then healthy, and the provider pays again. So the remedy of [bug 173](173-two-foundings-both-succeed.md) was not safe.

## Cause

The command adopted the first copy that arrived, and then silently refused every copy that did not follow from it.

## Fix

The command now collects every different copy, even one with a lower version. It starts from the highest. If that is only the first version of its epoch, and a lower one has gone further, it starts from that one.
It adds the revocations of all the others, and begins an epoch after all of them. If the result would still undo something in any copy, it hands out nothing, and names the nodes on each side.

The map may have been founded again because its replicas were stolen. So a copy from before an epoch that has made a second version is never the starting point, and cannot revoke a node.

## Tests

`TestAFoundingFindsTheCopyThatHasGoneFurthestWhicheverItReadFirst` fails if the command keeps to the copy that it has adopted. `TestAFoundingJoinsRevocationsButNeverGoesBackBeforeAnEpochThatWorked` covers the joining.
In the tester's case, the revocation now stays, and the provider is refused.

## Cost

`GET /map` at the admin port has a new optional parameter, `unless`. A node of an earlier release ignores it, and so shows only a higher version.
Some forks cannot be joined, and the operator must then remove the copies of one side, as docs/changing.md tells. Whoever holds three replaced replicas' credentials and one node in service can have a founding revoke providers and operators.

## Attack

A second tester made a revocation that only sites d and e held, founded the map again without them, and revoked another provider in the new epoch. Sites d and e kept their old map when they returned.
The status called that only "out of date", but a node's log said to run `refound-map`. One run joined both revocations, and the cluster was healthy. The command also chose the right copy in the runs that [bug 186](186-failed-founding-takes-effect-later.md) tells of.

A fork that cannot be joined was not tried, nor was giving up a copy. By the code, a thief with three replaced replicas' credentials and one node in service can also make the command refuse, for as long as that node answers.

Since [stamps](../stamps.md), the command uses a copy only if nodes at two sites hold it, or if those copies know its signers. That ends both attacks
while two sites' other nodes answer (`TestTrapD21ReplacedReplicasNeitherBlockNorSteerAFounding`).
