# 1126. Where a revocation still does not hold

Open. 2027-01-09. These come from reviews of the map, and are what [1120](1120-revocation-is-confirmed-too-soon.md) leaves. None of the cures below has been built. The tests need `-tags long,findings`, and fail.

| id | what happens, and why | what a cure needs | test |
|---|---|---|---|
| K38 | A validator that hears neither the command nor any node admits a revoked provider. It can settle nothing meanwhile. | No whole cure exists: to that validator, a run with the revocation looks like one without. It could refuse everyone while it hears fewer than three sites. That needs peers to say that they have no newer map, which is a new message, and so a level. | `TestAValidatorThatHearsNobodyServesNoRevokedProvider` |
| K36 | A node that took a failed founding's map learns of no revocation in the old epoch. `revoke` now names it. | Nodes could honour the revocations in any signed copy, but replaced replicas could then shut anyone out. Or a founding could first win a saved promise from three sites. | `TestANodeThatAFailedFoundingReachedLearnsOfARevocation` |
| K37 | `refound-map` loses a revocation if the only nodes that answer, at three sites, had missed it or have old copies. A restore loses one that reached neither the backup nor a retired node. | Both commands would need a majority of the same group. Either could then be stopped by three nodes, where now it takes three whole sites. | `TestAFoundingFromPartsOfThreeSitesKeepsARevocation` |
| K44 | A renewed node's old certificate stays good. | The suggested cure, to revoke the old serial, cannot work: a node's serial follows from its name and generation, so both certificates have it. The map must name each node's key, which is a new format. | `TestARenewedNodesOldCertificateIsRefused` |
| K52, K53 | A starting client believes two revoked validators, and three replaced replicas' credentials can hinder a founding. | We did not work on these. A client that has only the cluster file cannot know of a later revocation until an honest site answers. | None. |
