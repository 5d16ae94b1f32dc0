# 137. After a restart during a move within one host, the replica that has the vote is not started

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. A shard's replica is being moved within its host, which is how a certificate is renewed. The power is cut, three sites return, and each process is started by the command that started it before.
Both commands on that host start the new generation, and one of them finds its port taken. The old generation, which has the vote, never runs, so the shard has no majority.

## Cause

Such a move needs two processes, but a name stood for one: the latest generation that the map had a use for. The two also shared one systemd unit.

## Fix

Each generation has its own unit, which names its generation, and the documents start a new node with `--generation`.

Without that flag, `kestrel node` takes the earliest generation that has a use and is not running, and warns if there are two. A lock on the node's directory shows which are running.
With `--data` it takes only the earliest, since a data directory must not go to whichever generation happens to be free. `kestrel vouch` also takes the earliest.

## Tests

`TestBothProcessesOfAMoveWithinAHostCanBeStartedByName` and `TestEachProcessOfAMoveWithinAHostHasItsOwnUnit` fail without the fix. `TestAHostWantsOnlyTheGenerationsThatItHas` covers a move to another host.
With the fix, the tester's case settles. The units have still not been run under systemd.

## Cost

The unit of a node that was added or moved is now `kestrel-NAME.JOB.service`. If the old process of a move within a host is dead, the new one must be started with `--generation`.

## Attack

A second tester cut the power under load during 14 moves within one host, of shards, coordinators, a validator and the map, and brought back three sites. Half were started by name alone, and half with `--generation`. Each time payments settled within six seconds, the move ended, one process exited with 0, and no answer was wrong. Most cuts fell in the step of copying, and the units were read but not run under systemd.
