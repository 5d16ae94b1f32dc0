# 98. With round trips of seconds, a sound leader steps down, and a payment waits over 30 s

Open. 2027-01-05.

## How it showed

`TestSlowClusterIsSlowNotStopped` has one seed. We ran it with sixty, for [bug 92](92-tests-that-pass-by-luck.md), and one failed. Two sites are dead, every frame takes one to two seconds,
and every process stops now and then for up to 1.5 s. After the mend of bug 55, none of 116 seeds failed in that way.
But if the leaders of the coordinators and of the shards are lost one after the other on such a network, 9 of 50 seeds take 30 to 60 s.

## Cause

The test is right, and the system is wrong. In the failing run a leader whose two followers were both alive stepped down in the middle of a payment.
A payment takes about 11 s there, and an election and the repeats took the rest. We did not find which of the leader's limits was too short.

## Fix

[Doubling the slack for a commit](../who-leads.md) took the failures from 4 of 30 to what they are now. Nothing further was tried.

## What a user would see, and what to do

On a network with round trips of over a second, "stepping down" in a leader's log, and a payment that is still in doubt after 30 s. No answer is wrong. Keep sending the payment, and mend the network.

## Tests

`TestASlowClusterEndsDoubtInTimeThoughItsLeadersChange` loses those leaders, tries seeds until one fails, and is expected to fail.

## Attack

Not yet made.
