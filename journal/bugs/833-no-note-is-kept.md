# 833. A wallet that can keep no note pays twice after its directory is put back

Mended. 2027-01-09. K3, left open by [287](287-no-home-no-note.md).

## How it showed

With no writable home, or after a payment by root or with another `$XDG_CACHE_HOME`, a store and mirror that were put back were not stale.

## Cause

Every error of the note was ignored. One that could not be read was overwritten, and each user had a note of their own.

## Fix

No update succeeds unless a note is written, so such a store can only be read. A note that cannot be read makes the store stale. The store remembers where its note is, and whoever can reach that keeps it too.
A note is made by a synced rename and padded to a sector, so a power cut leaves the old one or the new.

We weighed a spare place in `/var/tmp`. Containers and `PrivateTmp` empty it at each start, and those are the users who would need it, so the loss would have stayed silent.

A refused write of `kestrel-*.current` is still allowed, since the note of the last commit then shows the old copy.

## Tests

`TestAWalletThatCanKeepNoNoteSendsNothing`, `TestAPaymentFromAnotherEnvironmentIsNotedInTheSamePlace`, `TestANoteThatCannotBeReadMakesItsWalletStale`.

## Cost

A user with no writable home must set `$XDG_CACHE_HOME`. A note that is missing still shows nothing, since a store may be moved to another machine. A power cut can take the note back by the last seconds' commits.

## Attack

A second tester put a wallet back with four mixes of release and cache directory, and each was stale. They did not try a home that cannot be written.
