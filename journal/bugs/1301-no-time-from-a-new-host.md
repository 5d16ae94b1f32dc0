# 1301. A coordinator admits nothing while one of its three voters is a new host

Mended. 2027-01-09. It was never released.

## How it showed

An outside test of the core moved a replica off a dead host, and lost two sites before the map had put the new host in service. The group committed entries, and settled nothing.

## Cause

The agreed time took clocks only from hosts in service, and since [bug 1080](1080-admitted-after-a-pause.md) a leader without it starts no batch.

## Fix

A site's clock comes from either of its hosts, once. The test is `TestASitesClockComesFromEitherOfItsHostsOnce`, and the tester's script holds. It costs nothing.

## Attack

A second reader's report: "Ran the first tester's script, which holds."
