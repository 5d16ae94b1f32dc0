# 136. A site that was away while two others moved never learns the map

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. Site e is down. Site a is lost and replaced with `move-site`, and then so is site b. Sites c and d go down, and e returns with its disks.
The three sites that are up hold all the data and reach each other, but nothing settles, for good. Site e logs that the new hosts are "not in this node's copy of the map".

## Cause

A node only ever fetched the map, and only from the addresses in its own copy. Every one of those was gone or down. The nodes that had moved did call it, but it neither asked them for their copy nor would have taken it.

## Fix

Each question for the map already says which version the asker has. If that is later than the node's own, and the asker has a generation that the node's copy does not have in service, the answer now asks for the asker's copy, which the asker then sends.
The copy proves itself, like any other. All other nodes are still refused when they offer one, since they can be asked.

A node that has moved or been added also asks the other members of its own group in turn. So a node that missed a move is told within two seconds, however large the cluster is.

That first fix gave the question and the copy two seconds together, so the tester found that it did nothing with round trips of 2.4 s. Now a node that has moved repeats
a question to a member of its group that ran out of time, and allows 32 s, which is two new connections at the longest round trip. It has one such question open for each site.
The quick questions go on beside it, so a connection that has died silently delays nothing.

We did not teach the peer ports the same. A node whose admin port is blocked still needs one of the nodes in its own copy to be up.

## Tests

`TestANodeLearnsTheMapFromOneThatMovedWhileItWasAway` fails without the fix, for a validator, a shard and a replica of the map, whether or not the node saw the move begin.
With the fix, the tester's case settles, and site e's replicas have recovered four seconds after their start.
The tester also moved the other four sites, and restored site e from a backup of its first files. It never rejoined, and now does.
`TestANodeThatMissedAMoveLearnsOfItThoughRoundTripsAreLong` fails with the first fix alone. With round trips of 2.4 s, site e now has the map 8 s after its start. Its replicas then recover. `kestrel mint` still answers "try again" at that distance, as it does when no site has missed a move.

## Cost

Each node that has moved or been added makes two more small requests a second, and keeps four more connections. A stolen credential of such a node can make a node that has missed the move check copies, one at a time. The admin port's answer has one more header.

## Attack

A second tester ran the case on real processes, and the returning site learned the map in 1.1 s, or in 8 s with round trips of 1.5 s. A provider that was revoked meanwhile was refused from the validator's first answer, altered copies were refused, and so were copies offered with revoked or retired credentials. With round trips of 2.4 s the fix failed in both runs: the site still had its old map after a minute, since a question for the map has a fixed two seconds.
That is what the second fix mends.

A third tester ran the case on real processes with round trips of 3.9 s, and the returning site had the map after 13 s in all four runs. In three of them its shard's replica had not recovered when the run ended, but the tester's relay was using up the time allowed for a handshake. With the relay corrected, the replica recovered after 46 s. No payment was tried at that distance.
