# 157. An old copy of a store calls the latest mirror an old copy

Mended. 2027-01-06.

## How it showed

A tester of the clients found it. A store was backed up. Later its mirror was lost and replaced, and a sale was made. Then the store was put back from the backup, and was shown the new mirror.
It called that an old copy, and said to start another. The wallet that came of this advice was not stale, and sold again for the same receipt.

## Cause

A store marks the mirror that it leaves, but it cannot mark one that is lost. A new mirror had no link to the one before it, so a store could not tell a later mirror from an earlier one, and took itself for the newer.

## Fix

A position in a mirror now has a *lineage*, which is a random name for each mirror that the store has had, in order. It is sealed in the store's state and in the mirror's head, and a restore takes it over.
A store whose lineage is a beginning of the mirror's says that it is itself the old copy, and to restore from that mirror. It does not catch up by itself, since it may have changes that the mirror lacks.

Where neither lineage continues the other, as with mirrors that were started before this fix, the error no longer assumes that the store is the newer, and gives the step for each case. So does the error for a missing mirror.
An old store that is never shown the later mirror still cannot know of it, which is the limit that [the guide](../../docs/wallet.md#limits) states.

## Tests

`TestOldStoreSendsItsOwnerToALaterMirror` goes through three lost mirrors with a restore after each, and fails without the fix. The tester's steps now end with the advice to restore, and sell nothing twice.

## Cost

The store's state and the mirror's head have one more field, of a dozen or so letters for each mirror. Older files are read as if it were empty, so the version stays.

## Attack

A second reader found that the fix made an older bug worse. After a change of mirror was killed, the latest store was called an old copy, and its owner was sent to the abandoned mirror. That is [bug 165](165-abandoned-mirror-is-trusted.md).

We then saw that a mirror which a backup had started would also pass for a later one. Each name in a lineage now says how many records the mirror before it had, and a store that has more is not called old (`TestStoreIsNotCalledOldForAMirrorThatItsBackupStarted`).

A third tester showed the latest mirror to three backups of a store, from one and two lost mirrors earlier, and each was told to restore from it. The latest store was not called old for a mirror that its backup had started, whether its own mirror was there or not. Nor was it after a change of mirror that was killed, at any of 16 syncs.
