# 69. The Go client answers the payments that were in doubt almost last

Mended. 2027-01-05.

## How it showed

After an outage, payments resumed within a second, and yet one from before the outage got its answer after 43.5 s:

    kestrel-lab bench --local --fault outage --rate 3000 --site-mbit 24 --duration 60s

## Cause

A payment whose retry was refused went to the end of its backlog. In an outage every retry is refused, so the backlog lost its order. What a backlog earned beyond one tick's use was also thrown away.

## Fix

The work that followed f4573d5 had mended both. Backlogs are kept by age (`sender/byage.go`), three quarters of the retries go to the oldest payments, and what is earned is kept for a round trip.
Neither prototype was needed. [Bug 87](87-client-after-an-outage.md) has the client's other faults after an outage, and [bug 63](63-one-fault-at-the-peak.md) its order under overload.

## Tests

`TestPaymentsFromBeforeAnOutageAreAnsweredFirst` and `TestPaymentsInDoubtAreAnsweredWithinThirtySecondsOfALongOutage` fail at f4573d5, and pass now.

The case itself ran five times on six cores, with real packets. The longest doubt was 2.8 and 3.0 s before the client's other fixes, and 3.8, 3.2 and 4.0 s with them.
The whole backlog, whose later payments were never in doubt, took 52 and 51 s to go before, and 53, 55 and 41 s after. The links between the sites are full meanwhile.

## The rest of the backlog

We looked for a wrong rule behind those 41 to 55 s, and found none. No room is wasted. In `kestrel-lab sim --fault outage --size 1 --load 0.4 --seed 1 --timeline`, the links are 97% full from the third second after the return,
and 2,430 payments settle in a second where 2,500 could. The backlog is gone in 24 s, and could not be in under 20.

A backlog takes the outage's length, times the load, divided by the capacity that the load leaves. So no order can keep it within 30 s after every outage. In the run above on real links, 180,000 payments had come due, and about 6,500 settled in a second.
Stopping all new payments would have cleared them in 28 s. But the payments of the next 50 s, which were on time, would then have waited for up to 28 s too.
The client gives a backlog only the spare room, on purpose (`TestBacklogTakesOnlySpareCapacity`). Payments that are in doubt are its oldest, and go first.

The first case was run three more times at `f92d89b`, on a quiet machine. Doubt ended after 5.2, 7.8 and 3.6 s, and payments that came due in the outage waited up to 43 s. At `29f30df`, beside two other clusters, doubt ended after 2.7, 3.9 and 3.3 s, and those payments waited up to 50 s.
In one run the backlog was gone after 74 s, and the other two ended before they had shown that it was.

## Cost

None that we know of.

## Runs with real packets

At 0d16d6c, on a quiet machine, three runs of the command above ended their doubt after 2.9, 5.2 and 3.9 s. None gave a wrong answer or left a payment unanswered.
Payments that came due during the outage waited up to 44 s. Each run had one or two evictions, and ended before five calm seconds had shown that the backlog was gone.

## Attack

A second reader went through the backlogs and the rule that lets refused payments take the places of new ones, for a payment that could wait for ever or be finished twice.
None was found: a new payment is held for a second at most, and every backlog gets a share of the trickle.

Another reader ran 150 random outages in the sender's model, of 1 to 48 s, in which the sites said "unavailable", "shard stalled", "overloaded" or nothing, in any order.
At 200 to 4,000 payments a second, with the load going on, falling or ending, every payment from before the outage was answered within 0.9 s of its end, and the whole backlog within 5.5 s.

## 2027-01-09

`TestPaymentsThatCameDueInAnOutageAreAnsweredInTime` shows the backlog that is calculated above (K91), and is expected to fail.

A second reader checked it. That test's load is 0.68 of the capacity, so an outage of T leaves work for 0.68 T even if all new payments are stopped. Beyond 44 s no order meets 30 s.
For shorter outages the argument fails: oldest first would, at the price of delaying new payments, which are promised two seconds.
