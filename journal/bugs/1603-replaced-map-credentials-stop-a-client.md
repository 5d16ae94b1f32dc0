# 1603. Three replaced credentials of the map keep a new client from starting

Mended in part. 2027-01-09. The client's side of K53, from the attack on [97](97-two-revoked-validators.md).

## Cause

A new client took the newest well-signed roll. A thief could sign one that shut out every honest validator, and win by answering first.

## Fix

No genuine roll is signed by replicas that an earlier roll shuts out. The client now disregards a roll that most sites' rolls contradict in that way.
[1384](1384-restarted-client-forgets-revocations.md) found no cure because it looked at the thief's roll alone.

A thief needs three credentials of the map to contradict a genuine roll, and could already do worse with those. We did not let four sites outvote a roll with no roll of their own, since four revoked validators could then do that.

## What is left

Until one of the three is revoked, the thief's roll is as good as any (`TestThreeMapCredentialsKeepNoNewClientFromStarting`). A `Dial` also fails if only the thief answers within three seconds.

## Tests

`TestReplacedMapCredentialsKeepNoNewClientFromStarting`.
