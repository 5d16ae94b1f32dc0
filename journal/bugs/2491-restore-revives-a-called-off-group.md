# 2491. A restore revives a group that was called off

Mended. 2027-01-10. An outside test of the operator's tools found it. It broke RS4 and RS8.

## How it showed

An `add-coordinator` or `add-shard` was called off as it started, and some hosts kept its directories. `restore retire` later made records of those too.
With one such record the build was refused, since the group "could still settle". With three, the coordinator came into service for good, and its log was said to lack its end. No confirmation changed.

## Cause

Any record made a group, since its job might have begun after the newest map. But the log in that same record was not believed, since the map had outlived its node.

## Fix

A record makes a group only if the newest map knows its node, which is the rule by which its log is believed. It costs nothing.

## Test

`TestARecordAddsAGroupOnlyIfItsJobBeganAfterTheNewestMap` failed before. Both real cases now hold.

## Attack

A second reader added a coordinator and a shard to a real cluster after its backup had ended, had them work, and then either founded the map again or revoked three of their replicas. Both restores had every log complete, and changed no answer.
A group that has worked is in its own record's map, and a revoked node stays listed. Not run: a map that was founded again from a copy without such a group, which `refound-map` refuses while any node that it believes shows one with it.
