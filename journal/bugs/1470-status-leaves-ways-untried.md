# 1470. The status counts on four kinds of way that it never tried

Mended. 2027-01-09. An outside test of the operator's tools found them. They broke A1, A2 and A4.

## How it showed

| a firewall blocked | and yet |
|---|---|
| the API ports of two sites | a third site was spared, without which no client could start |
| validators' ways to the shards | the status was healthy, and no wallet could take a receipt |
| coordinators' ways to the checkers, which were then renewed | two sites were spared, without which nothing settled |
| three sites' admin ports, for nodes only | the status was healthy, and nothing could be revoked |

## Cause

The pings covered only the ways that a payment itself takes. A validator counted for clients if it answered at its admin port.

## Fix

Validators now ping the shards too, and coordinators the checkers. The map's replicas call each other's admin ports. A validator whose API port is shut counts for nothing, and the commands that restart or revoke nodes now call there too.

## Tests

`TestAValidatorWhoseAPIPortIsShutListsNothing`, `TestValidatorsThatReachNoShardServeNoPayee`, `TestTheStatusNamesReplicasOfTheMapThatCannotAskEachOtherToSign`, and a case of `TestASiteIsSpareOnlyIfPaymentsWouldGetStampsWithoutIt`. The tester's four scripts hold.

## Cost

A status has up to twice as many pings. An operator who cannot reach the API ports of an idle cluster is told by `upgrade status` that no site can be spared. Nodes of 1bac1a95 try none of the new ways.

## Attack

Nobody has attacked the fix yet.
