# 186. A founding of the map that failed takes effect later, and undoes a revocation and a shard

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. Site e is cut off just before `refound-map`, which runs there, hands out the new map. The command fails, but site e has saved that map.
The old map carries on at the other sites, revokes a provider and adds a shard. When site e returns, every node takes its map. The provider pays again, and the shard is gone with its coins.

## Cause

A later epoch replaced any version of an earlier one, whatever it lacked. The fence of [bug 170](170-refounding-takes-back-a-revocation.md) ends after a minute, but a signed first version lasts for ever.

## Fix

A node takes a later epoch only if that undoes nothing (`clustermap.Succession`). It must have the node's revocations, groups, generations and goal, and an operator's command at least as late as the node's last.
A replica that refuses an epoch signs nothing while it keeps meeting it, since the nodes of that epoch would never see the change. The status names them, and says to run `refound-map`.

Bug 170 rejected this rule, because a node that refused an epoch could never follow the map again. Now the next founding joins the copies, as [bug 187](187-founding-from-the-rival-that-answers-first.md) tells.

We did not make the fence last for ever. It would have to be on the disks of three old replicas, and the command is meant for the case in which those are lost.

## Tests

`TestANodeRefusesALaterEpochThatLacksItsRevocationAndThenSignsNothing`, `TestTheStatusNamesANodeThatHasALaterEpoch` and, with real processes,
`TestAFoundingThatFailedTakesNothingBackAndTheNextOneEndsTheFork` fail without the fix. `TestTheNextFoundingKeepsWhatAFailedOneWouldUndo` covers each kind of change.
In the tester's case, the other sites now keep their map. One more run of the command puts all nodes on one map, with the revocation and the shard, and the audit balances.

## Cost

The fork does not end by itself. Until the operator runs the command again, nothing can be changed, and the nodes that took the failed founding's map admit whoever was revoked after it.
A node that was away during a founding, and has a change that no other had, no longer gives it up. It may stay on its old map until the command is run again. Its log says so. No format changes.

## Attack

A second tester attacked it on real processes, and found two things. The same steps bring back a drained shard before this fix too, and by the code the second case was worse before it.

- The rule missed the removal of a shard. That is [bug 195](195-failed-founding-brings-back-a-shard.md).
- **Not mended, and now [bug 198](198-failed-founding-shuts-out-validators.md):** a Go client goes by the roll with the highest version, which during a fork is the failed founding's. So it refuses every validator that was moved or added since. With the validators of four sites moved,
  a new client could not start once site e was back, in two runs of two. A running client was served by site e alone, and failed while e was cut off again. The status said that any two sites could be lost, but also to run `refound-map`.
  After that command new clients worked again, and the running one was still served. No answer was wrong.

In another run the old map added a coordinator and validators, moved a shard's replica and one of its own, revoked a node and removed validators. No node gave any of that up when site e returned.
One more run of the command put all nodes on one map, and the audit balanced. The tester found no fork without a way out.
