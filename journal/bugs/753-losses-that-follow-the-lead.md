# 753. Lost packets that follow the load moved the lead every second

Mended. 2027-01-08. It was never released, and no answer was wrong.

## How it showed

In a review, with a simulated group whose leader loses packets after a second, and is well a second after it has left. Two sites passed the lead back and forth without end.
A router that holds little, or a limit that drops and does not queue, would do that. We have not tried one with real packets.

## Cause

A leader whose packets keep being lost hands over to a follower whose packets are not. Nothing asked whether that had helped, and a follower sends too little to lose any.

## Fix

A leader that loses only packets, and no frames, hands nothing to a site that has become unfit as the leader in the last 30 s. Once two have, it stays.
`TestLossesThatFollowTheLeadMoveItOnlyTwiceAndBack` holds that. Its first draft forgot the usual return to the preferred site.

## Cost

Such a network still costs two moves and a return in about half a minute. A third site that really leaks is left to its followers' verdict for up to 30 s.
