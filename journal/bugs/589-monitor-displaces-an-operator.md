# 589. A monitor can close an operator's connections

Mended. 2027-01-08.

## How it showed

With 256 connections to an admin port, the monitor `default` displaced those of the operator `default`. The manual gives that name to both, and to the backup. It was never released.

## Cause

The port counted connections by name alone.

## Fix

It counts them by role and name.

## Tests

`TestAMonitorsConnectionsDisplaceNoOperatorOfItsName`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
