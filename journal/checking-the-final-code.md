# Checking the final code

2027-01-10. Current. The check was made from outside, by someone who wrote none of the product.
Since [the last one](checking-level-3.md), shards' followers testify before an entry commits, look-ups stay out of the logs and come on streams, and nodes send datagrams.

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
