# 870. A backup stalls over long round trips

Mended in part. 2027-01-09. It was in 1bac1a95. Its id is K68.

## How it showed

It was a known issue. On the tests' stand-in for a cluster, with round trips of 4 s, there was no base after three minutes.

## Cause

Small requests had 3 s, and those for the map 2 s.

## Fix

They get time for the longest round trip over which payments go on. The test is `TestABackupGoesOnOverTheLongestRoundTrips`. It was not tried on real processes.

## Cost

A site that comes back is noticed up to 2 s later. A base that is killed is [bug 1721](1721-interrupted-base-never-ends.md).

## The attack on the fix

None was made, since the machine could not delay packets.
