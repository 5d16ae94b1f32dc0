# 50. A replica can be moved to another site's host

Mended. 2027-01-05.

## How it showed

The third outside trials moved `shard-0-b` to the host of site d. The status said that any two sites could be lost, and the loss of d and e stopped the shard.

## Cause

Nothing compared a new endpoint's host with the hosts of the other sites.

## Fix

The map refuses any command that would have a host serve one more site than it does (`clustermap.CheckSites`). Its first form gave up the check altogether in a cluster
that had one shared host already, and took two spellings of an IPv6 address for two hosts. The commands make the same check with the names in the cluster file too.
That also covers `refound-map`, which passes through no log. Without `--hosts`, that command now keeps the map's replicas on their old hosts, as its help says.

The map compares hosts as they are written, since its replicas must all decide alike and so cannot ask DNS. An alias, or a name and its address, therefore passed as two hosts.
So every command that places a node now also resolves all the names, and makes the same check with every address that they have (`cluster.checkAddresses`).
A trial cluster keeps the shared hosts that it was founded with, and may use loopback freely.

## What is not checked

The README's limits say that Kestrel takes the operator's word for where a host is.

- A name that does not resolve where the command runs is compared only as it is written. Refusing it would stop the commands that replace a lost site, if the name server was lost too.
- A name may be pointed elsewhere after the command, and one machine may have two addresses that no name joins.
- `kestrel init` takes any hosts, since that is how a trial is founded, and the status counts sites and not machines.

No check can be complete. Two virtual machines on one server, or two servers in one room, can show a process just what two at different sites would, and yet fail together.
Nodes could report their kernel's boot identifier, which would catch the cases above though not those. We did not build that: every trial runs on one kernel on purpose, so it needs a setting that marks a cluster as a trial.

## Tests

`TestReplicaIsNotMovedToAHostOfAnotherSite` is the first case. `TestNoHostIsGivenToASecondSite` has the map's own refusal, and `TestAMapIsFoundedAgainOnItsOldHosts` the choice of hosts.
`TestReplicaIsNotMovedToAnotherSitesHostUnderAnotherName` and `TestNewNodesOfTwoSitesDoNotShareAHostUnderTwoNames` have the aliases, and failed before. The planted bug is `alias-passes-for-another-host`.

## Cost

A trial cluster on one machine that is not on loopback cannot put two sites on a second machine.
A command that places nodes waits up to five seconds for a silent name server. If a stale name of one site leads to an address that another site now has, that name must be corrected first.

## Attack

A second reader tried other spellings of a host: upper case, a final dot, an IPv4 address written as IPv6, and an IPv6 zone. Each is refused or taken for the same host.
A move that is under way holds both of its hosts. Nothing was found, beyond two names for one machine. The check of addresses came later.

Another reader gave the map about 2,000 random moves among 17 hosts, while earlier ones were under way or had ended. It took 856, and no host ever served two sites. Adding nodes was not tried.

A third added shards under 1,000 random name servers, which gave each host up to three addresses, in two spellings, or none. The command refused just the 453 in which two sites would have shared an address.

A tester later tried every alias and address of another site's host that resolves, for moves and additions, and each was refused. `refound-map` was not tried.
