# 62. A majority that returns confirms nothing for minutes, because copies of the log fill its links

Mended. 2027-01-05. With scarce processors such a return can still be slow, which is [bug 75](75-scarce-processors.md).

## How it showed

Two sites are away, a third fails, and the two return. Three of the third outside trials found apart that nothing then settles, for up to 153 s.
The first case is `kestrel-lab bench --local --fault late-return --rate 3000 --site-mbit 40 --duration 15s`.

## Cause

The same entries were sent many times, on the lane that the next leader needed. Its followers then evicted it, and the sending began again.

- During a poll, every peer with a newer log offered it, four times a second, to a replica that was pulling the same entries.
- A needed pull was never smaller than a chunk of 512 KiB, which came as one frame. On a shared link that took longer than the puller waits, so it asked another peer.
- Any answer led to a further pull. So once a pull had been made twice, every later one was too.

## Fix

The rule is that of [bug 61](61-returning-sites-stop-payments.md): a replica that is behind asks for every byte that it gets.

- A replica that is pulling is offered nothing until it has all that is committed. Offers remain for the uncommitted end of a log, which a poll needs. The next offer waits until the last
  has arrived, and one that seems lost is repeated after a pause that doubles up to a second.
- A needed pull starts at the paced size, and doubles while the link is idle. It then settles at the size that takes 100 ms longer than a round trip. An answer comes in at least four frames.
- An answer names its pull, and only the answer to the last pull leads to the next.

Holding the offers back caused [bug 102](102-poll-gives-up-on-a-sound-holder.md), which is mended too.

We first let pulls shrink to a fixed floor. Delay that others cause would then have held a needed replica at that floor, so each pull now also grows by a small step.

The two prototypes paced the offers, and left them running beside the pulls. The one that was measured so still sent two to five times the missed bytes.

## Tests

`TestAReturningMajorityIsSentEachByteAboutOnce` allows a quarter more than the missed bytes, on links of 256 KiB to 4 MiB a second. It measures at most 1% more.
`TestCatchingUpKeepsToTheSpeedOfASlowLink`, `TestAMajorityThatHasMissedLittleReturnsAtTheSpeedOfItsLinks` and `TestAPullThatWasMadeTwiceDoesNotDoubleTheRest` go with it.
Each part of the fix has a planted bug.

| case | 845d15c | with the fix |
|---|---|---|
| simulated, 10 MiB missed, 1 MiB a second | 81 s | 11.9 s |
| simulated, 4 MiB at 2 | 20 s, 7 evictions | 2.9 s, none |
| simulated, 12 MiB at 2 | 30 s, 7 evictions | 7.1 s, none |
| the benchmark's `longest_doubt_ms`, in all its runs | 88.2 s, with 201,375 payments unanswered | 8.8, 8.9, 11.1 and 9.2 s, with none; the last has the fix of bug 102 too. At fa63ed9, 9.1, 8.0 and 8.9 s |

The benchmark had six cores, which it shared with builds and tests. The independent check's plan `late`, at 600 payments a second, kept every rule in one run, with a doubt of 11.5 s where it had 44 to 48 s.
Its plan `links` missed the two seconds in one run, with 8.7 s while two sites were thin after an outage, where it had 13.1 s. The machine's load was 185 then, and we have not looked for another cause.

`--fault late-return --rate 3000 --site-mbit 40 --duration 15s` was run three more times at `f92d89b`, on a quiet machine. Doubt ended after 8.1, 8.1 and 7.9 s, and the backlog was gone after 12 s at most, with no relapse. At `29f30df`, beside two other clusters, doubt ended after 9.7, 8.8 and 9.2 s, with no relapse.

## Cost

`Entries` has a new field, `Asked`, which changes the protocol between replicas. On a fast link, a needed replica takes about half a second longer to reach full speed.

## Attack

A second reader asked what relied on the offers that are now held back. A poll did, and lost a committed entry. That is [bug 102](102-poll-gives-up-on-a-sound-holder.md),
whose attack also showed that the offers of a long uncommitted end still filled a thin link with copies. Its first fix sizes them.

## Runs at 100,000 a second

These are all six runs of `kestrel-lab bench --local --rate 100000 --fault F`, at bb55f52, on a quiet 32-core machine whose host was shared. None gave a wrong answer, and every audit balanced.

| fault | doubt ended after, s | backlog gone after, s | relapses | cores that the host held back |
|---|---|---|---|---|
| `late-return`, with `--duration 15s` | 14.3, 13.3, 12.1 | 23, 22, 28 | 0, 0, **11** | 0.2, 0.1, 0.9 |
| `outage`, with `--duration 60s` | 6.2, 5.7, **never** | 23, 25, **never** | 0, 0 | 0.1, 0.0, 12 |

In the last run the machine could not carry the load: it confirmed 33,000 payments a second, and 9 million were unanswered when the run ended. That is [bug 75](75-scarce-processors.md).

We ran both again at 9cbbce9, three times each, while the host held back a fifth of a core at most. No payment was unanswered or wrongly answered, and every audit balanced.

| fault | doubt ended after, s | backlog gone after, s | relapses |
|---|---|---|---|
| `late-return` | 15.0, 13.6, 13.5 | 28, 22, 23 | 0, 0, 0 |
| `outage` | 3.1, 4.5, 3.4 | 17, 26, 22 | **1**, 0, 0 |

We did not trace the one relapse, and count it under [bug 63](63-one-fault-at-the-peak.md).
