# The independent check

2027-01-05, at f8adf1d. Current. The sections after the first are the earlier checks, at 6cd69ac, 5ab3a84, 40cc2e3 and 55a0774.

[`independent/`](../independent) was written from the brief, the README, `docs/` and the programs' output, without
reading the implementation or its checker. This is what those promise, and what the check found. The earlier checks
say how rules 1 to 14 are judged.

## The latest check, on 2027-01-05

A fourth outsider compared the list of promises with the brief, the README and the three tables of [the guarantees](../docs/guarantees.md). That added rule 19,
the [plans](../independent/README.md) `paths`, `clocks` and `callers`, wallets that spend their change at once (`--chains`), and clusters founded with `kestrel init --rate` (`--sized-for`).

**The repeat after the last fixes is incomplete, and did not pass** (see [below](#the-repeat-at-0b24089)). Only `clocks` and `callers` ran at f8adf1d, and both kept every promise. Five other plans ran at 5768653, on an overloaded
machine, and all five broke limits on time. The plans `rehearsed`, `random`, `damage`, `moves`, `trust` and `memory` were not run in this check.

### Promises that were added or corrected

| promise | made in | how it is judged |
|---|---|---|
| An output can be spent as soon as its payment is confirmed. A spend that comes sooner may be rejected, and never spends an output of a payment that loses. | guarantees 2 | Rules 2, 3 and 5, with `--chains`. |
| Payments go on when one leader's port is blocked. They "usually" do when one kind or size of message is lost, with no bound on the wait. | guarantees, first and second tables | Rules 10 to 12 in `paths`. The check demands ten seconds all the same. |
| Two wrong clocks are harmless, by any amount. The money stays safe when two other sites crash as well. | guarantees, first table | Rules 1 to 12 in `clocks`. |
| A caller has 256 streams and 64 MiB of calls at a validator, and holds at most about 1,800 MiB of its memory. | protocol, guarantees | Rule 19. |
| The operator's tools do what is documented. | status, operating, changing | Rule 18, which was written after the check at 6cd69ac. |
| No time is promised on machines that are starved of processor time. | guarantees, second table | The check makes no such allowance, and reports the load beside each failure. |

### The repeat at 0b24089

A developer started the outsider's thirteen plans at once, on one 32-core machine. That took its load average to 1,024, and an fsync took up to 2 s. After eight minutes nine plans had ended,
and the other four were stopped with no verdict. **All nine broke limits on time.** None broke rules 1 to 8, which are about the money and the answers, though `moves` and `changes` did not exercise rule 8.

| plan | seed | rules broken | slowest with three sound sites, s |
|---|---|---|---|
| callers | 820856263 | 10, 11, 12, 15 | 19.3 |
| changes | 486677668 | 9, 10, 11, 12, 14, 15 | 76.8 |
| clocks | 264194078 | 9, 11, 12, 15 | 42.0 |
| memory | 434997851 | 9, 11, 12, 15 | 69.9 |
| moves | 985787849 | 9, 10, 11, 12, 15 | 30.6 |
| paths | 954785803 | 11, 12, 15 | 25.1 |
| random | 918565071 | 9, 11, 12, 15 | 74.7 |
| recovery | 227591918 | 9, 11, 12, 15, 16 | 41.6 |
| tools | 412231473 | 9, 11, 12, 15 | 87.6 |

We had expected the plans to need 22 cores. We do not know whether that estimate was wrong, or whether the clusters make their own load once they are short of cores. The check must be run again, a few plans at a time.

### The first runs, on an overloaded machine

These ran at 400 payments a second on one 32-core machine that other work had overloaded. The last two columns are the worst in each run.

| commit | plan | seed | rules broken | slowest with three sound sites, s | over two seconds | timer late, s | load average |
|---|---|---|---|---|---|---|---|
| 5768653 | lasting | 724000815 | **10, 12, 15**; cut short, so 8 was not exercised | 6.9 | 2,191, to 6.9 s | 0.2 | 661 |
| 5768653 | recovery | 414028524 | **9, 11, 12, 15, 16** | 32.1 | 9,031, to 28.2 s | 2.6 | 661 |
| 5768653 | changes | 222618442 | **11, 12, 15** | 16.4 | 4,123, to 8.7 s | 3.0 | 661 |
| 5768653 | tools | 620385606 | **12, 15** | 7.7 | 2,945, to 7.6 s | 0.3 | 661 |
| 5768653 | paths, chains, sized for 500 | 209452079 | **12**; 15 was not exercised | 8.6 | 254, to 3.5 s | 2.0 | 551 |
| 5768653 | clocks, chains | 374472269 | 10 and 11 by the checker's error; stopped by hand, which broke 1, 9 and 12 | 6.1 before that | about 1,470 before that, to 6.1 s | 1.9 | 338 |
| 5768653 | callers, chains | 327345077 | 19 by the checker's error | 3.0 | 0 | 0.3 | 336 |
| 5768653 | the same, to log why calls were refused | 327345077 | 19 by the checker's error | 2.6 | 0 | 0.1 | 315 |
| f8adf1d | clocks, chains | 215932724 | none | 2.9 | 0 | 0.1 | 183 |
| f8adf1d | callers, chains | 560423235 | none | 4.3 | 0 | 0.5 | 176 |

No run that reached its final reads broke rules 1 to 8, so no money was lost or made, and no answer was wrong. These failures were the system's. **None was mended.**

1. **Catching up was very slow** (`lasting`, 724000815). A wiped shard replica took 160 s to vote again, where the limit is 120 s. It applied about 140 entries
   a second. An earlier wipe in that run, at a load average of 170 to 340, took 62 s at the same pace. The slowest recovery at 6cd69ac took 4.6 s.
   The developers' explanation is that a replica takes uneven round trips for a full link, and slows to its floor of 280 kB a second. The check did not confirm that.
2. **Doubt lasted 34.6 s after a majority returned** (`recovery`, 414028524). Two sites came back after 30 s away, as a third was lost. 621 payments of patient clients expired, and one recovery of that run took 83 s.
3. **Three sound sites took up to 16.4 s** (`changes`, 222618442), after a power cut in the middle of adding a shard. All four jobs ended, but that one took 257 s and a drain took 170 s.
4. **With no fault, payments waited up to 11.6 s, and the status was critical.** The worst spells struck separate clusters at the same moment, at the machine's highest load.

The guarantees promise no time on a starved machine, so these do not contradict them. They do show that a busy machine can keep a site out for minutes.

Two failures were the checker's own. [The list of changed tests](changed-tests.md) has both corrections, with a second reader's verdict.

- `callers` used a credential before it had reached the validator.
- `clocks` restarted two sites with clocks 30 years out, and their nodes refused to start outside their certificates' dates. The guarantees said "by any amount", and did not mention this.

## The check at 6cd69ac, on 2027-01-05

A third outsider listed the promises again, and added rules 15 to 17 and the [plans](../independent/README.md) `recovery`, `trust`
and `memory`. Those three and `random` were each run once at 6cd69ac, on real processes on one shared 32-core machine, at 400 payments a second.
**No guarantee was broken in those four runs. The brief's two seconds were missed under overlapping faults.** The other five plans were not run at this commit. Two changes to the product came later, in paths that these runs did not take: the placement `scattered` was removed, and an unknown log entry now ends a replica with an error and not a panic.

| | promise | made in | verdict at 6cd69ac | evidence, over the four plans |
|---|---|---|---|---|
| 1 | A confirmed payment is saved. | brief, guarantees 1 | kept | 313,886 were confirmed. 167,979 unspent and 472,962 spent coins were read at the end. |
| 2 | A coin is consumed at most once. | brief, guarantees 2 | kept | Races had 4,752 winners and 42,768 losers. 1,764 replayed mints were rejected. |
| 3 | No payment is rejected without cause. | guarantees 2 and 4 | kept | All 52,368 rejections had one. |
| 4 | Invalid payments are refused, and only those. | protocol | kept | 3,164 were invalid, and 776 stale. |
| 5 | A payment takes effect at one instant, or never. | brief, guarantees 3 | kept | 1,462,746 coin reads agree, 36,570 of them in mid-payment. |
| 6 | Every audit balances. | brief, guarantees 3 | kept | There were 365 audits, 175 of them in faults. |
| 7 | Confirmations and rejections are final. | brief, guarantees 4 | kept | 698,349 were given again, 218,555 of them over a minute after expiry. |
| 8 | Without a majority nothing is guessed. | brief, guarantees 5 | kept | None of the 18,420 payments sent in an outage was decided in it. |
| 9 | Doubt ends within 30 seconds of a majority's return. | brief, guarantees 5 | kept | 42,182 were open at a return, and the last took 11.6 s. The longest wait with a majority was 14.3 s. Both include waiting to expire. |
| 10 | Payments go on, and replicas come back. | guarantees, operating | kept | The slowest of 31 recoveries took 4.6 s. No node ended by itself unless it had been removed. |
| 11 | Three sound sites settle a payment within 10 s. | guarantees, as "nearly always" | kept | 128,602 were sent under a fault. The slowest took 6.6 s, just after a shard's majority had returned. |
| 12 | A payment settles within two seconds. | brief; a target in guarantees | **missed** | 214 of 204,183 waited longer, up to 4.6 s. All were in `random`, under overlapping faults, at a load average of 55 to 112. None of them had been sent to every validator, so part of the wait is this client's own. |
| 13 | Damaged files are fetched again. | guarantees | **not judged** | The plan `damage` was not run. |
| 14 | Jobs end, and keep the first answers. Any two sites can be lost during a replica's move. | changing | kept for moves; **other jobs not run** | Four moves ended. In three, two other sites were killed 0.7 to 2.0 s after the move began, and no payment then waited over 0.9 s. |
| 15 | `kestrel status` is true. | status | kept | It was critical all 41 times that payments had stood still for four seconds, and in none of 79 looks with no fault. In 294 looks with dead replicas it never counted too many sites to spare. |
| 16 | A backlog clears by itself, and no patient client's payment expires. | guarantees, the targets | kept | After a sevenfold burst, noise, three sites frozen for 15 s and a blocked port, a second's p99 was under 500 ms again within 1.0 s. After a late return it took 3.0 s. |
| 17 | A revoked credential is refused at every port. | operating, changing | kept | Two seconds after revocation a provider, an auditor and an operator were served nowhere: not on open connections, at sites that had been down, or after a power cut with the map down. The map refused the operator's command. |
| | A revoked replica does not count towards a majority. | changing | kept, by rules 8 and 15 | With one replica revoked and two killed, no audit finished. A move brought the replica back. |
| | A coordinator's leader that cannot reach a shard hands over. | guarantees | kept, by rules 11 and 12 | The longest wait was 1.8 s, and under 2 s beside random faults at a second site. |
| | One replica that loses coins from its memory causes no wrong answer. | guarantees | kept, by rules 1 to 10 | 6,299 bits were flipped in running shards, nine times in a leader and three in a follower, with up to two other sites down. Each replica mended, and was then needed for a majority. |

Rule 12 leaves out payments that met a lost majority or were due within five seconds of one. Rule 16 looks for the first good second, and leaves
a relapse to rule 12. Rule 15 asks about once a second, so it can miss a short false alarm.

### Every run of this check

All were at 400 payments a second. The load average is the highest in the run, and shows that the machine was often busy with other work.

| commit | plan | seed | rules broken | slowest with three sound sites, s | over two seconds | load average |
|---|---|---|---|---|---|---|
| 8d2a23f | moves | 3837 | none of 1 to 14 | 2.5 | 4, to 2.2 s | 105 |
| 8d2a23f | trust | 14846 | none | 6.0 | 0 | 41 |
| 8d2a23f | recovery | 5383 | **9, 11, 16**; 15 by the checker's error | 33.2 | 10,705, to 33.2 s | 139 |
| 8d2a23f | memory | 5401 | **10, 15**; cut short | 2.9 | 0 | 121 |
| 98660e8 | recovery | 5383 | none | 3.3 | 3, to 2.7 s | 80 |
| d107975 | memory | 5401 | **10, 15** | 2.1 | 0 | 71 |
| d107975 | trust | 22081 | 17 by the checker's error | 5.5 | 0 | 42 |
| aaaa769 | trust | 22081 | **15** | 5.4 | 0 | 62 |
| e84aafc | changes | 6383 | **15**, and once more by the checker's error | 4.0 | 0 | 174 |
| 7ed08b8 | lasting | 838 | none | 3.2 | 54, to 3.2 s | 191 |
| **6cd69ac** | random | 15904 | none | 4.6 | 214, to 4.6 s | 134 |
| **6cd69ac** | memory | 5401 | none | 1.6 | 0 | 120 |
| **6cd69ac** | trust | 22081 | none | 6.6 | 0 | 37 |
| **6cd69ac** | recovery | 5383 | none | 3.0 | 0 | 19 |

### Failures seen in this check

No run broke rules 1 to 8, so no money was lost or made, and no answer was wrong. Four failures were the system's. Each was mended,
and a seed that had shown it then passed at 6cd69ac.

1. **A leader that could not reach one shard stayed in place** (`recovery`, 5383). Payments waited for as long as the block lasted, up to 33 s, and 16 expired.
   The guarantees named this exception at the time.
2. **A shard's replica stopped on a flipped bit** (`memory`, 5401, both early runs), with "a staged output has left the set". At 6cd69ac two replicas met the same
   condition, and mended themselves.
3. **The status stayed critical after a replica's memory had been mended** (`memory`, 5401). It went on saying that states differed, later also of replicas that were never damaged.
4. **The status was critical during routine hand-overs** of about 120 ms (`trust`, 22081, three times; `changes`, 6383, twice). Seed 6383 was not run again.

Three failures were the checker's own. [The list of changed tests](changed-tests.md) has each correction, with a second reader's verdict.

- Rule 15 took a status for one in calm, although two sites were being killed. The saved record was judged again.
- Rule 17 wanted an honest caller to be served by the map's replicas, which that step keeps down.
- The harness once gave the status a cluster file with part of a new group. No run since the correction has added a group.

The targets list a command `kestrel version`, which does not exist at 6cd69ac.

### Not checked at 6cd69ac

- The plans `rehearsed` and `damage`, which were last run at 3e80709. The plans `moves`, `changes` and `lasting`, which were run only at the commits above.
- The brief's rates and sizes. A burst here is 2,800 payments, which fills no window and overloads nothing. The late return followed 25 s of absence, so there was little to fetch.
- Separate machines, lost packets, unsynced writes, wrong clocks, and hung or full disks.
- Wrong memory in a coordinator, in two replicas of a group at once, or of a kind that makes a coin appear.
- The map's signatures: no forged or damaged copy was offered to a node. Founding the map again.
- Every moment of a move. The two sites were killed at three moments only, and the check cannot see whether one fell in the swap.
- Overload, prices, dust, strangers and stolen credentials. The Go client, the wallet, the issuer's commands and the demo.

## The check at 5ab3a84

Another outsider listed the promises again, and added rules 11 to 14 and five [plans of faults](../independent/README.md).
All six plans were run once at 5ab3a84, on real processes on one shared 32-core machine, at 400 payments a second.
**No guarantee was broken. The brief's two seconds were missed.** A change to the log's checksum landed afterwards, so the
`damage`, `rehearsed` and `random` plans were run again at 3e80709. They too broke no guarantee, and 44 payments waited over two seconds.

| | promise | made in | verdict at 5ab3a84 | evidence, over the six plans |
|---|---|---|---|---|
| 1 | A confirmed payment is saved. | brief, guarantees 1 | kept | 579,291 were confirmed. 254,349 unspent and 877,549 spent coins were read at the end. |
| 2 | A coin is consumed at most once. | brief, guarantees 2 | kept | Races had 8,660 winners and 77,940 losers. 3,387 replayed mints were rejected. |
| 3 | No payment is rejected without cause. | guarantees 2 and 4 | kept | All 93,678 rejections had one. |
| 4 | Invalid payments are refused, and only those. | protocol | kept | 5,780 were invalid, and 1,496 stale. |
| 5 | A payment takes effect at one instant, or never. | brief, guarantees 3 | kept | 2,637,080 coin reads agree, 63,630 of them in mid-payment. |
| 6 | Every audit balances. | brief, guarantees 3 | kept | There were 687 audits, 244 of them in faults and 122 in jobs. |
| 7 | Confirmations and rejections are final. | brief, guarantees 4 | kept | 1,288,722 were given again, 445,533 of them over a minute after expiry. |
| 8 | Without a majority nothing is guessed. | brief, guarantees 5 | kept | None of the 19,798 payments sent in an outage was decided in it. |
| 9 | Doubt ends within 30 seconds of a majority's return. | brief, guarantees 5 | kept | 55,827 were open at a return, and 4,133 of them were never sent again. The last took 17.2 s, which includes waiting to expire. |
| 10 | Payments go on, and replicas come back. | guarantees, operating | kept | The slowest of 53 recoveries took 4.6 s. No node ended by itself unless it had been removed. |
| 11 | Three sound sites settle a payment within 10 s, whatever the other two do. | guarantees | kept | 202,880 were sent under a fault, 7,790 of them to one sound site alone. The slowest took 4.6 s. One run drained, was read and was audited with two sites still faulty. |
| 12 | A payment settles within two seconds. | brief; a target in guarantees | **missed** | 40 of 393,799 waited longer, up to 3.2 s, all under overlapping faults. None did with no fault, under a single rehearsed fault that left a majority, in a rolling restart, or while the map had no majority. |
| 13 | Damaged files are fetched again, and only the fourth row of the table of damage costs a vote. | guarantees | kept | Checkpoint files were damaged at three sites and removed at four, a copy of the manifest was overwritten at five, and committed entries were damaged at three. Two sites lost their logs or manifests. Payments resumed within 2.1 s, and every replica was mended within 4.6 s. |
| 14 | Shards can be added and drained, coordinators and validators added, and nodes moved, while payments go on. Jobs outlast faults, can be called off, and keep the first answers. Removed nodes exit with 0. | changing, guarantees | kept | All 12 jobs ended, 10 of them with faults in the middle, and the longest took 71 s. 1,012,527 comparisons of an answer before a job with one after it agree. |

The new rules are judged as follows. `TestDoctoredRecordBreaksItsPromise` has 15 new lies, at least three against each, and all are caught.

- The check records every time in which a site, or a link between two, was not sound. From those it works out when three
  sites were. Rule 11 applies to each payment that is sent in such a time, even just after a power cut. A site counts as
  unsound while its disk is being mended, and while one of its nodes is being moved.
- Rule 12 times a payment from when it was due. It leaves out those that met a lost majority, or were due within five seconds of one.
- The check's client is simpler than the Go client, so part of a long wait is its own. Ten payments a second or so are therefore
  sent to every validator at once, which no client could better. At 5ab3a84 none of those broke rule 12.
- Rule 13 cannot see an identity. But a group in which three replicas had lost their votes would stay stopped, and none did.

### Every run

*Short logs* is `--log-kept-bytes 100000`, and *spread* is `--spread`. The last three columns are the machine's own worst stalls.

| commit | plan | seed | rate | payments | faults | longest doubt, s | slowest with three sound sites, s | over two seconds | timer late, ms | fsync, ms | load average |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 23d108f | changes | 101 | 400 | 116,700 | 28 | 16.0 | 7.6 | 314, to 3.4 s | 43 | 63 | 210 |
| 23d108f | random | 102 | 400 | 112,857 | 57 | 15.3 | 5.2 | 61, to 3.5 s | 198 | 48 | 210 |
| 23d108f | moves | 103 | 300 | 60,000 | 15 | 11.7 | 4.5 | 0 | 85 | 48 | 210 |
| 23d108f | damage | 104 | 400 | 103,898 | 16 | 11.8 | 1.9 | 0 | 439 | 50 | 174 |
| 23d108f | lasting | 105 | 400 | 124,932 | 16 | 16.8 | 4.2 | 89, to 4.2 s | 44 | 40 | 174 |
| 23d108f | rehearsed | 106 | 400 | 113,559 | 15 | 17.6 | 3.4 | 0 | 50 | 49 | 174 |
| 8a4ae31 | changes | 201 | 400 | 126,030 | 35 | 12.9 | 4.9 | 0 | 121 | 26 | 99 |
| 8a4ae31 | lasting | 202 | 400 | 123,672 | 16 | 12.7 | 2.1 | 0 | 32 | 32 | 99 |
| 8a4ae31 | moves | 203 | 300 | 78,859 | 22 | 11.8 | 1.6 | 0 | 20 | 49 | 90 |
| 8a4ae31 | changes | 204 | 400 | 132,963 | 36 | 14.3 | 8.4 | 3, to 2.2 s | 53 | 30 | 123 |
| 8a4ae31 | random | 205 | 400 | 113,937 | 61 | 17.3 | 2.4 | 0 | 70 | 27 | 123 |
| 8a4ae31 | moves | 206 | 300 | 78,363 | 29 | 11.8 | 3.8 | 0 | 46 | 25 | 123 |
| ae3329a | changes, short logs | 301 | 600 | 185,723 | 38 | 12.9 | 3.8 | 3, to 2.6 s | 56 | 45 | 102 |
| ae3329a | random, short logs | 302 | 1000 | 260,573 | 62 | 13.8 | 6.2 | 2,076, to 6.2 s | 165 | 22 | 102 |
| ae3329a | lasting, spread | 303 | 300 | 98,050 | 16 | 18.4 | 1.8 | 0 | 134 | 41 | 107 |
| ae3329a | changes, spread | 304 | 400 | 148,161 | 38 | 15.3 | 3.4 | 10, to 2.4 s | 229 | 544 | 115 |
| ae3329a | damage, short logs | 305 | 1000 | 243,546 | 16 | 11.6 | 1.4 | 0 | 101 | 537 | 95 |
| ae3329a | moves, short logs | 306 | 400 | 94,915 | 24 | 12.1 | 2.8 | 1, to 2.1 s | 27 | 58 | 90 |
| ae3329a | random, spread | 307 | 400 | 110,048 | 58 | 16.4 | 3.8 | 6, to 2.4 s | 107 | 66 | 154 |
| ae3329a | lasting | 308 | 400 | 124,256 | 16 | 16.5 | 2.4 | 1, to 2.4 s | 240 | 50 | 128 |
| **5ab3a84** | changes | 972001 | 400 | 128,690 | 36 | 13.4 | 4.6 | 0 | 42 | 69 | 108 |
| **5ab3a84** | moves | 972002 | 400 | 96,455 | 22 | 12.0 | 3.8 | 18, to 2.5 s | 89 | 35 | 142 |
| **5ab3a84** | lasting | 972003 | 400 | 126,021 | 16 | 15.5 | 2.6 | 3, to 2.6 s | 97 | 67 | 108 |
| **5ab3a84** | damage | 972004 | 400 | 103,739 | 16 | 11.4 | 1.5 | 0 | 55 | 34 | 142 |
| **5ab3a84** | rehearsed | 972005 | 400 | 112,706 | 15 | 17.2 | 3.0 | 0 | 28 | 39 | 75 |
| **5ab3a84** | random | 972006 | 400 | 111,137 | 56 | 13.6 | 4.4 | 19, to 3.2 s | 32 | 89 | 142 |
| 3e80709 | damage | 973001 | 400 | 102,235 | 16 | 11.7 | 1.4 | 0 | 29 | 43 | 111 |
| 3e80709 | rehearsed | 973002 | 400 | 113,227 | 15 | 16.9 | 3.1 | 0 | 40 | 41 | 111 |
| 3e80709 | random | 973003 | 400 | 109,916 | 61 | 12.5 | 3.2 | 44, to 3.2 s | 142 | 44 | 111 |

### Failures seen on the way

No run broke rules 1 to 11, 13 or 14. No run was discarded, and no limit was changed. These are the misses and surprises.

- **Two seconds were missed by the system itself, and not only by this client.** In each of these, payments sent to every validator
  were late too, and the machine's timer was at most 53 ms late.
  - With seed 105, one write in twenty from site b broke its connection, and site d was mute for 1.3 s in every 5. The other three
    were sound. Payments waited 4.1 s, and the shard that b led was not seen to change its leader in the 22 seconds.
  - With seed 302, sites b and c were being cut off and restarted. Such payments waited 2.9 s, and ordinary ones 6.2 s.
    Elsewhere in that run they waited 3.0 s.
  - With seed 101, during a drain, site c had just restarted, a was cut off and b could not receive. They waited 2.8 s.
- The nearest to the 10 s was 8.4 s, with seed 204. That was just after a power cut, with one site wiped and another damaged. A payment sent to
  every validator took 5.7 s then.
- With seed 305, rule 13 was not fully exercised, because no log was long enough to damage in the middle. That run exited with 1.
- `kestrel change call-off` was refused in three runs, for a few seconds, because a shard that would take coins back could not lose two sites.

### Where the documents say more than was found

- Guarantees says that followers replace a slow leader "within a second if it is far slower". The leader with seed 105 stayed. The same
  page does admit, further down, that breaking connections can cost several seconds.
- Its table gives 10 s for two sites that are faulty "in any way", but the text below it names two exceptions. This check
  did not meet the first, and cannot make the second, because its faults strike whole links between sites.
- It says of two seconds that "among random faults we have seen 3.0 s". This check saw 4.1 s, and 6.2 s with its own client's retries.
- Changing does not say that a call-off can be refused until the shards are healthy.
- The reference gives 60 MiB a second as the default of `transfer_bytes_per_second`. The file that `kestrel init` writes says 256 MiB.

### Not exercised

- The brief's rates and sizes. No run offered more than 1,000 payments a second, or held more than about 50,000 coins. So the times of jobs and repairs say
  nothing of a large cluster's.
- Separate machines. A killed process keeps its unsynced writes, so a "power cut" here cannot show a missing fsync. The relays hold
  bytes back, and lose no packets.
- Wrong clocks, hung or full disks, failed fsyncs, damage under a running replica, unknown formats, wrong memory, and the loss of three disks.
- A fault between two nodes alone, or of one kind of message. A coordinator with enough history to be seen `filling`.
- Two jobs at once, `--dry-run`, a bundle unpacked twice, the equal shares and the memory given back after a move, and the ten seconds for which a removed validator runs.
- Overload, prices, dust, revocation, strangers and stolen credentials. The Go client, the wallet, the issuer's commands and the demo.

## The promises

Numbers are those that the check prints. The verdicts are those at 40cc2e3. Of the earlier runs, one
[broke promise 9](#failures-seen), and one found a slow leader that did not hand over.

| | promise | made in | how it is judged | run 11, on one machine | run 10, on five |
|---|---|---|---|---|---|
| 1 | A confirmed payment survives the loss of two sites or their disks, and a power cut at all five. Its inputs are gone and its outputs can be spent at once. | brief, README, guarantees 1 | Every coin that should be unspent is read at the end, with a sample of the spent. The last audit's count of coins must be exact. | kept: 399,765 confirmed; 41,421 unspent and 306,815 spent coins read | kept: 5,154,730 confirmed, about 4.6 million before all five sites lost power; 176,935 unspent and 526,193 spent coins read |
| 2 | A coin is consumed at most once. Rivals lose, and a replayed mint is a double spend. | brief, README, guarantees 2 | No coin is in two confirmed payments, and none that was never made is in one. | kept: 1,157 winners, 10,413 losers; 620 sent ten times at once; 431 replayed mints | kept: 6,118 winners, 55,062 losers; 2,978 sent ten times at once; 530 replayed mints |
| 3 | Nobody is rejected for losing a lock, so a race has a winner. "Expired" is never said early. | guarantees 2 and 4, protocol | Each rejection needs a confirmed rival already sent, a coin never made, or a passed expiry. | kept: 12,403 rejections | kept: 65,042 rejections |
| 4 | No invalid or stale payment is confirmed, and no valid one called invalid. A forged copy does not harm the true one. | protocol, guarantees 4 | Forged, stolen, unbalanced and repeated inputs, and mints without the issuer. | kept: 792 invalid, 195 stale | kept: 4,068 invalid, 1,061 stale |
| 5 | A payment takes effect at one instant before its confirmation, or never. Look-ups are linearizable. | brief, guarantees 3, protocol | Every read narrows the instant of the payments that made and spent its coin. | kept: 515,070 reads, 8,640 of them in mid-payment | kept: 1,231,863 reads, 47,379 in mid-payment |
| 6 | Every audit finds minted less redeemed, and counts every order confirmed before it. | brief, README, guarantees 3 | The totals must also be those of the issuer's own orders. | kept: 111 audits, 43 in faults | kept: 159 audits, 46 in faults |
| 7 | Confirmations and rejections are final, at any site and any later time. | brief, README, guarantees 4 | All final answers to one payment agree. | kept: 270,993 repeats, 82,327 over a minute after expiry | kept: 480,639 repeats, 188,734 over a minute after expiry |
| 8 | Without a majority nothing is guessed. | brief, README, guarantees 5 | Nothing first sent in an outage is decided in it. No audit finishes while a group lacks a majority. | kept: 25,406 sent, none decided | kept: 133,013 sent, none decided |
| 9 | Doubt ends within 30 seconds of a majority's return, whether or not the client still asks. | brief, guarantees 5 | Every payment, even a refused one, is final within 30 unbroken seconds of majority. Abandoned payments' coins must be readable too. | kept: 45,914 open at a return, 703 abandoned; the last took 17.4 s | kept: 340,112 open at a return, 2,136 abandoned; the last took 10.4 s |
| 10 | Payments go on with three sites, and past a stalled shard. Wiped and old replicas rebuild themselves. A stream answers each payment once. | guarantees, operating, protocol | Confirmations during each fault; two sites to spare again within two minutes; no node ends unbidden. | kept: 9 faults, 12 recoveries, the slowest in 1.9 s | kept: 7 faults, 8 recoveries, the slowest in 5.2 s |

`TestDoctoredRecordBreaksItsPromise` tells 37 lies, at least one against each promise, and each is caught.

### Newer and lesser promises

The check has no rule for these. They were judged by hand, from its output, `kestrel status` and the nodes' logs.

| promise | made in | verdict |
|---|---|---|
| Payments go on when a leader's machine is far slower than its peers'. | guarantees | kept in run 9: the slowest took 0.5 s |
| Under load that leader hands over in about two seconds, and logs why. | guarantees, until b267ee1 | **not met** in run 9: 2.4, 3.0 and 5.2 s, and one of the four not in 20 s |
| Under heavy load it usually hands over within a few seconds. Under light load it may stay. | guarantees, since | agrees with run 9, but "heavy" is not defined |
| A rolling restart keeps every payment under two seconds. | guarantees | kept in run 9, which had no link delay: the slowest took 0.11 s |
| `status` works without a majority. It then says `critical`, and exits with 1. | operating, status | kept in run 9, with one shard lost and with three sites |
| A node notices a disk that is a copy, or has gone back in time. | guarantees | kept in run 10: each was logged four times, for four replicas of each kind |
| A wiped coordinator votes while it is filling, but only while three others hold every volume. Meanwhile it is not ready, counts as lost, leads only if no other can, and says "try again" for what it lacks. It fetches 225 GB an hour, and carries on after a restart. | guarantees, operating, architecture | **not shown**. Wiped coordinators came back and old answers held. But they had minutes of history, and in run 10 `filling` was never seen. |
| Under overload a validator refuses a fraction of new payments, the busiest provider's first. A backlog is left to drain. Signatures do not starve the replicas. | operating, architecture | **not shown**. No run set out to overload, and each had one provider. Backlogs of up to 340,000 payments, over two or three outages, did drain. |
| The flags, fields, defaults and metrics are as the reference pages say. | reference | **not shown**, except for what the check uses of `init`, `node`, `status` and `[nodes]` |

### Promised, but not shown by these runs

- **100,000 and 170,000 payments a second, each within two seconds, with 800 million coins** and forty million
  wallets (brief). These runs were far smaller, and even so some waits passed two seconds. Guarantees calls that a
  target, where the brief demands it.
- **A leader that dies with 50,000 payments half committed** (brief). The check cannot see how many were.
- That a group keeps a leader with round trips of up to four seconds, and refuses new payments once a stall has left it
  67 million outcomes (guarantees 5). A shard whose replicas are all slow, and not gone (brief).
- That a disk restored from a copy does not vote until three others are up. That an audit exposes money made with a
  stolen credential, or a replica that differs. That a locked coin's look-up ends in about three seconds (guarantees).
- Safety with wrong clocks, failed fsyncs, full or damaged disks, and repeated or reordered packets. That a group
  with three disks gone stays stopped (guarantees).
- Outcomes kept for ever (tried for minutes), "too old to say", `TOO_EARLY`, `SHARD_FULL`, the size limits, most of the
  reasons for "invalid", unary `Submit`, gRPC, and the 100 ms heartbeat (protocol).
- Roles, revocation, rate limits, fair shares, scheduled audits, alerts and the sizing table (operating).
- What `/readyz` means, that only sealed outcomes grow without bound, that each
  link is mutual TLS, and that a node refuses a bad file or an exposed secret (operating).
- What the Go client, the wallet and the issuer's commands promise. The check uses none of them.
- That shards learn neither owners nor amounts, and that the demo works (README).

## The runs

Runs 1 to 5 were on loopback, on one 32-core machine that other work kept at a load average of 40 to 130. Runs 7 to 9
and 11 were on such a machine at 5 to 40. The system at 14cf886 is that of b81eb9b. Run 11 was made because more fixes
had landed since.

| run | commit | arguments | payments | result | seconds in which the tester ran over 100 ms late |
|---|---|---|---|---|---|
| 1 | 20727b0 | `--rate 600 --seed 1` | 139,407 | all kept | 1 of 200 (by an earlier, more lenient measure) |
| 2 | 407a988 | `--rate 1000 --seed 2` | 215,064 | all kept | 4 of 192 |
| 3 | fd85f35 | `--rate 2000 --seed 3` | 543,049 | **9 broken** | 103 of 259 |
| 4 | fd85f35 | `--cluster --rate 5000 --duration 110s --seed 4`, then `check --faults` | 404,259 | all kept | 42 of 106 |
| 5 | 55a0774 | `--rate 2000 --seed 3`, as run 3 | 420,442 | all kept | 6 of 194 |
| 6 | 55a0774 | `--cluster --rate 20000 --duration 175s`, seed 318933611, then `check --faults` | 3,083,843 | all kept, 10 in part | 3 of 174 |
| 7 | 14cf886 | `--rate 2000 --seed 3` | 409,315 | all kept | 0 of 189 |
| 8 | 14cf886 | `--rate 20000`, seed 693861873 | 3,863,317 | all kept | 10 of 190 |
| 9 | 14cf886 | `--cluster --rate 20000 --duration 135s --seed 9`, then `check --faults` | 2,684,974 | all kept; **a slow leader stayed** | 3 of 134 |
| 10 | 40cc2e3 | `--cluster --rate 20000 --duration 290s --seed 7`, then `check --faults` | 5,223,824 | all kept | 19 of 286 |
| 11 | 40cc2e3 | `--rate 2000 --seed 3` | 412,960 | all kept | 1 of 191 |

Run 4 came before run 3. It had no link delay; two sites were killed for 15 s, and later three were paused for 35 s.
It skipped 151,232 payments for want of a free coin, as the load does in a long outage.

Run 5 was made once, at a load average of 56 to 90. Of its 349,173 ordinary payments that met no lost majority, the
median waited 152 ms, but **4,359 (1.2%) waited over two seconds**, and the slowest 5.1 s. The slowest took 1.0 s with
two sites killed at peak, 1.2 s with the leaders killed and 1.3 s with them paused. With two sites cut off from the
others, but not from the client, it took 3.2 s (2.5 s in run 2). The output does not say when the other long waits fell.

### Run 6, on separate machines

Twenty four-core virtual machines in five sites ran 2 coordinator groups and 4 shards, with 8 million coins, the
reference latencies, 0.1% loss and 1,500-byte packets. The check had a machine of its own at site a. A maintainer ran
it and gave the times of the faults; the outsider judged its output, and did not see the record.

| seconds | fault | what the check saw |
|---|---|---|
| 10 to 22 | b and c silently cut off | 189,627 confirmed meanwhile, the slowest in 1.4 s |
| 35 to 48 | b and c lose power, and their unsynced writes | 204,600 confirmed meanwhile, the slowest in **2.1 s** |
| 63 to 78 | a partition in three, with no majority | 82,593 sent, none decided |
| 101 to 114 | all five lose power; a, d and e return | 55,150 sent, none decided; 20,000 a second again from 120 s |
| 142 | b returns, and c with wiped disks | not judged |

Of 2,804,814 ordinary payments that met no lost majority, the median waited 182 ms and 99% under 0.87 s. **99 waited
over two seconds**, and the slowest 4.5 s. The longest doubt of any payment that had a majority was 11.8 s.

The check printed that every promise was exercised. That holds for 1 to 9, with these limits:

- **Promise 10 was half tried.** Nothing saw c rebuild itself or relied on it, and no shard stalled alone. Those, and
  pauses and rollbacks, were tried only on one machine.
- This was the first run that could show a missing fsync, and it has one cut of all five sites, spread over two seconds.
- The outages' backlogs were lighter than the rate implies: 454,080 payments, 13% of those due, were skipped for want of
  a free coin.

### The evidence of runs 5 and 6

| promise | run 5, on one machine | run 6, on twenty |
|---|---|---|
| 1 | kept: 406,959 confirmed; 41,392 unspent and 312,457 spent coins read | kept: 3,042,163 confirmed, 1,808,171 before all five sites lost power; 166,148 unspent and 401,866 spent coins read |
| 2 | kept: 1,180 winners, 10,620 losers; 628 sent ten times at once; 395 replayed mints | kept: 3,630 winners, 32,670 losers; 1,761 sent ten times at once; 300 replayed mints |
| 3 | kept: 12,675 rejections | kept: 39,269 rejections |
| 4 | kept: 808 invalid, 198 stale | kept: 2,411 invalid, 596 stale |
| 5 | kept: 523,492 reads, 9,075 of them in mid-payment | kept: 889,392 reads, 26,934 in mid-payment |
| 6 | kept: 105 audits, 42 in faults | kept: 69 audits, 12 in faults |
| 7 | kept: 275,725 repeats, 85,218 over a minute after expiry | kept: 350,514 repeats, 27,358 over a minute after expiry |
| 8 | kept: 25,477 sent, none decided | kept: 137,743 sent, none decided |
| 9 | kept: 46,297 open at a return, 713 abandoned; the last took 17.5 s | kept: 219,732 open at a return, 1,354 abandoned; the last took 5.8 s |
| 10 | kept: 9 faults, 12 recoveries, the slowest in 2.2 s | kept **in part**: payments went on in 2 faults; no recovery was watched |

### Runs 7 to 9 and 11, on one machine

The check was made stricter first, in 14cf886. With `--cluster` it now watches `kestrel status`. Promise 10 needs a
recovery and a lone group's outage, and promise 8 forbids an audit in an outage. A trial of that change, for 25 s at 1,000
a second, broke no rule. It was too short to exercise promises 7 and 8.

| | run 7 | run 8 | run 11 |
|---|---|---|---|
| median wait of ordinary payments that met no lost majority | 136 ms | 137 ms | 132 ms |
| how many of those waited over two seconds | **2,923** (0.9%) | **2,499** (0.07%) | **2,841** (0.8%) |
| the slowest of them | 3.6 s | 3.8 s | 4.1 s |
| the slowest with two sites killed at peak, or the leaders killed or paused | 1.0 s | 1.0 s | 0.9 s |
| the slowest with two sites cut off from the others, but not from the client | **3.4 s** | **3.7 s** | **4.1 s** |
| the longest doubt with a majority | 17.3 s | 14.6 s | 17.4 s |

The check's client still sends a few payments to a site that is cut off, and pauses for up to 4.5 s between retries. So
part of these waits is its own. The check cannot say how much.

Run 8 peaked at 34,000 a second. That is about all that the tester carries: it ran up to 4.2 s late, and skipped 297,551
payments for want of a free coin.

Run 9 had no link delay, 2 coordinator groups and 2 shards. Site b's replicas were slowed, each site was restarted in
turn, one shard lost its majority, and then three sites were killed.

### Run 10, on separate machines

Five eight-core virtual machines, one a site, ran 2 coordinator groups and 2 shards, with the reference latencies and
0.1% loss. The cluster began with no money. The check had a sixth machine. The outsider wrote the plan beforehand. A
maintainer ran it once and gave the times of the faults. The outsider judged the output, and did not see the record.

| seconds | fault | confirmed meanwhile | the slowest | two sites to spare after |
|---|---|---|---|---|
| 10 to 22 | b and c paused | 192,595 | 1.3 s | 2.9 s |
| 33 to 48 | one shard killed at b, c and d | 19,251 of 107,546 | 21.9 s, with the outage | 2.4 s |
| 84 to 93 | b reverted in place, c restored from a copy | 122,077 | 0.3 s | 3.5 s |
| 113 to 125 | d and e lose power, leaving a and those two | 184,728 | 1.4 s | 3.2 s |
| 138 to 149 | b and c lose power and are wiped | 170,778 | 1.5 s | 5.2 s |
| 175 to 187 | a and d lose power, leaving e and those two | 189,821 | 1.3 s | 2.9 s |
| 201 to 213 | a partition in three | none of 89,262 | | 1.8 s |
| 250 to 262 | all five lose power | none of 43,751 | | |
| 264 to 280 | only a, d and e are back | 226,959 | 24.4 s, with the outage | 4.0 s |

This fills run 6's gap in promise 10. Of 4,759,440 ordinary payments that met no lost majority, the median waited 167 ms
and 99% under 0.81 s. **3,265 waited over two seconds**, and the slowest 6.9 s. The longest doubt with a majority was 12.1 s.

- The rebuilt replicas held under 200,000 coins. Their times say nothing of a large cluster's.
- The five power cuts were spread over 2.6 s. With run 6, that makes two such cuts in all.
- 640,166 payments, 11% of those due, were skipped for want of a free coin.
- The check cannot see a node end on another machine. The maintainer saw none, and no error in the logs.

## Failures seen

**In run 9 a slow leader did not hand over.** Site b led all four groups. Its replicas were stopped for 45 ms in every
50, for 20 s, at 20,000 payments a second. Three handed over, after 2.4, 3.0 and 5.2 s. One coordinator still led at the
end. Guarantees said "in about two seconds". No payment came to harm, and the run was not repeated. The claim was
then weakened; the system was not changed.

**Run 3 broke promise 9.** 4,325 payments stayed open for over 30 s, and one for 50.2 s, with a majority of processes
running. This was in the last fault: two sites are rolled back, and then two others killed. No safety rule was broken,
and once the load stopped everything was resolved within about ten seconds.

The evidence points to a starved machine, which guarantees 5 exempts:

- The load average was 110 at the start and 128 at the end. Waits had passed a second before the rollback began.
- The tester ran up to 1.75 s late. It also relays the links, so they stalled with it.
- Leaders stepped down again and again with "no majority follows", also while all five sites were running.
- Validators answered `OVERLOADED` by the thousand.

That is no proof. The run was not repeated, and no limit was changed; the same arguments on an idle machine would settle
it. It does show that stalls of about a second cost leaders their office, and that throughput then falls to almost
nothing for seconds at a time. The rule counts refused payments too, which is stricter than the promise.

**The outcome** (added by those who fixed it). Starvation set it off, but the fault was the system's: fixed timeouts
unseated every leader once round trips passed a second. The simulated world, where processor time is free, stopped in the
same way on slow links alone. The timeouts now [stretch](earlier-leader-rules.md#slow-links), and
`TestSlowClusterIsSlowNotStopped`, which failed before, passes. The check was not changed.

**The repeat.** Run 5 had run 3's arguments and kept every promise. In the fault that had failed, the slowest payment
took 0.3 s. But the machine was less starved: the tester ran at most 139 ms late, against 1.75 s. So run 5 shows that
the fixed code passes, and not that it would survive run 3's stalls. For that, the evidence is the test above.

**Faults of the check itself,** mended before runs 2 to 4. Neither had failed a promise.

- In run 1 the client kept choosing validators that were cut off but still responding, and one payment waited 8.5 s.
  It now leaves a site that settles nothing while others do.
- At 20,000 a second its locks formed convoys, and were split. It still fell seconds behind in five trials of 10 to 12 s
  without faults, using about 100 µs of processor time a payment. No rule was broken in them. No idle machine was to be
  had, so its ceiling is not known.

## The documents

The client was written from `docs/protocol.md` and worked at the first attempt. Nothing was plainly wrong. The
trial keys, the keeping of the authority coin, a stream's JSON, the fields of `kestrel status --json` and the form of
`[nodes]` have since been documented. Left at the last reading:

- Guarantees 5 is narrower than the brief. It adds the time to load data to the 30 seconds, assumes round trips of
  under a second, and exempts a starved cluster without saying how to recognise one.
- The check's relays depend on nodes accepting copies of `cluster.toml` whose ports differ, which no document promises.
- The figures in `docs/performance.md` and the README were read, not measured again. The README's "about a sixth of a
  second" agrees with runs 7, 8, 10 and 11.

At b267ee1 the summaries said more than the evidence beside them in these places:

- A wiped site's rebuild in five minutes is called met. It was measured on older code, with minutes of history. A day's
  history takes far longer to fill, and the site counts as lost until then.
- The README gives a million a second, but not that two of the four tries fell 30 to 39% short.
- Overload is called met, with waits normal in 5 s. But the clients gave up after 5 s, which the summary leaves out.
- A shard's outage is called met for "others unharmed", though their p99 rose by up to 1.6 times.
- The README does not say that packets could be 60,000 bytes. The page has one run of 20 s with ordinary ones.
- The page gives no run for the audit in 33 s, or for a hand-over that shortens a slow spell.
- Losing two sites "takes about 1.5 s" if they vanish. Sites that were cut off but still answered clients cost this
  check's client 3.4 to 4.1 s, and the page measures no such case.

The maintainers then added each of these qualifications to the README, the guarantees or the performance page.
