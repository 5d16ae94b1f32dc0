# 1048. A kept first bundle puts back its cluster file and credentials

Partly mended. 2027-01-09. K56 in the list of 1bac1a95, from a review.

## How it showed

In a test, unpacking it again undid a change to `cluster.toml`, and a renewal.

## Cause

It was treated as a renewal.

## Fix

`unpack` knows a first bundle by its date or its founding file. It then leaves the host's public files, and refuses if a node has had another credential since.

## Tests

`TestAKeptFirstBundlePutsNothingBack`.

## Cost

None.

## What is left

A kept bundle of a job or a renewal still replaces later files. A host with no nodes takes any first bundle: behind address translation it cannot tell which name is its own.

## Attack

Nobody has attacked the fix yet.
