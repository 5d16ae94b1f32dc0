# 82. A few callers exhaust a validator's memory, and an operator a shard's

Mended. 2027-01-05.

## How it showed

The third outside trials took 3 to 5 GB of a node in four ways. Run again before the fix, 40 MB of nested protobuf groups took 3,320 MB of a validator, 58 MB of bad addresses took 712 MB,
four providers with unread bodies took 2,572 MB, and an operator's unfinished copies of the map took 3,279 MB of a shard.

## Cause

The decoder follows unknown groups 10,000 deep, and each waiting call kept that stack. Errors quoted whole requests. Each caller had bounds, but nothing added the callers up.
The admin port read any number of copies of the map at once.

## Fix

The gateway refuses groups, which the schema does not have, and errors quote only the start of a request. Package `quota` has one rule for connections, calls, streams, their bytes and the queue:
a caller may hold less as less is left, half of the whole is kept for small callers, and the whole is never passed. That is about 4 GiB, before the collector's slack.
A caller that is refused is told `resource_exhausted` or "try again", and nothing was recorded of its payments. The admin port reads one copy of the map at a time for each credential.
One lock for all would have let a thief keep a refounded map from the nodes. A validator's unit also makes it the kernel's first choice when memory runs out.

## Tests

`TestCallsThatHaveBeenReadHoldLittleMoreThanTheirBodies`, `TestManyCallersTogetherHoldNoMoreThanOneMay` and `TestAnOperatorCannotFillAShardsMemory` are the first cases. They now take 153, 99, 1,008 and 61 MB.
The second of them passed before the fix too, since the receive window had been halved. So the sum is held by `TestCallersThatHoldMuchLeaveAnotherOnlyItsSureShare` and `TestHoardersStayWithinTheWholeAndLeaveOthersTheirSureShare`.

## Cost

A validator takes 2,048 connections of HTTP/2 where it took 8,192, and a large provider may be refused while others hold much. [The protocol](../../docs/protocol.md#limits) has the numbers.

## Attack

A second reader found that the first form of the fix let four credentials shut everyone else out. A refused call stayed in the pool until its caller had read the refusal.
Nothing that is refused is now counted, and refusals wait in a pool of their own. `TestUnreadRefusalsLeaveOthersTheirSureShare` holds that.

The second reader also looked for groups that the new check of fields would miss and the decoder follow, and then read the mend, and found nothing more.

A third reader had 16 providers open 4,000 calls on 160 connections, in six ways: JSON nested a million deep, megabytes of padding whole or cut short, reflection whose answers are not read, floods of empty payments, and a compressed bomb.
The validator's resident memory never passed 1.9 GB. Another provider's mint was confirmed during each.
