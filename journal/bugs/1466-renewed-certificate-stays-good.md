# 1466. A renewed node's old certificate stays good

Open. 2027-01-09. K44 in the list of 1bac1a95, from a review. A fix was built, and undone.

## How it showed

On real processes, every node answered the old certificate of a map replica that had been renewed and restarted. `TestARenewedNodesOldCertificateIsRefused` shows it.

## Cause

Both certificates have one serial, so the map can only revoke both.

## The failed attempt

A renewed certificate names the map's version and the time of its issue. A node that had seen one refused the earlier ones at its admin and peer ports, and saved that. A renewed node showed itself to all others as it started.
The test passed, also across a restart. It needed no level, and no stolen node could shut another out.

A second reader then saw that it broke F2. A site whose disk goes back to before the renewal has only the old credential, so it was shut out until an operator acted. We promise that it repairs itself.

No other design avoids that. The reverted site and a thief with a copy of that old disk have the same bytes, so the nodes must admit both or neither. A stolen node must therefore be revoked, as the manual says.

The order of renewals is kept, since [`unpack` goes by it](1048-kept-bundle-puts-files-back.md). One that was made from a stale copy of the map may rank too low, and must then be made again.
