# 94. Beside two faulty sites, the other three sometimes take over 10 s

Mended. 2027-01-05.

## How it showed

In sweeps of the simulator, a few seeds in ten thousand had a doubt of 10 to 19 s after three sites had been healed. The last were seed 20000884 at 3704343, with just over 10 s,
and seed 4000341 at 5676ff6, with 10.7 s. Those commits are not in this history, so neither seed can be replayed. Seed 30020519 shows it at 23a31af, with 12.6 s.

## Cause

Site b of that seed had a very slow disk, and also lost frames of over 1,801 bytes. We first blamed the lost frames, but the trace shows that the late payment had reached its leader.
The cause was [patience](../who-leads.md#patience-does-not-simply-double). That coordinator had lost three leaders just before the healing, so its followers excused any delay in the log of the next, for 30 s.
That was the one at site b. Its log stood still for three seconds at a time, and the payment needed several entries.

Patience assumes that only two sites are faulty, so that the lateness of a third leader must come from the load. That is untrue just after faults have moved from some sites to others.

## Fix

Too much work makes a queue, but one that moves. So patience no longer excuses a leader that has entries waiting, and applies none of them for a second longer than two commits would take its follower.
With only that change, seed 30020519 at 23a31af passes, and its longest doubt is 2.8 s.

The site that loses frames a little larger than a padded heartbeat was a real hole too. [Bug 72](72-leader-that-cannot-serve.md#the-second-half-a-leader-that-answers-some-requests) closes it:
such a leader is replaced, and passes over a successor with the same fault. Bugs 64, 65 and 67 were earlier causes.

## The second half: the lead followed a shard to its faulty site

Beside two sites that each lost only some sizes or kinds of frame, a payment still took 10 to 20 s. We had put that down to each faulty site leading each group once. The traces showed that the coordinator's lead
went to the faulty sites again and again. If a shard is led from a faulty site, the coordinator's replica at that same site may be the only one that reaches it. So the leader made way for that replica, just before its own blame would have moved the shard.

The rule is now that **a shard which three sites cannot use is itself at fault,** since one of those sites is sound. For a leader's first five seconds such a shard counts neither for nor against any follower, and the leader stays and blames it.
That replaces a narrower rule, which held back only a follower that had lately failed and lacked another shard. Random forms of the fault then showed three smaller causes.

- A leader whose probes were lost could not blame a shard at all, and payments stopped for good. Its heartbeats now name the shards that it blames, and a follower that cannot use one of them blames it too.
- A site that had just failed was preferred to an untried one, if it got the validator's trials. Fitness now comes first.
- Followers tried a shard's new leader at their own times, up to 0.9 s apart, and the first to pass was named. They now try it at once.

Each form has two faulty sites, one of them the leading one. Each site loses one kind of frame, or those over a size, in one direction or both. A large payment is then sent.

| | forms | over 10 s | longest |
|---|---|---|---|
| before | 400 | 13 | 22.8 s, and another form never settled |
| with part of the fix | 1,600 fresh | 2 | one never settled |
| with all of it | 2,000 fresh | 0 | 9.3 s |
| with all of it | 1,600 earlier ones, those 400 among them | 0 | 9.5 s |

The form that never settled with part of the fix had settled before. There a blamed leader handed over before it had blamed a shard that three followers lacked, and two faulty sites took turns. It now stays for that too.
The worst form that we had known took 10.8 to 20.2 s, and now takes about 7 s. In 100 seeds from 7300000, `--with lose-one-size-of-frame --with lose-any-kind-of-frame`, the longest doubt was 5.5 s.

## What is left, and what to do

Each faulty site may still lead each group once, since a shard does not try its successor first. That makes four steps of two or three seconds, which leaves no margin. The slowest form above took 9.5 s, and after other mends had landed it took 10.4 s.
It was then the only one of 800 over ten seconds. One site loses large requests, and the next loses its announcements and what it passes on. In 30 seeds of it, a payment took 10.3 to 11.0 s.
A shard's leader could prefer a follower that has had a large frame from the coordinator, which would save one step. We have not built that.

You would see four changes of leader in a row, and a payment that waits for about 11 s. No answer is wrong. Keep sending it, and stop the nodes at the two faulty sites.

A third leader whose log is slow but keeps moving is still kept for up to 30 s, unless it is blamed for delivering too little.
[Bug 88](88-failing-seeds.md) has the sweeps.

## Tests

`TestPatienceDoesNotKeepALeaderWhoseDiskTakesSeconds`, with the planted bug `patience-excuses-a-log-that-stands-still`, and `TestTheLeadPassesOverASiteThatLosesTheSameRequests`.
`TestALargePaymentSettlesInTimeBesideTwoSitesThatLoseDifferentSizes` and `TestFollowersPassOnTheBlameOfAShard` fail without the second half. Each of its rules has a test in `leadership/rules_test.go` or `route/rules_test.go`,
and the planted bug is `lead-returns-to-a-faulty-site`. `TestALargePaymentSettlesInTimeThoughEachFaultySiteLeadsEachGroup` shows what is left, and is expected to fail.

## Cost

If every leader's log stands still for over a second at a time, and no follower is as slow, the lead now keeps changing, where it used to rest after two changes.
A leader behind a blocked port now waits until at most one follower has yet to pass its trial, where it used to wait for the first. In 8 seeds of `--fault one-port` the longest wait averaged 2.3 s, and 2.4 before.
Heartbeats gain a field, which is part of protocol version 10.

## Attack

The 200 runs with two slow sites in [bug 93](93-chain-of-evictions.md#attack) had no wait over 3.7 s. Nobody has attacked the new rule with a load under which every leader's log stands still.

A second reader drew 200 forms of lost sizes for the second half. None took over ten seconds, where one had before. In 80 runs with two slow sites, and 150 with one partly failed site just after a spell of slow disks, the new rules changed no wait by much, apart from [one cost of bug 125](125-equally-slow-disks.md#attack).
Nobody has attacked the passing on of blame with two sites that blame a sound shard.

A tester later had three pairs of sites lose certain sizes of frame on real processes, which cost at most 5.0 s.

## 2027-01-08

Now that [leaders move together](../one-verdict.md), followers try no shards, and the rules above that rested on their trials are gone. The form that was left takes 5 to 6 s, and its test must pass in 200 seeds.
The 2,000 random forms were not drawn again. A third leader whose log is slow but moves is still kept for up to 30 s.
