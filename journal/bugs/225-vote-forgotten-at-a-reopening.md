# 225. A replica that has fetched a checkpoint does not repeat its vote

Fixed. 2027-01-08.

## How it showed

While the [new rule](../anchors.md) was being built, a group that needed two returning replicas elected two seconds late. It was never released.

## Cause

A vote is repeated only for the same life of its candidate. That life was kept in the Raft node, which is built afresh when a checkpoint arrives.

## Fix

It is kept in the view, which lasts as long as the voter's own life.

## Tests

`TestAVoteIsRepeatedAfterTheDirectoryIsOpenedAgain`.

## Cost

None.
