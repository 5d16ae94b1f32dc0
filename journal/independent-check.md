# The independent check

[`independent/`](../independent) was written from the brief, the README, `docs/` and the programs' output, without
reading the implementation or its checker. This is what those promise, and what the check found.

## The promises

Numbers are those that the check prints. The evidence is from runs 1 to 4, below.

| | promise | made in | how it is judged | runs 1, 2, 3, 4 | evidence in run 2 |
|---|---|---|---|---|---|
| 1 | A confirmed payment survives the loss of two sites or their disks, and a power cut at all five. Its inputs are gone and its outputs can be spent at once. | brief, README, guarantees 1 | Every coin that should be unspent is read at the end, with a sample of the spent. The last audit's count of coins must be exact. | kept in all | 200,894 confirmed; 41,873 unspent and 244,631 spent coins read |
| 2 | A coin is consumed at most once. Rivals lose, and a replayed mint is a double spend. | brief, README, guarantees 2 | No coin is in two confirmed payments, and none that was never made is in one. | kept in all | 1,250 winners, 11,250 losers; 402 replayed mints |
| 3 | Nobody is rejected for losing a lock, so a race has a winner. "Expired" is never said early. | guarantees 2 and 4, protocol | Each rejection needs a confirmed rival already sent, a coin never made, or a passed expiry. | kept in all | 13,376 rejections |
| 4 | No invalid or stale payment is confirmed, and no valid one called invalid. A forged copy does not harm the true one. | protocol, guarantees 4 | Forged, stolen, unbalanced and repeated inputs, and mints without the issuer. | kept in all | 795 invalid, 179 stale |
| 5 | A payment takes effect at one instant before its confirmation, or never. Look-ups are linearizable. | brief, guarantees 3, protocol | Every read narrows the instant of the payments that made and spent its coin. | kept in all | 507,668 reads, 8,330 of them in mid-payment |
| 6 | Every audit finds minted less redeemed, and counts every order confirmed before it. | brief, README, guarantees 3 | The totals must also be those of the issuer's own orders. | kept in all | 103 audits, 38 in faults |
| 7 | Confirmations and rejections are final, at any site and any later time. | brief, README, guarantees 4 | All final answers to one payment agree. | kept in all | 267,040 repeats, 80,389 over a minute after expiry |
| 8 | Without a majority nothing is guessed. | brief, README, guarantees 5 | Nothing first sent in an outage is decided in it. | kept in all | 12,964 sent, none decided |
| 9 | Doubt ends within 30 seconds of a majority's return, whether or not the client still asks. | brief, guarantees 5 | Every payment, even a refused one, is final within 30 unbroken seconds of majority. Abandoned payments' coins must be readable too. | kept, kept, **broken**, kept | 24,175 open at a return, 716 abandoned; the last took 14.6 s |
| 10 | Payments go on with three sites, and past a stalled shard. Wiped and old replicas rebuild themselves. A stream answers each payment once. | guarantees, operating, protocol | Confirmations during each fault; two sites to spare again within two minutes; no node ends unbidden. | kept in all | 9 faults, 12 recoveries |

`TestDoctoredRecordBreaksItsPromise` tells 33 lies, at least one against each promise, and each is caught.

### Promised, but not shown by these runs

- **100,000 and 170,000 payments a second, each within two seconds, with 800 million coins** (brief). The check
  prints its waits, but these runs were far smaller. Guarantees calls two seconds a target, where the brief demands it.
- **Synced to disk at three sites.** Killing a process loses no unsynced write. Only `--cluster`, with real power cuts,
  can show it.
- **A leader that dies with 50,000 payments half committed** (brief). Far fewer were in flight here.
- Safety with wrong clocks, failed fsyncs, full or damaged disks, and lost, repeated or reordered packets. That a group
  with three disks gone stays stopped. That a rolling restart keeps every payment under two seconds (guarantees).
- Outcomes kept for ever (tried for minutes), "too old to say", `TOO_EARLY`, `SHARD_FULL`, the size limits, most of the
  reasons for "invalid", unary `Submit`, gRPC, and the 100 ms heartbeat (protocol).
- Roles, revocation, rate limits, fair shares, scheduled audits, alerts and the sizing table (operating).
- That shards learn neither owners nor amounts, and that the demo works (README).

## The runs

All were on loopback, on one 32-core machine that other work kept at a load average of 40 to 130.

| run | commit | arguments | payments | result | seconds in which the tester ran over 100 ms late |
|---|---|---|---|---|---|
| 1 | 20727b0 | `--rate 600 --seed 1` | 139,407 | all kept | 1 of 200 (by an earlier, more lenient measure) |
| 2 | 407a988 | `--rate 1000 --seed 2` | 215,064 | all kept | 4 of 192 |
| 3 | fd85f35 | `--rate 2000 --seed 3` | 543,049 | **9 broken** | 103 of 259 |
| 4 | fd85f35 | `--cluster --rate 5000 --duration 110s --seed 4`, then `check --faults` | 404,259 | all kept | 42 of 106 |

Run 4 came before run 3. It had no link delay; two sites were killed for 15 s, and later three were paused for 35 s.
It skipped 151,232 payments for want of a free coin, as the load does in a long outage.

In run 2 the median wait was 149 ms. The slowest payment took 0.98 s with two sites killed at peak, 0.92 s with the
leaders killed and 1.00 s with them paused. With two sites cut off from the others, but not from the client, it took
2.5 s. After every node was killed and three sites restarted, payments took up to 4.8 s more.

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
`TestSlowClusterIsSlowNotStopped`, which failed before, passes. The check was not changed. Run 3 stands as a failure
until the check has been repeated on the fixed code.

**Faults of the check itself,** mended before runs 2 to 4. Neither had failed a promise.

- In run 1 the client kept choosing validators that were cut off but still responding, and one payment waited 8.5 s.
  It now leaves a site that settles nothing while others do.
- At 20,000 a second its locks formed convoys, and were split. It still fell seconds behind in five trials of 10 to 12 s
  without faults, using about 100 µs of processor time a payment. No rule was broken in them. No idle machine was to be
  had, so its ceiling is not known.

## The documents

The client was written from `docs/protocol.md` and worked at the first attempt. Nothing was plainly wrong. At fd85f35:

- `docs/performance.md` says only "Being measured", though the README, guarantees and operating send readers there for
  figures. The README's "about a sixth of a second" agrees with run 2.
- Guarantees 5 is narrower than the brief. It adds the time to load data to the 30 seconds, and exempts a starved
  cluster without saying how to recognise one.
- Nothing says where `--trial-issuer-keys` puts the keys, or in what form: `offline/issuer-N.key`, PKCS #8 in PEM.
- The fields of `kestrel status --json` are not documented, nor is the form of `[nodes]` in `cluster.toml`.
- The protocol gives only the first authority coin. No call finds the current one, and only the help of `kestrel mint`
  warns that it must be kept.
- `SubmitStream` has no example in JSON. That `reasons` are names, like `REASON_SETTLED`, has to be inferred.
- `cluster.toml` says that every host needs the same copy. Nodes accept copies whose ports differ, and the check's
  relays depend on that.
