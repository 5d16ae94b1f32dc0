# 3852. A server that can have no standby passes for synchronous

Mended. 2027-01-10. Found by a second reader of [the log in PostgreSQL](../log-in-postgresql.md), before any release had it.

## How it showed

A wallet moved into one server without `--one-server`.

## Cause

With `max_wal_senders = 0`, PostgreSQL ignores `synchronous_standby_names`, and gives no warning.

## Fix

That setting is read with the others, around each commit.

## Tests

`TestAServerThatCanHaveNoStandbyIsRefused`.
