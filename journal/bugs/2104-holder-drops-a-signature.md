# 2104. A holder's signature replaces another's

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

Two holders had one order's file at the prompt. Both exited with 0, and the file had one signature.

## Cause

`issuer sign` saved what it had read before the prompt.

## Fix

It reads the file again, and adds its signature to that. It takes no lock, so two saves within the same few milliseconds can still lose one, which its holder must give again.

## Tests

`TestAHolderKeepsASignatureThatWasAddedAsItRead`. The case was also rerun on real processes.

## Cost

None.

## Attack

The change was read, and its case was rerun on real processes. Nothing was found.
