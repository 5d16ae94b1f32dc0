# 1466. A renewed node's old certificate stays good

Mended among the nodes. 2027-01-09. K44 in the list of 1bac1a95, from a review.

## How it showed

On real processes, every node answered the old certificate of a map replica that had been renewed and restarted.

## Cause

Both certificates have one serial, so the map can only revoke both.

## Fix

A renewed certificate names the map's version and the time of its issue. A node that has seen one refuses the earlier ones at its admin and peer ports, and saves that in `renewals.json`. A renewed node shows itself to all others as it starts.

The map could have named each node's key instead. That needs a level, and lets its stolen leader shut out a group's majority unless every signer checks the certificate. Here the authority's signature is the only evidence.

## Tests

`TestARenewedNodesOldCertificateIsRefused`.

## Cost

A node that is given a kept copy of its old credential must be renewed again. So must one that was renewed twice at one version of the map, with the clock set back in between. Each start of a renewed node costs a handshake with every other.

## What is left

Clients, commands and nodes of 1bac1a95 accept the old certificate. A link that it had opened lasts until the new one takes its place. So a stolen node must still be revoked.

## Attack

Nobody has attacked the fix yet.
