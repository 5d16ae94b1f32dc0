# 6900. A storm of resends follows an election amid an overload

Mended, but an election amid an overload still costs 4 s, where the aim is one. 2027-01-10. No answer was wrong.

At three times the rated load, fifteen machines settled 330,000 to 420,000 payments a second for 7 s, with full links. A dip of one second then ended three terms.
Almost nothing settled for the next 14 s, through 28 elections, while every machine sent 200 to 600 Mbit/s.

## The cause

- At every announcement, each validator sent all its unanswered payments at once. That was 17% of the validators' processor time, and each candidate took 2.5 to 3.5 cores to read them.
- A deposed leader passed its copy of that backlog on to its successor, until the lane was full.
- While nothing waits at a leader, each validator may use the whole of its credit. So each term let more in, and since 7867f2b3 that included a second of the overload. We infer this growth from waits of 14 s at the validators, and did not count it.

All that filled the new leader's link, so it was replaced, and the next was sent it again.

## The cure

1. **A candidate gets 0.75 s of the usual rate at once,** oldest first, so the payments in doubt lead. It gets half of that if its predecessor never got the whole backlog.
   The rest follows at the usual rate, and by two bytes for each that is answered (`dispatch/backlog.go`). The usual rate is what the group has lately answered, and at least the validator's part of the rating when two sites are lost.
2. **New payments and repeats take their turn in that backlog,** and there is no credit while 0.75 s of it is unsent. So elections cannot let the unanswered payments grow (`TestElectionsDoNotLetTheUnansweredPaymentsGrow`).
3. **A follower passes on 1 MiB at most** of the payments that were sent before its leader took over (`server/relay.go`).
4. **A new leader's extra credit** is at most a second of the rating.

## On fifteen machines

These are single runs on noisy hosts. Before, the overload itself ended the terms. After, the leading machine was stopped for a second amid 25 s of overload.

| | before | after |
|---|---|---|
| the dip | 14 s | 4 s |
| elections | 28 | 9 |
| payments a second during the fault | 128,000 | 217,000 |
| longest wait of `robbed-two-sites` | 1.48 s | 1.67 s |

Two leaders still resigned on full links 14 s later, since they heard no majority.
One run cannot tell the last row from noise. In the simulator, three seeds of that fault took 1.61, 1.71 and 1.35 s, both before and after.

## What is not known

The simulator does not show the storm. We paused every leader for 0.7 s amid `overload`, with inbound links limited too, in three seeds.
With and without the cure, the first second settled 0.3 to 0.5 of what the links carry, and the second at least 0.76. Its links queue fairly, where the real ones seem to drop packets with no queue.
The four changes were not timed apart.

Rule 3 goes by the validator's clock. If that is behind, and the validator reaches the leader only through a follower, a heavy load of its payments can be dropped for up to three seconds after an election.

## Second reading

A reader who had not written it read `dispatch/backlog.go`, its callers and the relay at 8c06fc37, and ran no new trial of them. **It is sound, and was not changed.**

- It only delays or drops copies, so it cannot change an outcome. An owed payment keeps its waiter and its time for giving up, and a change of its home sends it at once.
- What is owed always drains: each tick adds to the allowance, each answer adds twice its size, and a finished call leaves the head without any.
- Validators of 1952eb96 also date their frames, so rule 3 does not take all their payments for leftovers.

Three limits remain.

- **The least rate is 512 KiB a second from each validator,** which is 3,400 payments. With 80 validators and twenty coordinators that outweighs the rating. If all 80 held so much, a candidate would get four seconds of its load at once. Only credit then bounds it.
- **The rated part assumes that a group's payments come through three sites, but steered ones come through one.** With ten coordinators at a million a second, a validator that has had few answers so allows for 55% of its load.
  That may have added to the refusals in [the step from idle](../steering-away.md). With twenty, the least rate covers it.
- An owed payment is given up after three seconds, unless the leader tells of a queue, and this pacing may leave it none. That costs a "try again".
