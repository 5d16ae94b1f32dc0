# 1080. A paused coordinator confirms payments long after their expiry

Mended. 2027-01-09.

## How it showed

An outside test of the core paused a coordinator's leader while no other could be elected. Captures that were signed 7 to 24 s after their reservation's deadline were then confirmed, in 8 of 11 pauses. That broke RT1 and S8.

## Cause

A leader that did not know the agreed time went on admitting by its old log time. It also dated heartbeats by when it read them, so those that had waited in its sockets passed for the present.

## Fix

A leader starts no batch while the time is unknown. A heartbeat tells the time only if its echo proves, by our own clock, that it was sent within about a second, plus the slack of slow links.
The tests are `TestALeaderThatDoesNotKnowTheTimeAdmitsNothing` and `TestHeartbeatsThatHaveWaitedDoNotTellTheTime`.

The leader's own clock would be simpler to go by, but one fast clock would then stop payments.

## Cost

After a pause, payments wait for one more exchange of heartbeats. They also wait while the heartbeats of three followers take over a second longer than the group has allowed for.

## Attack

The tester's script holds: all 100 late captures expired. A host whose monotonic clock stands still during the pause, as some suspended machines' do, was not tried.

A second tester made the links slow, mended them, and then paused the coordinators for 4.5 s. Captures that were 4 s late were confirmed, in three runs of three, since the slack takes a minute to fade.

## The second fix

The leader now also works out what the other clocks have probably reached. An echo bounds its heartbeat's age, which gives an earliest and a latest agreed time. The leader takes its own clock if that lies between them, and else the latest.
A new payment that has expired by that time rests until log time says so too. That decides nothing, so a wrong guess costs only time, and two wrong clocks move it by a round trip at most.

Giving no slack to heartbeats from before a pause would have left the seconds that slow links hide without any pause.
The tests are `TestAPauseSoonAfterSlowLinksHidesNoTime` and `TestNoPaymentIsAdmittedAfterItsExpiryByOldHeartbeats`. A payment that comes just after its expiry, and used to get in, now expires.

A second reader's report: "Only read the second fix, and found nothing."
