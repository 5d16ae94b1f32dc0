# 755. With round trips of seconds, a sound leader was still evicted now and then

Mended. 2027-01-08. No answer was wrong. It is what was left of [bug 98](98-slow-cluster-loses-its-leader.md).

## How it showed

CI failed at seed 100 of `TestASlowClusterEndsDoubtInTimeThoughItsLeadersChange`, where a payment took 54 s. A sound leader was evicted in three of that test's 150 seeds. In this one its successor's site was then killed.

## Cause

Frames take one to two seconds there, and the measured round trip leans to the quicker ones, at 2.2 s. So a leader was late once an entry had waited 5.7 s.
An entry that is overtaken needs further round trips, and this one waited for 8 s. The leader's own timeout for a commit counts the slack twice for that reason, but its followers counted it once.

## Fix

They count it twice too. In 300 seeds no leader is evicted, and the longest wait is 14.5 s. The test is unchanged.

## Cost

None while any replica's round trips are under 400 ms. Beyond that, a leader that is slower still is allowed up to twelve seconds more, where it was six.
