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

Hosts are compared by name or address, since the map's replicas must all decide alike and so cannot ask DNS. Two different names for one machine are not noticed.
A trial cluster keeps the shared hosts that it was founded with.

## Tests

`TestReplicaIsNotMovedToAHostOfAnotherSite` is the first case. `TestNoHostIsGivenToASecondSite` has the map's own refusal, and `TestAMapIsFoundedAgainOnItsOldHosts` the choice of hosts.

## Cost

A trial cluster on one machine that is not on loopback cannot put two sites on a second machine.

## Attack

A second reader tried other spellings of a host: upper case, a final dot, an IPv4 address written as IPv6, and an IPv6 zone. Each is refused or taken for the same host.
A move that is under way holds both of its hosts. Nothing was found, beyond the two names for one machine that are stated above.

Another reader gave the map about 2,000 random moves among 17 hosts, while earlier ones were under way or had ended. It took 856, and no host ever served two sites. Adding nodes was not tried.
