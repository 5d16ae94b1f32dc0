# 223. A move whose new host was given a copy of the data panics the leaders

Fixed. 2027-01-08.

## How it showed

An operator copied a site's directories to its new host, to spare the fetch. Leaders at that site panicked: "message should not be self-addressed".

## Cause

The copy has the old host's identity. The leader took it for a follower, and had the library send entries to itself. At a follower's site, the two would have fenced each other.

## Fix

A new host whose identity is a voter before the move could have made it one stops, and tells the operator to empty the directory. A replica also ignores heartbeats with its own identity.
We did not give the copy a new identity unasked, since it may be the last record of the old host's promises.

## Tests

`TestANewHostRefusesACopyOfTheOldHostsDirectory` and `TestALeaderIgnoresHeartbeatsWithItsOwnIdentity`. The scene `seeded-move` of `TestAnAccidentCostsNoPayment` has it on real processes.

## Cost

A copy cannot spare the fetch.
