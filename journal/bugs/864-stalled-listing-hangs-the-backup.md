# 864. One stalled listing hangs the backup and its commands

Mended. 2027-01-09. It was in 1bac1a95. Its id is X24.

## How it showed

An outside test of faults stopped one S3 listing half way. 200 s later the backup, `status`, `verify` and `prune` still hung.

## Cause

Each caller set its own timeout, and those of `List` and `Delete`, and all of a restore's register, set none.

## Fix

Package `store` ends any call after a minute without a byte or a name, for directories too. The callers' timeouts are gone.
A first version returned without waiting for any medium, so that a write could land after its call had ended. Only a directory needs that.
The test is `TestEveryCallEndsOnceItStallsButNotWhileItGetsOn`. The outside test holds.

## Cost

A backup whose first listing stalls exits, for its supervisor to start it again.

## The attack on the fix

The outside test was run again, and held.
