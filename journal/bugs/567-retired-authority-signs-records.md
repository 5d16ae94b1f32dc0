# 567. A retired authority could sign records and claims

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

The restore checked records and claims against every authority that the cluster had ever had. An authority is often replaced because it was stolen.
A thief who could add files to a host's records could sign for three sites, and so forge a "complete" log that redirects outputs. That balances, so it steals money and makes none.

## Fix

A retired authority counts only if the stored map is itself signed under one, so that the cluster may have ended before the replacement. That case is still open to such a thief.

## Tests

`TestARetiredAuthoritySignsNoClaimOrRecordOnceTheClusterHasLeftIt`, and the planted bug `restore-believes-a-retired-authority`.
