# Moving a replica with both hosts voting

2027-01-05, after 761899a. Current. It replaces what [the map, and jobs that change the cluster](cluster-map.md) says of copying a replica's files.

## The problem

A move copied the old host's files over the admin port. The map then retired the old host, and the new one loaded its copy and joined under a
new identity. In between the group had four voters. If two sites were lost then, it stopped for good, though three sites had all its data
(finding 30, 3 runs of 3). The step that cannot be undone came first.

## What we considered

None of these but the last was built, so the comparison is reasoned and not measured.

| option | why it was or was not taken |
|---|---|
| The old host seals its disk, and the new one takes over its identity. | It needs no change of members. But the site is silent while the new host loads, and one identity is on two disks. |
| Add the new host as a sixth voter, and then remove the old. | A majority of six is four, and losing the moving site with one other leaves three. |
| The old host passes the new one's messages on. | The peers would still have to tell two identities apart, and a poll needs each host's own heartbeats. |
| **Both hosts are peers of the group, and a joint configuration swaps them.** | Taken. The swap is the one that a wiped replica already uses, and the new host fetches files as any replica does. |

## How it works

The new host has the name `protocol.Node.OtherHost` until a node's own copy of the map puts it in service, so nodes with different copies all
reach it. It never leads under that name, which keeps the rules of leadership to one replica for each site. If it alone has the newest log,
it passes that on. A poll takes the answers of both hosts, and does not end early while either is moving.

The job has a step between copying and retiring the old host, because calling a job off stops the new host. The group gives the new host a vote only
in that step, and the job can then be called off only if that host is silent.

The copy over the admin port is deleted, with its own pacing and its own way of reading a log that is in use.

## Wrong guesses

We relied on the old host to say that it was being replaced. If its map and a later leader's were both from before the move, that leader gave it
the vote back (simulator seed 1455, with `split-by-map`). The swap now logs the version of the map that asked for it, and no host with an older map gets the vote.

The new host first waited only 300 ms to hear its peers. The old host often learns of the move later than that, and the state then came from another site.

## What is left

When a node's map puts the new host in service, its connections to that host are opened again under the other name. If two sites are down just
then, commits pause for a few round trips. We have not measured that.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

1. The new process fetches the replica's state, and follows the log without a vote. If the old host is dead, the state comes from the other sites, which needs three healthy replicas. You can still call the job off.
2. Once it has caught up and the other four replicas are healthy, the old replica hands over any leadership, and the group swaps the two. A shard is not swapped onto a host whose lower memory limit it would fill beyond 85%.
   From here on, the job can be called off only if this step has lasted ten seconds, the new host does not answer, and the group can do without it.
3. The map gives the node its new address. Its peers refuse the old host's certificate from then on, and the old process stops.

Without `--generation`, `kestrel node` starts the old process, or the new one if the old is running and you gave no `--data`.
If [payments wait](../docs/operating.md) after reboots during a move, `kestrel vouch --site` speaks for both hosts, even if the status calls their site away.
