# Slow audits

2027-01-04, from 99c5613 to 35a209b. Current.

Trials found three things. An audit of 800 million coins took 33 s. Audits of 70 million took 3 s, but now and then 12
to 29 s. And callers queued for an audit each, so that one waited 357 s.

## Causes

We ran the real auditors in the simulated network, with stand-ins for six shards, 40 to 80 ms between sites and 2 ms
within one (`go test -v ./internal/validator/audit -coins N`). It models delays and the rate limit, but no processors.
It gave 2.8 s and 31.7 s, so the usual times were **the rate limit alone**: one site read every shard at 128 MiB a second.

A reader that got nothing for a second moved to the next site's replica, and stayed there while it made any progress.
Four requests in flight over a long path make little. So a cut that settled 1.5 s late, or one replica's pause, gave
10 to 12 s, and sent gigabytes between sites. We have no trace of the slow runs themselves, but more distant sites
would explain the rest of their range.

## What we did

Each shard's view is cut into eight stretches, two for each of four sites, and a validator reads only its own site's
replica. When a stretch stalls, the *work* moves to another site, and carries on from the same part. Reading from afar
remains as a last resort, for a second at a time, because an audit must work with any majority and any one validator.

Raising the limit at one site would have been simpler, but would triple the load on that site's machines, and on the
one goroutine of each replica there. Using all five sites would be a fifth faster. We leave one out, a different
one for each number, so that no validator has a hand in every audit.

The coordinator gives the next number to every request that waits. The plan of an audit follows from its number, so
validators that share one ask the same readers, and the view is read once.

| in the model, one run each | before | after |
|---|---|---|
| 70 million coins | 2.8 s | 0.9 s |
| and the cut settles 1.5 s late | 11.8 s, 2.2 GB between sites | 2.6 s, none |
| and one replica pauses for 1.5 s | 10.5 s, 0.3 GB between sites | 1.7 s, none |
| and two other sites are lost | 2.8 s | 2.5 s |
| and ten validators ask at once | 11.2 GB read, even if all are given one number | 2.2 GB |
| 800 million coins | 31.7 s | 10.1 s |
| and one replica pauses, or one reader dies | not run | 15.0 s |
| and two sites are lost | not run | 20.3 s |

Our first plan moved a lost site's two stretches one and two sites on. With two neighbours lost, one site then had five
eighths of the work, and 800 million coins took 25.4 s. They now go opposite ways.

## On real processes

`bench --local --coins 40000000 --shards 2 --rate 3000 --audit-every 2s`, three runs of each, on a 32-core machine that
other work kept at a load of 40 to 160. Every audit balanced.

| | an audit took | payments' p99 in each run |
|---|---|---|
| before | 5.0 to 6.7 s | 177, 213, 222 ms |
| after | 1.8 to 3.6 s | 318, 218, 390 ms |

The waits were worse in two runs. All five sites shared that starved machine, where an audit now takes its processor
time three times as fast, so these runs cannot say whether payments suffer on separate machines. There, each replica is
read more slowly than before. If they do suffer, lower `viewBytesPerSecond`: the time of an audit is in inverse proportion.

## How long a caller waits

A caller waits for the audit that is under way, and for the next, which all waiting callers share. An audit that keeps others waiting is cut short after ten seconds, and its callers join the next.
So that a long audit finishes too, a caller whose own site's last audit was long waits for twice what that took. After "try again", `kestrel audit` and the Go client try the other sites.
