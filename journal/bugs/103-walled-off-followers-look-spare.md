# 103. The status counts replicas as spare that no other group can reach

Mended. 2027-01-05.

## How it showed

In the attack on [bug 51](51-false-status.md), a firewall parted all coordinators from a shard's replicas at the three sites that did not lead. The status said that any two sites could be lost.
When the two others were lost, payments stopped. No answer was wrong.

## Cause

Replicas report only the links within their group, and test payments try only the ways to the present leaders.

## Fix

While its test payments are under way, the status has every validator ping every coordinator replica, and each of those ping every shard replica. The pings travel on the same links as
requests and their answers (`transport/errands.go`). A set of sites can be spared only if, without it, each coordinator has a possible leader that reaches every shard, and some validator reaches those leaders.
A way through a follower counts. A ping that gets no answer is also named as a problem.

We did not have the replicas probe all the time. That would keep over 60,000 connections open at 25 coordinators by 50 shards, and its findings would be older than the status.

The alerts at first saw none of this, since only the status asked for pings. Now each scrape of a node's metrics has it ping one more group, and the replicas that were silent the last time.
Those that stay silent are in `kestrel_way_blocked`, and `KestrelWayBlocked` fires if they are ready. With 50 shards and a scrape every 15 s, that takes up to a quarter of an hour.

A ping at first filled only an ordinary packet, as a heartbeat does. So if the paths among three sites that did not lead lost jumbo packets, the other two were counted as spare, though no large payment settled without them.
Replicas of one group now ping each other too. Those pings, and the ones within a site, are of 9 KiB, and together they try one way between any two groups. Making every ping that large would send over 500 MB in the largest cluster.

## Tests

`TestNoSiteIsSparedIfOnlyItsShardsCanBeReached` is the first case, and `TestNoSiteIsSparedIfOnlyItsCoordinatorsCanBeReached` is its like for validators. Both run in the simulator, which has only a stand-in for the pings.
`TestTheStatusSparesNoSiteForFollowersThatAreWalledOff` runs the real command beside three real firewalls, and `TestTheMetricsShowAFollowerThatIsWalledOff` scrapes beside two. `TestNoSiteIsSparedIfTheOthersLoseJumboPacketsAmongThemselves` failed before the larger pings.
The planted bug is `walled-off-followers-are-spared`.

## Cost

The links between nodes carry two new frames. A status sends 3 KB for each pair of nodes that ping, and opens a connection each way between them unless one is open.
A running console keeps those open. When a ping gets no answer, the status takes three seconds. We have not tried it on a large cluster.
A node that is scraped keeps connections to the last few groups that it has pinged. 
The larger pings change the protocol, which is at version 10, and take 18 KiB for each pair. If one of them fails, the status is degraded, but it still counts a way between sites that only a small ping has tried.

## Attack

A second reader drew 750 random firewalls in the simulator, between and within the groups. Some were one-way, and some stopped only large frames. Then as many random sites vanished as the status could spare,
which was at least one in 589 of the runs. Payments went on in all of those.

The pings themselves let a stolen operator's credential load the payments' links: 256 callers made one node ping one peer 5,119 times in two seconds. Callers now share their pings, and `TestManyCallersShareTheirPings` holds that.

A cluster of 80 nodes on two cores was healthy by four statuses in a row while its connections were open. After two idle minutes the status itself starved it, and was critical in all five tries, of which two were built without pings.
So the pings are not the cause, but do not run the status on a trial cluster that is so short of cores.

We ran that cluster again with the larger pings, on two cores that other work was using too. All six statuses were critical, and took 7 to 11 s. They were true: the groups had lost their leaders.
We found no wrong rule by reading. A cold status opens over 2,000 connections between those nodes, each with its handshake. Every node spreads out its own, which suits a node that has a core, and not forty that share one. That is [bug 75](75-scarce-processors.md).

Another reader blocked one validator's way to single replicas of two coordinators, with a real firewall. After a scrape for each group the metric named just those replicas, and it cleared when the firewall went.
A firewall that dropped only packets of over 4,000 bytes, among three replicas of a shard, made the status name all six ways and spare one site. With no firewall, 20 statuses in a row were healthy.
