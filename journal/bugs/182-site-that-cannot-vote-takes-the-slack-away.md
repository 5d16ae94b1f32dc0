# 182. A near replica that cannot vote stops a group whose third voter is far away

Mended. 2027-01-06.

## How it showed

A tester of the core found it, on real processes with a delay line between the sites. Site a's round trips take 1.5 s, and all others 50 ms. Site b dies, and c restarts with empty directories, or with copies.
No group elected a leader in 50 to 77 s, in 3 of 3 runs, though a, d and e were sound. Stopping c cured it. With c's disk hung, leaders came and went, and no mint was confirmed in 50 s.

## Cause

Timeouts have slack, which grows with the round trips to the quickest majority ([bug 120](120-restart-on-a-slow-network.md)). That majority was taken from all peers that were heard. With c, d and e near one another there was no slack,
and so a never counted as in touch. But c could not vote, so every real majority needed a. And c could not come to vote without a leader.

## Fix

The quickest majority is a quorum of the members, and leaves out replicas that are barred from polls or hung on their disks. Nor do such replicas, or those without a vote, lower the slack of the others.
If no such quorum is heard, or its round trips call for no slack, a replica goes by all peers as before.

## Tests

`TestOnlySitesThatCanVoteMakeAMajorityQuick` fails without the fix for a wiped, a barred and a hung replica. `TestANearSiteThatCannotVoteTakesNoSlackAway` runs a whole group, fails without the fix for the first two, and has a planted bug.

We ran the tester's steps again.

| c | a's round trip | all groups had leaders after | a mint then took |
|---|---|---|---|
| wiped | 1.5 s | 9.5 s | 5 s |
| wiped | 0.97 s | 8.3 s | 7 s |
| a copy | 1.5 s | 5.1 s | 4 s |
| hung, two runs | 1.5 s | 12 s, in the run whose logs we read | 6 to 7 s, and a second one 14 to 15 s |

In the last case the map had no work, and so kept its leader at c. We did not find out why the second mint was slower; the logs show no change of leader.

## Cost

While one site cannot vote and two more are far or down, timeouts are longer by up to six seconds, as they already were if the first site was dead. The slack fades within 30 s of its return. No message or format changes.

## Attack

A second tester ran real processes on a delay line, before and after the fix, once each. With one site three seconds away and a near one hung on its disk, the fixed build changed no leader, and a mint took 1.2 s when the leader then died (1.5 s before).
With two sites that far and a near one restored from a copy, mints failed in both builds while the copy could not vote. The fixed build changed one leader and then confirmed a mint; the earlier one did neither. When the leader then died, the next mint gave up after about ten seconds in both.
That is three faulty sites, and the cause was not looked into. Nothing was clearly worse than before.
