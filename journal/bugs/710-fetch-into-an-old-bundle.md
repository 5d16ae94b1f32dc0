# 710. A restore mixed its nodes into a bundle of the old cluster

Fixed. 2027-01-08. Found by [the trial from the manual](../newcomer-trial.md).

## How it showed

The bundles of a rotation were still in `bundles/HOST`, as they are if the operator copies them to the hosts, or if the disaster comes first. `kestrel restore fetch` added the new nodes to them.
On the surviving hosts, `kestrel unpack` then gave each retired node the credential that `restore retire` had destroyed, and said "is new: start it".
The retired nodes still refused to start, so no money was at risk.

## Fix

`fetch` refuses, before it records anything, while `bundles/HOST` has a credential from before the restore.
It does not check a directory that `--out` names, since that may be a host's own. `unpack` refuses any bundle for a node that has been retired.

## Tests

`TestNothingIsFetchedIntoABundleOfTheOldCluster`.
