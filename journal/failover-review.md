# A review of failover, flow control and pacing

2027-01-08. Current.

## The problem

Many rules for who leads, and for how fast payments start, changed in one day. A reader who wrote none of them looked for states in which payments stall, or leaders circle, although three sites are sound.
The review covered the changes since 04dc3138, and the rules of [after the election](after-the-election.md). Every run was simulated.

## What it found

| bug | state | before | now |
|---|---|---|---|
| [750](bugs/750-long-blame-breaks-the-meeting.md) | Three sites recover after nearly a minute of blame. | over 10 s | 6.1 s; a longer fault can still cost a little over 10 s |
| [751](bugs/751-wrong-clocks-name-the-site.md) | The two faulty sites' clocks are ahead. | They named the site for all. | Three sites' clocks do. |
| [752](bugs/752-blame-lengthens-the-probation.md) | The lead has gone round for 100 s. | no return to the preferred site within a minute | a return |
| [753](bugs/753-losses-that-follow-the-lead.md) | Whichever site leads loses packets. | a change every second | three in 20 s |
| [754](bugs/754-patience-outlasts-the-overload.md) | A client's home site vanishes after an overload. | 2.3 s | under 0.55 s |
| [755](bugs/755-overtaken-entry-evicts-a-sound-leader.md) | Every frame takes one to two seconds. | evictions in 3 of 150 seeds | none in 300 |
| [696](bugs/696-hand-overs-after-a-power-cut.md) | Elections take seconds. | Winners were blamed for that time. | They are not. That fits three of the nine hand-overs. |

Our first cure for 750 failed an older test that we had not run. The test stands, and the cure changed.

## What held

- Two sites are lost, and the other three all lose packets, or are all told to stop. The last leader stays.
- A leader loses its votes, and also has a short delay, pause or slow write every 0.9 s. We thought that this might excuse it for ever. Payments took at most 1.2 s in 24 runs.
- By reading only: a validator's drain ends after 1.1 s and a leader's after 5 s, and a drain says nothing but "try again". A pause of a range ends by itself, so payments cannot rest for ever.
  A wrong clock moves a payment by at most a second in the queue. The new lists for padding and back-offs are bounded.

## Sweeps

None of 1,980 fresh seeds failed. They ran at six commits from 1dfa6933 on, and the last 420 at e4d7508e.

| faults that were favoured | seeds | longest doubt, of 10 s allowed |
|---|---|---|
| none | 1,020 | 7.0 s |
| lost frames of one size or kind, or of any kind | 360 | **8.7 s** |
| wrong clocks, one kind of frame, one port, and stops | 300 | 6.2 s |
| `leaky`, `flap`, `mute`, `drop-sent`, `stutter` and `thin` | 300 | 6.6 s |

The 8.7 s was seed 249318631815529 at 982560b5, on a network that loses a tenth of all frames. The first two moves took 2 s. The clock then gave the two faulty sites their turns one after the other, which took 5 s, and the backlog took the rest.
We tried giving the turn of a site that cannot lead to the next site but one. That seed then took 8.6 s, since both faulty sites led, so we did not keep it. **The margin in such a case is little over a second.**

## Suspicions that we did not prove

- After a shortfall, what is expected of a leader rises by about a 200th of the rating each second. With a rating ten times too high, a lasting overload should then cost a hand-over about every 20 s.
  Our one run had no election, but it ran out of coins, so it shows nothing.
- A second site that is lost within a second of a failover's backlog meets a client that is still patient.
- A leader whose time of day has stopped may never find it the turn to return to the preferred site.

## What we did not try

No real process, packet or router, so the transport's changes were only read. We ran nothing under the race detector, beyond CI. We did not repeat the run of bug 696, or try the meeting of groups on slow disks or links.
A cluster with no rating, or a low one, has only its existing tests.
