# 251. One host's memory limit refuses the whole cluster's payments

Mended. 2027-01-08.

## How it showed

It was found by [going through every setting](../settings.md). With `shard_memory_limit_bytes = 8` at the leading site alone, every payment that added a coin got `SHARD_FULL`. By our reading, too high a limit there would have let the shard outgrow the other four hosts.

## Cause

A shard's leader told the coordinators that it was full by its own file.

## Fix

Each replica reads its peers' limits at their admin ports, and the leader goes by the median.

## Tests

`TestOneHostsMemoryLimitRefusesNoPaymentThoughThatHostLeads` fails without the fix.

## Cost

Four small requests from each shard replica every ten seconds.

## Without the admin ports

A replica that had reached no peer's admin port since it started still went by its own limit. That is K108, which a review of the documents listed.
From level 2, each replica also sends its peers its limit twice a second, in the new message `Room`. Below that level the gap remains.
`TestFromLevelTwoAShardAgreesOnItsLimitWithoutAdminPorts` shows both.

## Attack

Nobody has attacked the fix yet.
