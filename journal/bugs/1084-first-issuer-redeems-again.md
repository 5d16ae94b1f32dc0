# 1084. The first issuer can redeem after it has been replaced

Mended in part. 2027-01-09. It was K42, which an attack on format 3 found.

## How it showed

A redeem in format 1 spends no authority coin. So only the expected issuer held it back, and an old map, or an operator who expected the first issuer again, let it through.

## Fix

- [Bug 1083](1083-old-holders-mint-at-a-silent-coordinator.md) deals with old maps.
- A coordinator that has confirmed a succession, or any later order, takes no such redeem again, whoever is expected (`TestTheFirstIssuerRedeemsNothingAtAHomeThatHasSeenItReplaced`).
- `issuer expect` refuses the first issuer if any group reports that, or if a group is silent (`TestTheFirstIssuerIsNotExpectedOnceItHasBeenReplaced`).

Barring format 1 as soon as any successor has been expected would be simpler. But a change could then not be called off, which is promised.

## Cost

The first change of issuer cannot be called off while a coordinator is out of reach.

## What is left

A group that has confirmed none of those orders does not know of the succession. It takes the redeem if the map expects the first issuer again. That needs an operator who changes the map without the command, or calls the change off just as it settles.
`TestTheFirstIssuerRedeemsNothingAtAnyHome` shows it. The cure is for the groups to tell one another, before the succession is called confirmed.

## Attack

None yet.
