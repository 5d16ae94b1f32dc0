# 7051. A successor that is robbed soon after a hand-over keeps the lead

Mended in part. 2027-01-10. It cost time, and never a right answer.

## How it showed

On a hundred machines, a coordinator's slow leader handed over at second 54.4. Its successor was probably robbed from 55, to judge by its processor time, and stayed until 64.2. The next was robbed from 65, and waits reached 2.8 s.
Other robbed leaders went within 0.7 to 2.7 s.

## Cause

A successor that is slow as soon as it leads is kept for up to 30 s, since leading may be what makes any replica slow. But any slowness within 3 s of the last counted as "as soon as".
We infer this from the times: the logs do not say why a leader stays.

## Fix

That holds only until the successor has been quick as the leader, at any tick after its first 400 ms. `TestASuccessorThatIsRobbedOnlyLaterHandsOverToo` fails without that, and `TestRobberyThatFollowsTheLeaderIsNotChased` is unchanged.

## What is left

A replica that was slow as the leader, and is well at once afterwards, still tells its low speed for 30 s. Beside two of those, a third slow leader is not outpaced by most, and stays. That is what ends a chase.
