# 1500. Behind a thin link, a replica keeps changing the source of its checkpoint

Mended in part. 2027-01-09.

## How it showed

An outside test of the core wiped a shard's replica behind a link of 150 KB a second, with a queue of 0.2 s. After 120 s it had begun a fetch of 3.4 MB 10 to 22 times, and ended none.

## Cause

The rate follows the delay of small probes, which a link that drops packets hardly shows. So it reached ten times the link's speed, and a whole megabyte was asked for at once.
That went on filling the link after a change of source. TCP then stalled for up to ten seconds, and each source in turn seemed silent. One whose heartbeats were late was dropped at once.

## Fix

A peer is asked for little more than it has lately delivered. While all our round trips are long, a source whose heartbeats are late gets up to 3 s more, and one that has sent for long may stall for 10 s, in place of 3.

Each row is one run of that test, on a busy machine.

| build | fetches begun | the checkpoint came after |
|---|---|---|
| a floor of the rate that falls to 32 KiB a second, which was our first guess | 14 | never |
| more patience alone | 13 | never |
| patience, and the bound on what is asked for; this was kept | 4 | 82 s |
| those, the lower floor, and a rate that is cut while pieces are late | 6 | 100 s |

`TestLittleMoreIsAskedForThanAThinLinkDelivers` and `TestASourceIsKeptThroughAStallWhileAllLinksAreSlow` fail without the fix.

## Cost

On a slow network, a source that has died is left up to 10 s later.

## What is left

The outside test still fails: the replica has its checkpoint, but does not vote by 120 s. Only about 40 KB a second of that link were left for the files. We did not trace the pull of the log that follows.

## Attack

A second reader's report: "Ran the outside test's control at 500 KB a second: the replica was back in 18 s, from its third source. The rest was only read, and nothing was found."

## A second attempt

It was traced on real processes, with a network namespace for each site and three groups. With almost no payments, heartbeats, probes and their acknowledgements already offer a site 105 to 120 KB a second.
The fetch's floor adds 128, so the link stays full. Its queue then drops mostly large packets, which are also the padded heartbeats and the handshakes.
Every group's links stall and are dialled again, and the site is offered 370 to 560 KB a second, up to a quarter of it handshakes.

| build | link, KB a second | offered | the checkpoint came |
|---|---|---|---|
| unchanged | 150 | 380 to 480 | not in 120 s |
| followers send only calm heartbeats over a slow path | 150 | 210 to 480 | not in 120 s |
| that, a floor of 16 KiB a second, and pieces of 4 KiB | 150 | 150 to 310 | not in 120 s |
| unchanged | 220 | 430 to 560 | not in 70 s |
| only calm heartbeats for a replica that has no checkpoint | 220 | 430 to 540 | not in 70 s |

None was kept. The last makes `TestAWipedReplicaReturnsOverALinkThatCarriedIt` pass, which is expected to fail, but the simulator has no TCP. A cure must slow the heartbeats and the dials of all of a site's nodes.
