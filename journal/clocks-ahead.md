# When wrong clocks put log time ahead

2027-01-08. The bug is [219](bugs/219-clocks-ahead-stop-payments.md).

## The problem

A leader moves log time up to what three sites' clocks have reached. Sites often share a time server, so three clocks can be wrong together. Three seconds of clocks that were a year ahead
had every later payment expire, for a year. With a retention, they also deleted every outcome.

Two facts bound any cure.

- "Expired" is final, and is not logged: it is said of any expiry below log time that has no outcome. So log time cannot go back.
- After a power cut, five clocks that are a year ahead look exactly like a stop of a year. So no rule can refuse every wrong leap and take every true one.

## Options

Only the last was built. The numbers of the others are worked out, and not measured.

| option | after a wrong time server is corrected | after a true stop | why not |
|---|---|---|---|
| Log time gains at most r seconds in each measured second. | Payments stop for r − 1 times as long as the fault lasted, and were too early throughout it. | They are too early for 1/(r − 1) of the stop. | With r = 2, an hour's power cut costs a second hour. With r = 60, a minute's fault costs an hour. |
| Each process reads the clock once, and then counts. | No harm, unless three sites start while it is wrong. | No cost. | A start is just when a time service sets a clock. |
| A long leap needs all five sites, or an operator's word. | No harm, unless all five are wrong, or the operator agrees. | Payments wait for a person. | It makes the common case worse, and a leap that gets through is still for good. |
| Count no clock that the kernel calls unsynchronised. | No help, since the clock follows a server. | Payments wait for the time server. | It covers only a wrong hardware clock. |
| Log which expiries were called expired, and let time go back around them. | Payments go on. | No cost. | It needs a new format, and buckets that are sealed out of order. Payments stop again when the true time reaches the span that was used. |
| **Let the leap stand, and have everybody go by log time.** | Payments go on within seconds. | No cost. | See the costs below. |

An expiry needs only a time that the payer and the cluster share, and providers already take that from `Info`. It need not be the true one.

## The design

**The invariant: log time never goes back, and no sound site's clock reads more than a few seconds less than the log time of any group.** [`siteclock`](../internal/protocol/siteclock/siteclock.go) keeps it.
The log's entries, and the rule of three sites, are unchanged. Nothing is sent while the hosts' clocks are within a second of log time, or past it.

- **Time must run on.** If it stood still until the true time arrived, all payments would fall in one bucket that is never sealed, and none would ever expire. It runs at nine tenths, so an hour's error is gone in ten hours.
- **All groups must follow.** My first plan had only validators learn log time. But groups run on different hosts, so one can leap alone, and then no expiry suits two of them. Each replica therefore tells the other groups' replicas too.
- **Only within a site.** If a group believed another group's leader, one stolen replica could move every log. As it is, a thief can spoil only its own site's clock, which the rule of three already allows for.
- **Pruning counts measured time.** The pruner's clock moves by the leader's monotonic clock, from where [the log has it](bugs/681-longer-retention-under-clocks-that-stay-ahead.md). Time without a leader is never made up, so outcomes are kept that much longer.
  Catching up at twice the speed would have let a leap halve the retention.
- **A shop's request is dated by the time of day.** I missed that at first: payments to an address settled, but wallets called every request expired. So `Info` also tells the lead, and wallets add it to a request's expiry.
  It is a header, since a released client compares the sites' answers field by field, and their leads differ by a second.

## What was seen

In the stories, both groups settle three seconds after clocks that were a year ahead are corrected, and ten seconds after the end of a true stop of a year.
On real processes, three sites ran for five seconds with a build whose replicas' clocks were a year ahead. Within two seconds of their restart with the true build, the status was healthy and a mint had settled.
The wallet of bccdaaf2 then received and paid, and the audit balanced.

## Costs

- Payments and issuer's orders that were signed before the leap, and not admitted, expire. They must be signed again.
- While only coordinators' hosts are wrong, the validators are not told, and payments expire until the correction.
- A client that ignores `serverTime` fails while the lead lasts. The wallet of bccdaaf2 calls a request expired if it is valid for less than the lead.
- A wallet that is restored during the lead takes every request for one that it may have paid, until the true time passes the time of its restoring. It can still pay to the address.
