# 910. A restore's bundles are mixed with those of a coin key, and condemned

Mended. 2027-01-09. No answer was wrong.

## How it showed

An outside test of the operator's tools lost a cluster while the bundles of `coin-key add` were undelivered. `restore fetch` added to them, and `unpack` then told the operator to destroy the only bundles with the restored state.

## Cause

The fetch knew a bundle of the old cluster only by its credentials, and a key's bundle has none.

## Fix

Any file of an older node refuses the fetch, before it has given anything out. The test is `TestAFetchAddsNothingToABundleOfACoinKey`. It costs nothing.

## Attack

The first script holds. Nothing more was found.
