# What the status, a starting client and a signer may believe

2027-01-05, since f4573d5. Current. It adds to [the signed map](cluster-map.md#commands-and-signed-copies-of-the-map) and [the bounds on callers](doors.md).

Each of these took one party's word, or took silence for health. A reader's audit of the requirements found them; no test did.

## The status

An idle cluster with a blocked path reported nothing wrong, because every report was good. We considered three ways to try the paths.

| way | what it misses |
|---|---|
| Use the probes that routes send. | The logs, the witnesses, and a log time that has jumped. |
| Make a real payment. | Nothing, but the status would need a wallet, and could not choose the shard. |
| **Spend a coin that does not exist,** once for each coordinator and shard. | The step that keeps a swap. It needs no key and changes no coin. |

We chose the last. One payment for all shards would not do, since a coordinator rejects at the first "absent". In `TestTheStatusFindsABlockedPathInAnIdleCluster`
the status names the one way of four that is cut. Our first version took the expiry from each validator's clock, so two wrong clocks looked like an outage, and it let an
operator's credential add outcomes without limit. The reviewer found both.

We ran the status 33 times beside 20,000 payments a second on eight cores, through the loss and return of two sites and through a drain. It never said CRITICAL, and both
audits balanced. It took 0.3 to 0.8 s, and 1.2 s during the failover.

## A starting client

It needs answers from three sites, of which two agree. Demanding three that agree would keep it from starting while two sites are lost and a revoked validator answers for a third.
The price is that it no longer starts while only one or two sites answer, even if they could settle payments.

## A signer

The facts in a command are the leader's alone. Signed reports would need the state machine to check certificates, which depends on the time. A command that puts a shard back would mend only one of the
three harms, and only after it. So a replica asks the group before it signs. A false version then stops all changes until the map is founded again, and stops no payment.

## One caller's memory, and one customer's dust

Halving the window of HTTP/2, and counting streams' messages and unread answers with the bodies of calls, took the bound from 1.5 GiB to 640 MiB. The attack
that fills the windows reached 650 MB of resident memory, in one run. Fewer connections would lower it further, but a provider with many processes needs them.

A validator cannot tell customers apart. Credit for merges fails, because one merge sent to every validator would earn it at each. So part of the ration is kept for payments that
move more money. That stops a poor customer, and not a rich one. A real cure needs the customer's name in the request, or a sponsor in the coin.

## The rules of routing

Choosing a validator, finding a leader and repeating a request to it have 19 named constants. Nine are values of their own: `tolerance`, `Probation`, `overdueAfter`,
`urgentAfter`, `lagProbes` and `maxProbeBytes` in `sender`, `probeAfter` and `lostAfter` in `route`, and `stallMemory` in `dispatch`. Two follow from those, and eight are
other names for a heartbeat or for a length in package `timing`. That leaves out the client's budget for resends, and the validator's gate and outbox, which have about 18 more.

We took out 51 rules of `sender` and `route`, one at a time, and ran those packages' tests. Of those, 31 failed no test, and one more did not apply as written.
Each now fails one, in `rules_test.go`, and so do the rules added below. So do 15 rules of the validator's `dispatch`, and the three by which the client puts a question to another site, which had no test.

The simulator then found two stalls, and we added one rule and changed another.

- **A leader whose answers are lost, and whose probes are not.** We first declined to mend this: over TCP both share a lane, and a leader that waits for its followers
  looks the same, where relaying the peak would do harm. So the leader now says whether its log or a shard holds it up. Only if neither does, a second without answers sends the traffic through a follower, for three seconds.
- **Retries to validators that refuse.** A failure used to set a lag of 500 ms, which only probes lowered. Letting any final answer clear it was not enough (10.06 s of doubt, from 10.03),
  since the sound validators lagged by more. With a failed validator behind every one that answers, the same seed took 8.5 s.

The first rule never came into play in `late-return`, `outage` and `one-port` at four fifths of capacity: with it taken out, two seeds of each gave the same traces.
With the second, the longest doubt in those runs went from 66, 160 and 12 s to 73, 169 and 15 s. At half of capacity, over five seeds, that of `outage` went from 37.8 to 35.5 s.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

`/healthz` says that the node's main loop is running. A replica is ready when it has caught up, votes, has all its files and knows of no damage.
A follower stops being ready while an entry has waited three seconds to be saved or applied, as when its disk hangs. In an idle group only the test payments of `kestrel status` and the console bring that to light.

A validator is ready once it has found the leader of every coordinator, and a checker. It stays ready when a group
loses its majority, or when it is itself cut off. Otherwise one stopped group would fail every validator's
health check, and acting on that would stop all payments. So use `kestrel status` to judge whether payments settle.
