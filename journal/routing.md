# Routing by results

## The problem

Three faults were slow for reasons outside consensus, on separate machines at 170,000 payments a second.

- Under `cut-off` a validator took 3 s to say that it could reach no leader, and the client went back to it every 4 s.
  The longest wait was 2.7 s, or 4.2 s with two sites.
- Under `slow-validator` the p99 stayed near 400 ms. The client knew only silent validators and ones that settle nothing.
- After an election, the backlog set out for the new leader only once that had committed an entry and announced itself.

## The client

The client had a rule for silence, another that sent single late payments elsewhere, a timer that shunned a stream for 3 s,
and four ranks of stream. It now has one measure, a validator's *lag*: how long after the first final answer to a probe it gives
its own. A probe is one payment, sent to every validator at once (`client/routing.go`).

| measure | why not |
|---|---|
| each validator's mean wait | During an election every wait grows, but one that has been sent little looks best. Reasoned, not built. |
| the newest payment that each has settled | It compares different payments, so repeats and nearby groups bias it. Reasoned, not built. |
| lag on a payment that is still open (e90048d) | A slow copy catches up while the others wait for consensus. A validator that added 120 ms showed a lag of about 50, and kept half of its load or more. Worst second's p99 under `slow-validator` at 10,000 a second: 483 and 371 ms. |
| **lag on a payment that is already confirmed** | Chosen: 298 ms in the same run. An open payment is used only when nothing is being confirmed. |

Lags are compared with their median, because after an election the validators beside the new leader answer well before the rest,
and every provider would move to them. A validator's share falls gradually with its lag, for the same reason. In a model of five
providers whose surviving validators are 87% busy, the loss of two sites costs under 2% more signature checks over 12 s, and the p99
is back at 235 ms three seconds later (`TestProvidersShareTheSurvivingValidators`).

A validator that shares a faulty machine with a leader shows no lag until that leader is replaced, since until then no probe
settles anywhere. Waiting for 250 ms of lag after that cost too much, so a payment that is a second old moves at 50 ms. With the
fault widened to take in one validator, at 15,000 a second on a busy machine, the longest wait under `thin` fell from 1,790, 1,869
and 1,905 ms to 1,549, 1,728 and 1,734, and under `black-hole` from 1,442 and 1,466 to 1,233 and 1,244. Most of the rest is the eviction.

Probes are sent only after a payment has waited 250 ms, or while a validator at home is avoided. So a validator that is slow by less
than that is not noticed, and a provider whose home validator is down probes until it returns: ten payments a second at each validator.

The client did not get smaller. Its routing grew by about 130 lines, and has nine constants where it had four.

## The validator

"Try again" as soon as no leader answers would refuse the whole backlog in every election, and all of it would be verified twice. So
every replica now answers a probe, and a validator gives up only if it hears no majority for 450 ms. It then refuses that group's
payments before checking signatures. It goes on probing for 10 s, or on very slow links each retry would be refused before its answer came.

## A change of leader

A replica announces itself when it becomes a candidate, two round trips earlier than before, and holds requests until it leads. In the
simulator, on the reference network, with the longest wait in calm at 118 ms (`story/route_test.go`):

| longest wait from a validator's Submit (ms) | announced on leading | announced on standing |
|---|---|---|
| the coordinators hand over | 290 | 187 |
| the shards hand over | 243 | 199 |
| both | 265 | 225 |
| the leading site is cut off: at other sites | 663 | 589 |
| the same, at that site, until "try again" | 3,046 | 522 |

What is left of a hand-over is the payment's own first wait, half a round trip to name the successor, one for the votes, one for the
successor's first entry, and then an ordinary consensus round. The open batches are recovered within that same round.

## On real processes

These are `payday` at 40,000 a second on one busy machine, with one validator at each site. Nothing was measured at the peak.

| | longest wait (ms) | each later second's p99 (ms) |
|---|---|---|
| the coordinator's leader is stopped with SIGTERM, three runs | 334, 310, 328 | |
| a shard's leader, likewise | 241, 249, 258 | |
| `cut-off` | 856 | |
| `two-sites` | 870 | |
| `slow-validator` | 500 | 286 to 358 |

An earlier hand-over of the coordinator at 50,000 a second took 482 ms, in a run whose calm seconds reached 284. Under `slow-validator`
we aimed for a p99 of 300 ms. Our guess is that the validator, once relieved, lags so little that it wins back some of its load.
