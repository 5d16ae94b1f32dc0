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
