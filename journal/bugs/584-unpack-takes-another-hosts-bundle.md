# 584. `kestrel unpack` takes another host's bundle, or takes a host's directory for a bundle

Mended. 2027-01-08.

## How it showed

Another host's first bundle was installed, and then removed. So two sites' keys, or a checker's and a validator's, could end on one host. With its arguments swapped, the command removed a directory that had no replica's data, and the coin key in it. It also installed a cluster file that was cut short. It was never released.

## Cause

It checked only that a node to be renewed was there.

## Fix

It reads the bundle's cluster file, and compares the hosts. It refuses a target that has `ca.pem` and no cluster file. A host that has no nodes yet still takes any first bundle.

## Tests

`TestUnpackRefusesTheWrongHostAndTheWrongDirection`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
