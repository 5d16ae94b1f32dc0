# The independent check

[`independent/`](../independent) was written from the brief, the README, `docs/` and the programs' output, without
reading the implementation or its checker. This is what those promise, and what the check found. After the last fixes,
at 55a0774, a second outsider compared the list with the documents again and repeated the check, unchanged.

## The promises

Numbers are those that the check prints. The verdicts are those on the final code. Of the earlier runs, one
[broke promise 9](#failures-seen).

| | promise | made in | how it is judged | run 5, on one machine | run 6, on twenty |
|---|---|---|---|---|---|
| 1 | A confirmed payment survives the loss of two sites or their disks, and a power cut at all five. Its inputs are gone and its outputs can be spent at once. | brief, README, guarantees 1 | Every coin that should be unspent is read at the end, with a sample of the spent. The last audit's count of coins must be exact. | kept: 406,959 confirmed; 41,392 unspent and 312,457 spent coins read | kept: 3,042,163 confirmed, 1,808,171 before all five sites lost power; 166,148 unspent and 401,866 spent coins read |
| 2 | A coin is consumed at most once. Rivals lose, and a replayed mint is a double spend. | brief, README, guarantees 2 | No coin is in two confirmed payments, and none that was never made is in one. | kept: 1,180 winners, 10,620 losers; 628 sent ten times at once; 395 replayed mints | kept: 3,630 winners, 32,670 losers; 1,761 sent ten times at once; 300 replayed mints |
| 3 | Nobody is rejected for losing a lock, so a race has a winner. "Expired" is never said early. | guarantees 2 and 4, protocol | Each rejection needs a confirmed rival already sent, a coin never made, or a passed expiry. | kept: 12,675 rejections | kept: 39,269 rejections |
| 4 | No invalid or stale payment is confirmed, and no valid one called invalid. A forged copy does not harm the true one. | protocol, guarantees 4 | Forged, stolen, unbalanced and repeated inputs, and mints without the issuer. | kept: 808 invalid, 198 stale | kept: 2,411 invalid, 596 stale |
| 5 | A payment takes effect at one instant before its confirmation, or never. Look-ups are linearizable. | brief, guarantees 3, protocol | Every read narrows the instant of the payments that made and spent its coin. | kept: 523,492 reads, 9,075 of them in mid-payment | kept: 889,392 reads, 26,934 in mid-payment |
| 6 | Every audit finds minted less redeemed, and counts every order confirmed before it. | brief, README, guarantees 3 | The totals must also be those of the issuer's own orders. | kept: 105 audits, 42 in faults | kept: 69 audits, 12 in faults |
| 7 | Confirmations and rejections are final, at any site and any later time. | brief, README, guarantees 4 | All final answers to one payment agree. | kept: 275,725 repeats, 85,218 over a minute after expiry | kept: 350,514 repeats, 27,358 over a minute after expiry |
| 8 | Without a majority nothing is guessed. | brief, README, guarantees 5 | Nothing first sent in an outage is decided in it. | kept: 25,477 sent, none decided | kept: 137,743 sent, none decided |
| 9 | Doubt ends within 30 seconds of a majority's return, whether or not the client still asks. | brief, guarantees 5 | Every payment, even a refused one, is final within 30 unbroken seconds of majority. Abandoned payments' coins must be readable too. | kept: 46,297 open at a return, 713 abandoned; the last took 17.5 s | kept: 219,732 open at a return, 1,354 abandoned; the last took 5.8 s |
| 10 | Payments go on with three sites, and past a stalled shard. Wiped and old replicas rebuild themselves. A stream answers each payment once. | guarantees, operating, protocol | Confirmations during each fault; two sites to spare again within two minutes; no node ends unbidden. | kept: 9 faults, 12 recoveries, the slowest in 2.2 s | kept **in part**: payments went on in 2 faults; no recovery was watched |

`TestDoctoredRecordBreaksItsPromise` tells 33 lies, at least one against each promise, and each is caught.

### Promised, but not shown by these runs

- **100,000 and 170,000 payments a second, each within two seconds, with 800 million coins** and forty million
  wallets (brief). These runs were far smaller, and even so some waits passed two seconds. Guarantees calls that a
  target, where the brief demands it.
- **A leader that dies with 50,000 payments half committed** (brief). The check cannot see how many were.
- That a group keeps a leader with round trips of up to four seconds, and refuses new payments once a stall has left it
  67 million outcomes (guarantees 5). A shard that is slow, and not gone (brief).
- That a disk restored from a copy does not vote until three others are up. That an audit exposes money made with a
  stolen credential, or a replica that differs. That a locked coin's look-up ends in about three seconds (guarantees).
- Safety with wrong clocks, failed fsyncs, full or damaged disks, and repeated or reordered packets. That a group
  with three disks gone stays stopped. That a rolling restart keeps every payment under two seconds (guarantees).
- Outcomes kept for ever (tried for minutes), "too old to say", `TOO_EARLY`, `SHARD_FULL`, the size limits, most of the
  reasons for "invalid", unary `Submit`, gRPC, and the 100 ms heartbeat (protocol).
- Roles, revocation, rate limits, fair shares, scheduled audits, alerts and the sizing table (operating).
- What `/readyz` means, that `status` works without a majority, that only sealed outcomes grow without bound, that each
  link is mutual TLS, and that a node refuses a bad file or an exposed secret (operating).
- What the Go client, the wallet and the issuer's commands promise. The check uses none of them.
- That shards learn neither owners nor amounts, and that the demo works (README).

## The runs

Runs 1 to 5 were on loopback, on one 32-core machine that other work kept at a load average of 40 to 130.

| run | commit | arguments | payments | result | seconds in which the tester ran over 100 ms late |
|---|---|---|---|---|---|
| 1 | 20727b0 | `--rate 600 --seed 1` | 139,407 | all kept | 1 of 200 (by an earlier, more lenient measure) |
| 2 | 407a988 | `--rate 1000 --seed 2` | 215,064 | all kept | 4 of 192 |
| 3 | fd85f35 | `--rate 2000 --seed 3` | 543,049 | **9 broken** | 103 of 259 |
| 4 | fd85f35 | `--cluster --rate 5000 --duration 110s --seed 4`, then `check --faults` | 404,259 | all kept | 42 of 106 |
| 5 | 55a0774 | `--rate 2000 --seed 3`, as run 3 | 420,442 | all kept | 6 of 194 |
| 6 | 55a0774 | `--cluster --rate 20000 --duration 175s`, seed 318933611, then `check --faults` | 3,083,843 | all kept, 10 in part | 3 of 174 |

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
- This is the only run that can show a missing fsync, and it has one cut of all five sites, spread over two seconds.
- The outages' backlogs were lighter than the rate implies: 454,080 payments, 13% of those due, were skipped for want of
  a free coin.

## Failures seen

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
same way on slow links alone. The timeouts now [stretch](elections.md#slow-links), and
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
trial keys, the keeping of the authority coin and a stream's JSON have since been documented. Left at 55a0774:

- `docs/performance.md` and the README's figures were written after the last run, and this check has not read them.
  The README's "about a sixth of a second" agrees with runs 2 and 5.
- Guarantees 5 is narrower than the brief. It adds the time to load data to the 30 seconds, assumes round trips of
  under a second, and exempts a starved cluster without saying how to recognise one.
- The fields of `kestrel status --json` are not documented, nor is the form of `[nodes]` in `cluster.toml`.
- The check's relays depend on nodes accepting copies of `cluster.toml` whose ports differ, which no document promises.
