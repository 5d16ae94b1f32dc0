# The Go client's defaults

2027-01-09. The bugs are [900](bugs/900-journal-loses-confirmations.md) and [1380](bugs/1380-one-validator-fools-the-client.md).

## The problem

A program that set only the sites and its credential believed any one validator, and kept nothing to claim after a restore. Released programs must go on working.

## A second site's word

The last two options were built.

| option | why not |
|---|---|
| Ask another site's `Outcomes` after each answer. | It saves the signatures, but a question goes through the log. It cannot judge "invalid", and a payment that the liar dropped must be sent again anyway, so it needs the last option too. |
| Send to two sites at once. | It saves a round trip, but doubles what waits and moves in a failover, when there is least room. |
| Send a copy to another site after the first answer. | Each payment is verified twice, and waits 0.2 s longer. It stays as the fallback. |
| **Ask another site as the payment leaves, and have the leader hold that question.** | It needs a new field in the stream, and level 2. It needs no signatures, no log and no further round trip, without which half of all payments cannot settle within 0.24 s. |

These are real processes on three cores, with the reference network, 22 payments a second from each client, and four runs in which the home site, with the leaders, and another were killed or paused.

| client | median | longest |
|---|---|---|
| `OneSite` and `Stateless`, as before | 0.11 s | 0.76 to 0.88 s |
| a second copy, and the journal | 0.30 s | 0.97 to 1.10 s |
| plain calls to two sites at once, as the protocol's page says | 0.16 s | 0.83 to 0.88 s |

[At the peak](runs/after-1bac1a95.md), a second copy takes two thirds more processor time, which one machine does not have ([1600](bugs/1600-second-site-doubles-the-work.md)).
These are single runs of `payday` at 20,000 a second, on five cores of a busy machine with IFMA.

| client | median, ms | p99, ms | servers' processor time, µs | generator's cores |
|---|---|---|---|---|
| `OneSite` and `Stateless` | 175 | 253 | 98.5 | 0.9 |
| a question, and `Stateless` | 185 | 272 | 103 | 1.0 |
| the default: a question, and the journal | 196 | 290 | 114 | 1.3 |

The commands set both options, since the wallet asks a second site itself, and keeps its payments.

## A journal

| option | why not |
|---|---|
| Refuse to send without one. | It stops every released program that keeps its own bytes. |
| Keep two days in a default directory. | That is about 170 GB at the default rate limit, on a disk that nobody chose. |
| **Keep the newest 1 GiB there.** | That is about 18 minutes at that limit, where a backup trails by seconds. Files go only after a confirmation, so an outage removes nothing, and claims from before a removal are marked as partial. |

The wallet's payments stay out of it, since a wallet may be encrypted and a journal is not.

## Since then

2027-01-10. A default journal that cannot be written now stops its payments: see [900](bugs/900-journal-loses-confirmations.md#the-cure).
