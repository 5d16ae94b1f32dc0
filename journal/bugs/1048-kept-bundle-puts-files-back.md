# 1048. A kept first bundle puts back its cluster file and credentials

Mended, but for hosts behind address translation. 2027-01-09. K56 in the list of 1bac1a95, from a review.

## How it showed

In a test, unpacking it again undid a change to `cluster.toml`, and a renewal.

## Cause

It was treated as a renewal.

## Fix

`unpack` knows a first bundle by its date or its founding file. It refuses one that would replace a credential or a public file of an installed host.

## Tests

`TestAKeptFirstBundlePutsNothingBack`.

## Cost

An operator who copies first bundles, and does not move them, must remove them before the next command writes there.

## What is left

Three more cases were mended later.

| `unpack` refuses | test |
|---|---|
| a credential that [a renewal](1466-renewed-certificate-stays-good.md) has replaced | `TestAKeptRenewalPutsNoCertificateBack` |
| a bundle that has nothing new for its nodes, and would replace `cluster.toml` | `TestAKeptBundleOfAJobPutsNoClusterFileBack` |
| a first bundle on an empty machine that has another host's address, and not its own host's. That may wait 5 s for a name server. | `TestAnEmptyHostRefusesAnothersFirstBundle` |

Behind address translation, an empty machine has nothing that tells which host it is.

## Attack

The first fix passed over the public files in silence. A tester left the first bundle at the desk, where `authority begin` wrote into it, and `unpack` then reported a new `ca.pem` that it had not installed. Hence the refusal.
