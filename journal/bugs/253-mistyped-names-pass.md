# 253. Other commands succeed for a mistyped name

Mended. 2027-01-08.

## How it showed

They were found by looking for others of the kind of bug 214. `kestrel bundle --host` wrote a bundle for any name. `credential issue --dry-run` passed a name or role that the real run refused. `credential revoke PROVIDER --serial ""`, as from an unset variable, revoked all of the provider's credentials.

## Cause

Nothing compared the host with the map, the dry run returned before the checks, and an empty flag counted as absent.

## Fix

Each is refused, with its cause.

## Tests

`TestAMistypedNameOrNumberChangesNothingAndSaysWhy`.

## Cost

A bundle with only the public files now needs `--out`, and not a made-up host.

## Attack

Nobody has attacked the fix yet.
