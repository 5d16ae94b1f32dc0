# 51. The status counts cut-off sites as spare, and takes its own troubles for the cluster's

Mended. 2027-01-05.

## How it showed

In the third outside trials the status said that two sites could be lost while two were cut off (the plan `spare`), and HEALTHY in an idle cluster whose shard no coordinator could reach (`unseen`).
It said CRITICAL, with "No majority", when its own credential was revoked, and after Ctrl-C.

## Cause

It went only by each node's account of its own state, and it took every missing report for a lost node.

## Fix

- Each replica reports which of its links have lately worked both ways, and the status tries every set of lost sites against those links. A validator at which payments fail is not counted as one to spare.
- The validators send [test payments](../test-payments.md), so a blocked path shows in an idle cluster.
- A follower is `stuck`, and not spare, if its oldest work has waited three seconds, or if it has applied nothing of the test payments a second after they settled.
- A follower whose oldest work has waited three seconds does not say that it is ready, so `/readyz` and the alerts leave it out too.
- If more sites refuse the credential than take it, or the command is interrupted, it gives no verdict and ends with an error. The console says that it could not ask.
- If test payments settle at every coordinator and shard, a group has its majority, however few of its replicas answer the operator. The silent ones are still not counted as spare.
- If no node answers at all, the status says just that. It cannot tell five dead sites from a broken cable of its own, and stays critical so that scripts act on it.

## Tests

`TestDiagnosis` has a row for each rule. On real processes there are `TestTheStatusFindsABlockedPathInAnIdleCluster`, `TestStatusDoesNotCallAHealthyClusterStoppedWhenItsOwnCredentialIsRevoked`,
`TestSitesThatOnlyTheOperatorCannotReachAreNoLostMajority` and `TestAnInterruptedStatusGivesNoVerdict`. [The promises](../promises.md) have the new runs of `spare` and `unseen`.

## Cost

Each `kestrel status` sends about 50 KB for each pair of a coordinator and a shard, and leaves outcomes. When those payments fail it takes up to four seconds longer.

## Attack

A second reader struck two sites with each of six faults, and then took away as many others as the status could spare (`TestTheSitesThatTheStatusCanSpareMayBeLost`).
Two sites whose disks hung were still counted after 200 s, and a one-way cut was counted for its first seconds. The state `stuck` mends both, and `TestASiteThatHasJustBeenCutOffIsNotOneToSpare` holds the second.
A firewall between groups, at sites that do not lead, was not seen either. That was [bug 103](103-walled-off-followers-look-spare.md).
A stuck replica also still said that it was ready, so `/readyz` and the alerts counted it. That is mended, and `TestAReplicaWhoseDiskHangsIsNotReady` holds it.

Another reader saw that test fail with the mend taken out.
