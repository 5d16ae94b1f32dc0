# 238. A leader that all five had to follow choked its link with a long uncommitted end

Fixed. 2027-01-08.

## How it showed

In seed 39100531 the map's group committed nothing in the 52 s after every site was healed. Its leader had logged some 12 MB while it was cut off, and its link carried 1.4 MB a second. Three replicas were then unproven.

## Cause

Three proven voters would have dropped that end. But all five had to vote, so the longest log won, and all five had to get it before anything could commit.
The leader pushed all of it to each proven follower at once, since a push is bounded only by 16 MB in flight. Five seconds later it stepped down, was elected again, and queued it all again behind the last term's frames.

We first guessed that the followers had no room for it. That bound counts only committed entries.

## Fix

A leader that inherits more uncommitted entries than one pull brings does not push them. Its followers pull them, which is paced, and can use one another's links.
The seed's group then recovers 34 s after the healing. Its leader's link needs about 35 s to send that end four times.

## Tests

`TestAllFiveFetchALongEndThatWasNeverCommitted` has an end of 3 MB, and links of 1 MB a second. The group took 40 s without the fix, and takes 23 s with it. The planted bug is `inherited-end-is-pushed`.

## Cost

In production this changes only ends of over 8 MB. The wait is still about twice what the link needs, and the leader still steps down every five seconds during it.

## Later

Those step-downs had entries sent twice, and two seeds of eight missed the test's bound. A follower that pulls such an end now counts as gaining, so its leader stays. All eight then took 17 to 19 s, where they took 20 to 27.
