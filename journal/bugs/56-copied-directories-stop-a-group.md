# 56. Three copied directories stop a group for good, and the originals do not help

Mended. 2027-01-05.

## How it showed

The third outside trials moved three sites' directories with `cp -a` during one stop. Nobody was elected. When the untouched originals were put back, each said that its disk had gone back in time.

## Cause

Copies may be old, so they rightly wait for three others, and [only an operator can say](../five-sites.md) that they are not. There was no way to say it.
Meanwhile the copies followed the other two replicas into later terms. Those remembered how far the copies had got, and held that against the originals.

## Fix

`kestrel vouch` takes the operator's word. And a replica that is barred from polls now says so in its heartbeats, and its peers do not remember how far it gets. It casts no vote and acknowledges no entry, so its original has broken no promise.

## Tests

`TestMovedDirectoriesVoteOnlyOnceAnOperatorVouchesForThem`, and `TestUntouchedOriginalsVoteAgainAfterTheirCopiesHaveRun`, which fails with the planted bug `copy-is-held-against-its-original`.
In the independent check's plan `copied`, payments stood still for the 44 s in which the copies ran, as they must, and went on as soon as the originals were back.

## Cost

Heartbeats gain a flag. An original that is put back after its copy has voted is an old disk, which only its peers' memory can show.

## Attack

A second reader checked that a barred replica can promise nothing which its peers would need to remember, and went through a crash at each step of `Vouch`. Neither showed a fault.
The runbook did not say that the originals are safe only while their copies have never voted, and now does. Vouching for three old copies loses entries, [as it must](../five-sites.md).

Later the reader ran 1,000 random forms. Three to five directories were copied and ran, with restarts. Then originals were put back or copies were vouched for, in any mixture, some with a power cut inside `Vouch`. None lost an entry or stalled.
