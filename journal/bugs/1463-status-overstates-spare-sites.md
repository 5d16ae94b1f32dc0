# 1463. The status counts on shared machines, removed files and ways that lose jumbo packets

Partly mended. 2027-01-09. K29 and K30 in the list of 1bac1a95, from a review.

## How it showed

In tests, the status spared two sites although two were on one machine. A replica ran on for up to 3 s without its log. A ping between two groups at different sites filled only an ordinary packet.

## Cause

Hosts were compared only by name and address, when nodes were placed. The look for files kept its own time. Large pings were saved for cost.

## Fix

- Each node reports its kernel's boot identifier. Sites that share one are named, and are lost together. A cluster that is wholly on one kernel is a trial, which needs no setting.
- A request for pings has a replica look for its manifest and log at once. The status reads the reports again afterwards.
- From level 2, every ping has 9 KiB.

## Tests

`TestSitesThatShareAMachineAreLostTogether`, `TestALookFindsARemovedLogAtOnce` and `TestAPingBetweenGroupsAtTwoSitesFillsAJumboPacket`.

## Cost

A status sends 18 KiB for each pair of nodes that ping, where most took 3 KB. With 25 coordinators and 50 shards that is about 600 MB for their ways alone.

## What is left

Two virtual machines on one server, or two devices under one snapshot, show a process just what separate ones would. Rot shows only when the bytes are read, which a status cannot wait for.

## Attack

A second reader's report: "Read in part, and not run. No flaw was seen."

## The expected failure

`TestAReplicaWhoseFileHasRottedIsNotCalledSound`.
