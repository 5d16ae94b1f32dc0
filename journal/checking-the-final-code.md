# Checking the final code

2027-01-10. Current. The check was made from outside, by someone who wrote none of the product.
Since [the last one](checking-level-3.md), shards' followers testify before an entry commits, look-ups stay out of the logs and come on streams, and nodes send datagrams.

## The second pass

This pass is of d130febf, the final code, and was made by a second person from outside.
**No run showed a lost payment, a coin spent twice, a changed answer or an audit that did not balance. Two seconds were missed often, and ten seconds were broken.** At the brief's peak, on one machine, payments waited up to 24 s.

### Its runs

Each run below the peak had four to six cores of its own, and a fresh seed. With those at the peak, these are all the runs. The letters are [those of the first pass](#the-runs), and `R` is `independent --duration 2m`, on the relays.
The check's runs below the peak recorded 983,481 payments, 4.2 million reads of coins and 3,190 audits. Of those reads, 442,025 came within 20 ms of a confirmation.

| run | command | seed | payments | result |
|---|---|---|---|---|
| 30 | `S --plan scarcity --rate 1000 --chains` | 134714068 | 253,361 | missed 12: 2.02 s |
| 31 | `I --plan rehearsed --rate 300 --chains --log-kept-bytes 1048576` | 560730718 | 122,739 | missed 12: 2.9 s |
| 32 | `S --plan restore --format3 --rate 150` | 579249172 | 22,198 | passed; 9,809 confirmations were given again |
| 33 | `S --plan upgrade --rate 200 --chains`, from 1952eb96 | 378246912 | 35,588 | passed |
| 34 | the same, from 1bac1a95 | 56849110 | 34,234 | passed |
| 35 | the same, from bccdaaf2 | 664822367 | 30,859 | passed |
| 36 | `S --plan changes --rate 200` | 966342769 | 168,075 | **broke 11:** 19.6 s; missed 12 |
| 37 | `kestrel-lab bank --sales 40 --owners 1000 --duration 21s --fault lose-instance` | 56222088 | | none lost, paid twice or undelivered, and the books agree; longest 5.0 s |
| 38 | the same, with `lose-database` | 94225066 | | the same; 2.3 s |
| 39 | with `dead-bank` | 729636207 | | the same; 1.3 s |
| 40 | with `two-sites` | 957383980 | | the same; 2.5 s |
| 41 | `S --plan leaders --rate 300 --chains` | 62159459 | 130,233 | missed 12: 26.5 s |
| 42 | `S --plan garbled,storm --rate 300 --chains` | 48638625 | 93,320 | passed, with 9,397 garbled datagrams |
| 43 | `S --plan unsynced --rate 200` | 168359806 | 27,500 | passed |
| 44 | `B --rate 2000 --duration 24s --audit-every 2s --fault robbed-two-sites` | 263344617 | | no wrong answer; longest 0.96 s |
| 45 | the same, with `robbed` | 609786708 | | the same; 0.46 s |
| 46 | with `robbed-some` | 298790202 | | the same; 0.30 s |
| 47 | with `overload --site-mbit 15` | 873780590 | 316,000 | no wrong answer, but **179 had no answer** |
| 48 | `kestrel-lab chaos --rate 500 --duration 60s` | 30295251 | 30,685 | no violation |
| 49 | `R --plan bank --rate 100` | 748594288 | 2,322 | passed |
| 50 | `R --plan retail` | 854455290 | | passed |
| 51 | `R --streamed --plan backup --rate 300` | 765020010 | 45,488 | missed 12: 2.7 s |
| 52 | `R --streamed --plan retention --rate 100` | 536970532 | 19,886 | passed |

Rule 12 does not time payments that come due in an outage, or in the five seconds after it. In the runs that passed, those of the five seconds waited up to 3.4 s.
In run 30 the longest wait was 0.55 s under `robbed`, 1.08 s under `robbed-two-sites`, and 0.84 s under `robbed-some`.
Its overloads confirmed only 619 and 89 of 3,000 payments a second, where run 17 had 1,777 and 65 on six cores. No payment expired, and both backlogs cleared.

### At the peak

Each run is `R --examine --plan payday --rate 100000 --sized-for 170000 --log-kept-bytes 536870912`, on all 32 cores. The data was in memory, since the disk was too small.
We did not try `--packets`, which had never carried such a rate. Runs 54 and 55 each confirmed 170,000 a second in their best ten seconds.

| run | with | seed | payments | p50 | p99 | longest | over 2 s | result |
|---|---|---|---|---|---|---|---|---|
| 53 | `--streamed` | 175469063 | 7,515,101 | | | 26.7 s, of those answered | | ended by hand, with no final reads; kept 2 to 6, and **broke 9 to 12** |
| 54 | `--streamed`, and the check mended | 413529670 | 22,945,717 | 0.48 s | 10.4 s | 24.2 s | 2.8 million | kept 1 to 9; **broke 10, 11 and 12** |
| 55 | calls for questions | 789527299 | 21,471,359 | 0.24 s | 8.2 s | 15.3 s | 1.4 million | kept 1 to 10; **broke 11 and 12** |

- **Run 53 met [a bug of the check](bugs/7501-the-check-misreads-a-look-up.md),** which made it repeat its look-ups. It had also collapsed when two sites were killed, and two abandoned payments are known to have stayed open for 35 and 41 s.
  Its last status called one shard's replica stuck, which was not traced. Payments that were open at its end break rule 9 by themselves.
- **Runs 54 and 55 collapsed for 15 to 24 s around the loss or return of two sites:** [bug 7502](bugs/7502-the-checks-peak-collapses-around-two-lost-sites.md). Run 55 kept two seconds under its other four faults, among them the first loss of two sites.
- The check skipped 3.5 and 1.8 million payments in those runs, since all its coins were tied up. Run 54 was being judged during the first minute of run 55.

### Its failures

- **Runs 30 and 31 missed two seconds three times, each as two killed sites started again** on the run's own cores. Twice the logs show no change of leader. The third time the sites had been away for 0.2 s, and every group was confirming again within 0.9 s.
  The wait after that was not traced. The starting nodes may have taken the cores, as in [bug 75](bugs/75-scarce-processors.md).
- **Run 36 broke ten seconds** for 1,060 payments, after power cuts beside overlapping faults: [bug 7500](bugs/7500-leaders-chase-each-other-after-a-power-cut.md).
  Its jobs all ended, but adding a shard took 215 s and draining it 248 s, with about 40,000 coins. Each switch may wait for an audit, and the check audits without pause. That was not tested.
- **Run 41 is [bug 7150](bugs/7150-nothing-settles-while-each-new-leader-is-killed.md) on free cores.** The longest doubt was 28.4 s, so the 30 seconds held only because the kills last 24.
- **Run 47 never caught up.** Its links were narrowed from run 27's 40 Mbit, which had not filled. At 15 they were too small even before the overload, when the median wait was already over a second.
  There were 51 elections, 16 sound leaders were evicted, and the p99 was 97 s. The benchmark stopped waiting after 198 s, so those 179 payments were not judged. [The known issues](../docs/known-issues.md#when-payments-wait) describe such an overload.
- **Run 51 missed two seconds** once, under seven overlapping faults at two sites. It was not traced.

### A second reading of the check

- Run 13's record was judged again, and its explanation holds. It shows that some outcome of the seven open payments fits every answer, and no more.
- `packets.go` loses a whole train of TCP's segments at once, so its 0.5% is of trains. It counts what the device drops, but not a failed write back.
- A run of `garbled` would pass if no datagram were garbled, and any run passes if datagrams have 1% of the bytes. We read both counts in the logs: the share was 15 to 26%.

### Its verdicts

[The first pass's table](#the-promises) stands for this commit, but for these rows. Its list lacked the last four, and the promises in the last item of the next section.

| promise | ids | rules | verdict |
|---|---|---|---|
| Doubt ends within 30 seconds. | B9, W3 | 9 | kept in every run that ran to its end, at up to 28.4 s; **broken** in run 53 |
| Three sound sites settle within ten seconds, and every payment within two. | W1, W2, W4 | 11, 12 | **broken** in run 36 and at the peak; two seconds were also missed in runs 30, 31, 41 and 51, and by the banks' sales |
| An overload loses nothing. | W8 | 16 | kept in run 30; run 47 left payments unanswered |
| The promises hold while the cluster changes, and jobs end. | C1, C7 | 14 | answers kept, and every job ended |
| Audits finish, and the status is true. | W7, A1, A2 | 15, 23 | kept in every run that ran to its end |
| The core clears 100,000 a second, and 170,000 at the peak. | | all | the rates were reached, but **not with every payment in two seconds** |
| An outcome is kept until its retention period ends. | S9 | 7 | kept in run 52 |
| A backup may be killed, and `verify` finds damage. | | 22 | kept in run 51 |
| A key, a list or a reservation is paid once, and a receipt is taken once. | | 22, 24 | kept in runs 49 and 50 |

### What this pass did not check

- **Datagrams at the peak.** No run with `--packets` had over 3,000 payments a second. At the peak there was also no lost packet and no real disk.
- **800 million coins,** separate machines, a million payments a second, and every figure in the README.
- `kestrel-lab drill restore`, a restore without claims, the licence, S3, archives, and a replica's move.
- Wrong clocks, flipped bits, failing system calls, three old disks, stolen credentials, limits on providers, certificates and a change of issuer.
- Hints, credit and quiet streams. The clients and wallet files of earlier releases, and `upgrade --without`. A bank's refill, backups, cut-off, controls and hung disk.
- That a slow leader is replaced within five seconds, that no client can keep a payment in doubt by its rivals, and that round trips of four seconds do no harm.
  Nor the time to catch up, durable anchors and `vouch`, the loss of all checkers, or a leader that alone cannot reach a shard.

## The first pass

**No run showed a lost payment, a coin spent twice, a changed answer or an audit that did not balance. Most runs that shared their cores missed a bound of time.**
The pass had six cores of a busy machine, whose host took up to 38% of them. It came before the last fixes.

### What the check lacked

Its relays carried no datagram, since loopback's packets are jumbo, and it asked every question by a call. So it missed both of the paths that users take.
`kestrel-lab chaos` could not stand in, since it uses relays too. [The check](../independent/README.md#the-paths-that-users-take) now has these.

| addition | how it was shown to fail |
|---|---|
| `--packets` carries real packets between the sites, and the plan `garbled` spoils, repeats and reorders datagrams. | In run 4, nodes were built to panic at a bad datagram once they had used parity. Twenty did, which broke rule 10. |
| `--streamed` sends refs to a second site, and most look-ups, on the streams. | In run 4, streams were built to repeat their first answer about a coin. That broke rule 5. No bug was planted for refs. |
| The plan `scarcity` has `robbed`, `robbed-two-sites`, `robbed-some` and `overload`. | Run 1 missed two seconds at the end of `robbed-two-sites`. No bug was planted for it. |

With `--packets`, datagrams of over 200 bytes had 12 to 27% of the bytes between sites, in the runs that did not collapse. The rest was TCP.

### The runs

Every seed was fresh. `I` is `independent --packets --streamed --examine --duration 2m`, and `S` adds `--small`. `B` is `kestrel-lab bench --local --workload payday --dependent 0.1 --look-ups 1`.
Runs 1 to 10 are of ba8cb13d's product, runs 11 to 17 of 379d64eb's, and the rest of e835be8f's, but for runs 28 and 29, which are of the code at this page's first commit.
The numbers in the last column are the check's rules. Rules 1 to 7 and 20 are about answers, and all that are not named were kept.

| run | command | seed | payments | result |
|---|---|---|---|---|
| 1 | `S --plan garbled,scarcity --rate 1000 --chains` | 918807948 | 305,875 | broke 11, 12 and 23, with a mistake in the check |
| 2 | as run 3 | 731125061 | | ended by hand after 40 s, for that mistake |
| 3 | `S --plan upgrade --rate 200 --chains`, from 1952eb96 | 804832952 | 37,030 | passed |
| 4 | `S --plan garbled --rate 100`, with two planted bugs | 263119176 | | caught both, and was ended by hand |
| 5 | as run 3, from 1bac1a95 | 334634746 | 34,670 | passed |
| 6 | as run 3, from bccdaaf2 | 659729566 | 34,441 | broke 11 and 12: 11.6 s |
| 7 | `kestrel-lab bank --sales 40 --owners 1000 --duration 21s --fault lose-instance` | 396994254 | | none lost, paid twice or undelivered, and the books agree; longest 4.1 s |
| 8 | the same, with `lose-database` | 717405504 | | the same; 2.4 s |
| 9 | with `dead-bank` | 668531562 | | the same; 1.8 s |
| 10 | with `two-sites` | 913804516 | | the same; 2.0 s |
| 11 | `S --plan scarcity --rate 1000 --chains`, with one overload | 906912237 | 206,123 | broke 11 and 12: 10.4 s; 15 was not exercised |
| 12 | `I --plan payday --rate 20000` | 74637500 | 204,370 | collapsed, and was ended by hand |
| 13 | the same at 3,000, in protobuf and crowds | 987095837 | 86,732 | the same |
| 14 | the same at 600 | 630700982 | 122,656 | passed |
| 15 | `S --plan leaders --rate 300 --chains` | 942101777 | 84,420 | collapsed for four minutes |
| 16 | `S --plan changes --rate 200` | 56770255 | 42,189 | collapsed, and was ended by hand |
| 17 | as run 11, with both overloads, alone on its cores | 129348251 | 256,128 | passed |
| 18 | as run 15, on three cores, with the check mended | 577475213 | 133,552 | broke 9, and missed 12: 35.8 s |
| 19 | as run 16, likewise | 801322034 | 188,886 | broke 10, 11, 12, 14 and 15, and did not reach 8: 22.8 s |
| 20 | `I --plan rehearsed --rate 300 --chains --log-kept-bytes 1048576`, likewise | 123483476 | 95,340 | broke 10, 11 and 12: 13.5 s |
| 21 | `S --plan garbled,storm --rate 300 --chains`, likewise | 826865708 | 95,306 | broke 12: 2.6 s |
| 22 | `S --plan restore --format3 --rate 150`, likewise | 587165348 | 24,730 | nothing lost; broke 11, and missed 12: 12.5 s |
| 23 | `kestrel-lab chaos --rate 500 --duration 60s` | 327255316 | 32,794 | no violation |
| 24 | `kestrel-lab drill restore --rate 500` | 890219686 | | cut by a limit from outside, while it waited out the window; no verdict |
| 25 | `S --plan unsynced --rate 200` | 643232967 | 29,108 | nothing lost with the unsynced writes of five sites; broke 12 and 15: 6.6 s |
| 26 | `B --rate 2000 --duration 24s --audit-every 2s --fault robbed-two-sites` | 3922233894 | 56,000 | **one answer was called wrong, by a mistake in the workload**; longest 1.7 s |
| 27 | the same, with `--fault overload --site-mbit 40` | 2524146150 | 80,000 | no wrong answer; the links carried it all |
| 28 | `B --rate 500 --duration 15s --fault robbed-two-sites`, six times, printing each absent coin | 69861424, 2732821212, 3339579274, 3770488216, 4223773739, 2769367596 | | the first, second and fourth showed that mistake; in the fifth [a node hung as it started](bugs/1165-second-exec.md#a-hung-start-with-its-stacks) |
| 29 | the same, twice, with the workload mended | 2432274418, 3425258807 | | no wrong answer |

In run 17 the longest wait was 0.60 s under `robbed`, 0.97 s under `robbed-two-sites`, and 0.49 s under `robbed-some`.
Of 3,000 payments a second, 1,777 were confirmed over links that carried 55% of their need. At 33% only 65 were, and in run 11 the leaders were evicted again and again. No payment expired, and each backlog was gone within 4.2 s.

### What failed

- **Run 1 used one validator.** Each validator lists the others by the addresses at which its own site reaches them, and the client believed that list. It now undoes those addresses. Its two waits of 2.4 s were not traced further.
- **Runs 6 and 11 stalled in the same ten seconds,** when the first was clearing the backlog of a partition, and the second began on the same cores. Both logs show leaders that lost their majority.
- **Runs 12, 13, 15 and 16 had too few cores.** In the last two, the check's own device dropped 1.3 and 4.4 million packets, and the nodes' resends kept it from catching up. Run 15 drained within a minute of run 16's end.
  The nodes now run at a lower priority than the check, and a run fails if the device falls behind. It dropped nothing in the later runs.
  These four broke the rules about time. Where they broke rule 7, it was for too many answers of "try again", and no answer changed. Those that were ended have no final reads.
- **Run 13 seemed to break rules 2, 3 and 5.** Seven payments had taken effect, and had no answer when the run was ended. With those seven booked as settled, rules 2 to 7 hold. [A second reader](losses-second-reading.md#run-13-of-the-check) found the same.
- **Run 18 broke the 30 seconds.** Every new leader was killed within 0.6 s for 24 s, and almost nothing settled meanwhile: [bug 7150](bugs/7150-nothing-settles-while-each-new-leader-is-killed.md).
- **Runs 19 to 22 were short of cores.** Builds shared them, the load average reached 203, and the median wait was 0.55 to 0.7 s, where run 17's was 0.18. That fits their long waits, but no single one was traced.
  Run 19 added a shard and called off a drain. Its last drain was still moving ranges when the check's four minutes ran out, and one status was critical with no fault.
  Run 20 ended early because a status took 6.1 s, so it did not reach its rollbacks or its rolling restart.
- **Run 25 stalled for its first ten seconds,** before any fault, while run 26 and a build began on its cores. The status was critical then.
- **Run 26 looked up a coin that had rightly been spent.** The benchmark's payee asked about a payment's first output. For a mint that is the authority coin, which the next mint spends a second later, and the failover had delayed the look-up.
  In run 28 each absent coin had the value 0, as only that coin does. `TestThePayeeOfAMintLooksUpItsOwnCoin` got the same complaint from a correct model of the cluster, and the payee now asks about its own coin.
  A second reader found that this loosens no check.

### The promises

The ids are those of [the list](promises.md#the-check-of-1bac1a95). *Kept* means that no run contradicted the promise, at these rates.

| promise | ids | rules | verdict |
|---|---|---|---|
| A confirmed payment survives the loss of any two sites, and a power cut at all five. | B1, B7, S1, F1 | 1 | kept |
| A coin is consumed at most once, one valid rival wins, and nothing invalid is confirmed. | B2, S2, S4, S12 | 2 to 4 | kept |
| A payment takes effect at one instant, and look-ups at every site agree. | B3, S5 | 5 | kept; run 1 alone had 48,090 within 20 ms of a confirmation |
| Every audit balances, and counts the confirmed orders. | B4, S6 | 6 | kept |
| Answers are final, a confirmed payment is never undecided, and none is admitted outside its window. | B5, S3, S7, S8 | 7, 20, 21 | kept |
| Without a majority nothing is guessed. | B6, S10 | 8 | kept |
| Doubt ends within 30 seconds. | B9, W3 | 9 | **broken** in run 18, and in the four collapses |
| Three sound sites settle within ten seconds, and every payment within two. | W1, W2, W4 | 11, 12 | **broken** on shared cores; kept in runs 3, 5, 14 and 17 |
| An overload loses nothing. | W8 | 16 | kept |
| Lost, repeated, reordered or changed messages do no harm. | F9 | all | kept |
| Two wiped, damaged, reverted or cloned sites lose nothing. | F2, F5 | 1, 10 | kept |
| The promises hold while the cluster changes, and jobs end. | C1, C7 | 14 | answers kept; **one drain did not end in time** |
| Audits finish, and the status is true. | W7, A1, A2 | 15, 23 | kept, but for runs 1, 19 and 25 and the collapses |
| Each release upgrades under load and faults. Those with levels roll, can be rolled back, and are shut out once that is finalised. | U1 to U4 | 22 | kept |
| A restore with claims loses nothing, and proofs are true. | RS1, RS9, RT4 | 25, 26 | kept |
| A bank that loses its writer or its primary loses nothing, pays once, and delivers each receipt. | SV1, SV6, and [the bank's page](../docs/bank.md) | | kept, by the lab's own checker |

### Not checked

- **The brief's rates,** its 800 million coins, 50,000 payments in doubt, and every figure in the README (B8, B10, W9). No run held over 6,000 payments a second.
- **The licence for founding,** since every cluster was a trial. **History in S3,** backups to S3, archives and retention.
- A drain that runs to its end, and a replica's move. The slices of a move were small, with about 40,000 coins.
- Wrong clocks, flipped bits, failing system calls, three old disks, stolen credentials, limits on providers, certificates and a change of issuer.
- Hints, credit and quiet streams, which the check's client does not use. The clients and wallet files of earlier releases, and `upgrade --without`.
- A bank's refill, backups, cut-off, controls and hung disk, and the wallet's promises outside `kestrel-lab bank`.
