# 139. Releases that cannot read each other's messages have the same version

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, in a rolling upgrade from 9c24c820. The links opened, and each side dropped the other's frames as malformed. The upgraded sites stayed in `recovering`, and nothing said why. No answer was wrong.

## Cause

Four commits changed the encoding of heartbeats, pulls and pieces after `protocol.Version` had been set to 10, and no test tied the one to the other.

## Fix

The version is 11, which also covers the two messages that bug 148 adds. Two tests now hold a digest of the sample messages together with the version.

## Tests

`TestAChangeOfTheReplicasMessagesRaisesTheVersion` and `TestAChangeOfTheMessagesRaisesTheVersion` fail at version 10, and whenever a sample's encoding changes.
They do not see a message that has no sample, such as those that transfer files. With the fix, the tester's upgrade is refused with "run the same release on both".

## Cost

Nodes of version 10 and 11 do not connect, so the whole cluster must be upgraded at one time.

## Attack

A second tester upgraded one site of a real cluster from version 10, and it was refused with "run the same release on both" while payments went on. Upgrading all sites at once then kept the money, and the audit balanced. A rolling upgrade between two builds of version 11 also ended healthy, with one short stall on a very busy machine that was not explained.
