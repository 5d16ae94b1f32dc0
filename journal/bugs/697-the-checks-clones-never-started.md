# 697. The independent check's clones never started

Mended. 2027-01-08. This was a fault of the check, and not of the product.

## How it showed

With clones among the random faults, a replica that restarted was refused as "already running". Its clone had the lock on the node's directory.
The clones' logs then showed the usual case: the original had the lock, and every clone exited at once. So it was in the check of `04dc3138`, which passed.

## Cause

A clone had a copy of the data directory, but shared the directory around it, which a node has locked since `8c2df12a`. The step allowed a clone to refuse to run.
So the earlier runs of `clones` and `cloned` since that commit are no evidence for P65, nor for P24's words about clones.

## The fix

A clone gets a copy of the node's whole directory. Those two plans fail unless each clone logs its start.
