# 568. The only fetch could be spent on bundles that no node can use

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

With a copy of `offline/` from before a rotation, `build` succeeded, and signed with the retired key. Nothing in `fetch` refused that, or a build from before a replacement.
The ledger would then count as restored, and a second fetch give only empty replicas.

## Fix

`ReadOffline` takes only the authority that issues by `ca.pem`, for every command (bug 587). `fetch` reads the build's map as a node will, before it records anything.

## Tests

`TestNothingIsBuiltOrFetchedUnderARetiredAuthority`.
