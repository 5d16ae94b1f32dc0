# 1170. A leader that loses only frames of over 9 KiB stays

Mended from level 2. 2027-01-09.

## How it showed

K76. In `TestALargePaymentSettlesThoughItsLeaderLosesOnlyFramesLargerThanATrial`, a large payment had not settled after 30 s. Without the fault it settles.

## Cause

A trial is as large as the requests that it stands for, but had at most 9 KiB.

## Fix

From level 2, which no released decoder meets, a trial may have up to 1 MiB. We did not just raise the limit, since large trials would then be sent, echoed and repeated on a link that is merely full.
The first still has at most 9 KiB. Only if that is echoed at once, and requests are overdue a second later, is the next as large as the frames that were sent meanwhile.

The test now allows ten seconds, beside one such site or two.

## Cost

While requests are overdue for another reason, a validator sends one frame's worth of padding about every two seconds, and the leader echoes it.
