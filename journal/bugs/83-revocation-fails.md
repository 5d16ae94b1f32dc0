# 83. Revocation fails in five ways

Mended. 2027-01-05.

## How it showed

In the third outside trials a thief vetoed its own revocation, a follower with an old map relayed a revoked validator's theft, a restarted validator served a revoked provider,
a client kept a revoked validator's word, and a revoked node ran on.

## Cause and fix

| way | cause | fix | test |
|---|---|---|---|
| the veto | The map compared the reports, so a thief could claim to lead and make the others look as if they lagged. | Each replica is judged by its own report alone: it is ready, and reaches two others. Merely leaving out the suspect's report would have let two thieves shield each other. | `TestAThiefCannotTalkTheMapOutOfRevokingIt`, `TestTwoThievesInAGroupDoNotShieldEachOther`, `TestReplicasThatAreCutOffCannotStandInForOneThatIsRevoked` |
| the relay | The leader believed that its follower had checked the sender. | A relay names the generation of the sender's credential, and the leader checks that against its own map. A list of revoked nodes would not have held once the node had been moved. | `TestAFollowerWithAnOldMapPassesOnNothingFromARevokedValidator` |
| the restart | A validator served from the map on its disk until its first poll. | It asks for the map before it opens its API port, for two seconds at most. | `TestARestartedValidatorServesNoProviderThatWasRevokedMeanwhile` |
| the client | It started on one validator's word. | It starts only if three sites answer and two agree. It asks twice, since on a slow link the first round only opens the connections. | `TestAClientDoesNotStartOnARevokedValidatorsWord`, `TestAClientTakesNothingFromAValidatorThatNoOtherSiteVouchesFor`, `TestAClientDialsOverASlowLink` |
| the node | Nothing acted on the refusals that it got. | It stops once the latest answers of three sites are refusals. | `TestARevokedNodeStopsByItself` |

## A node that reaches no admin port

The map travelled only between admin ports. So a node that reached its peers but no admin port never learnt of a revocation, and served the thief for as long as it led.

Now a node whose question to some site's replica of the map fails also asks at that site's peer ports (`admin.Client.Follow`, `transport/errands.go`). It asks the same replica,
the member of its own group, and a coordinator, or a shard if it is a coordinator itself. The answer is the signed copy, which is checked like any other, and is read only if it was asked for.
We did not have a node stop leading when a peer's heartbeat names a newer version. A thief could forge that number and stop the group, and payments would depend on the map.

The tests are `TestALeaderWithAnOldMapTakesNothingFromARevokedValidator`, which is the first case, `TestNodesThatReachNoAdminPortLearnTheMap` and `TestOnlyACopyOfTheMapThatWasAskedForIsRead`.
The follower in the test of the relay now learns the map too, so `TestALeaderChecksARelayedSenderAgainstItsOwnMap` and the planted bug `relayed-sender-is-not-checked` hold that rule.

The map's own leader needs the admin ports, to check a command. If it reached none, `credential revoke` was refused, with the untrue reason that "only 0 sites would be left", until somebody stopped that replica.
A leader that hears from fewer than three sites now says so and hands over, and the command tries again. `TestANodeIsRevokedThoughTheMapsLeaderReachesNoAdminPort` failed before. A true refusal now says how many sites have answered that they can do the work.

A node used to ask the same other group every time, and learnt nothing if just that one was blocked too. It now asks each in turn. `TestANodeThatReachesNoAdminPortAsksEveryOtherGroupInTurn` holds that, and fails without it.

## What a revoked provider is told

A payment that was sent just after its provider's revocation ended with "no site has answered", though every site had refused the credential. A client that was starting just then was told to check that three sites can be reached.
Both errors now give the refusal. `TestACallerThatHasJustBeenRevokedIsToldSo` failed before.

## A restart behind blocked admin ports

A validator that restarted and reached no admin port opened its API port before it had asked any peer. Until one answered, it served a provider that was revoked while it was down. That took up to 1.1 s behind a real firewall.

Now, once its links are open and before it serves, it asks at every site's peer ports and admin ports ten times a second. It stops when admin ports at three sites have answered, or after two seconds, and then reads the map again.
Any node's answer counts, so that needs neither the map's majority nor more than three sites. `TestARestartedValidatorThatReachesNoAdminPortServesNoRevokedProvider` failed before.

The wait must have an end, or payments would depend on the admin ports. So a validator that hears from nobody in that time still starts with its old copy, until the first peer answers.

## Cost

A relay has one more field. A validator starts a round trip later, or two seconds later if the map's replicas are silent, and two more if it reaches admin ports at fewer than three sites. A node that has just moved is not relayed for by a follower whose map is old.

The links between nodes carry two new frames. While a site is down, each node sends it up to three more small questions twice a second, and dials about once a second for each.

## Attack

A second reader went through each of the five ways, by reading: a relay for a node that has since been moved, a validator that restarts while the map's replicas are dead or silent,
a client that starts beside one or two thieves and a site with an old map, and refusals that could stop a sound node. None brings the bug back within two faulty sites.
The tests on real processes also passed, twice, beside six busy loops on two cores.

The veto is ended only for false reports. A stolen replica of the map that poses as its leader can still ignore the command, and the map must then be founded again, as the guarantees say.

Another reader read the questions at the peer ports. A forged or old copy is refused like any other, and a thief can have only one copy at a time queued for it.
A group of which no member reached any admin port, or any peer port of the map, still learnt nothing. So a node now asks one of another group too, and `TestNodesThatReachNoAdminPortLearnTheMap` blocks both kinds of port.
The reader saw the earlier form of that test fail with the questions taken out.

A third reader put a real firewall round one validator in seven ways, and revoked a provider while it ran and while it was down. In six it refused the provider within 3.1 s.

- In the seventh it reached only the second of two coordinators, and never learnt of the revocation. Since the mend above, that takes under three seconds, whichever coordinator is blocked.
- A validator that restarted and reached no admin port served a provider that had been revoked meanwhile, for up to about a second. [That has been mended since.](#a-restart-behind-blocked-admin-ports)

With two replicas of the map walled off from the admin ports, the leader among them, a node was revoked in 8.7 s. Mints settled with no replica of the map running, also after a restart of only three sites.
Those runs also found [bug 128](128-spare-sites-leave-no-client.md).

The same reader ran the wait at a restart on a simulated clock, with admin ports that refuse, that hang, or both, and with 1 to 23 coordinators. It always ended after two seconds, and had by then asked every coordinator at every site, up to 20 of them.
A validator that reaches only one of more than 20 may therefore start with its old copy. The real firewall was not tried again on this mend.

A tester later restarted validators six times on real processes, with blocked admin ports, a dead or paused map, or slow links. None of a revoked provider's 663 payments was confirmed, against all 116 of another's. The three slow cases prove little.
