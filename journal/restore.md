# The restore

2027-01-08. A group that lost three disks stopped for good, though [a backup](backup.md) had nearly all of it. This is what was built after [the review](restore-review.md),
and where it differs. [The manual](../docs/restore.md) has the steps, and [the traps](traps.md#backup-and-restore) their tests.

## The join streams

Ten minutes of the peak are 102 million payments, so none may stay in memory. Each stage below has its own goroutines, and a bounded queue before it.

1. Each group's log is replayed by its real state machine. A *follower* of it notes what became of each batch, and hands the batch on once it has closed.
2. One goroutine pairs a coordinator's batch with its shards' parts. It reads a shard's log only until that has the part, or its horizon has closed the batch.
3. All cores join the shares into payments, read their values and check their balance.
4. One goroutine applies them to the coins. A payment whose input is missing waits under that hash.
5. Each home stores and seals its outcomes, through the `decide` of a running coordinator. So whatever an order does to the ledger is carried over.

Claims are read afterwards. Nearly all have an outcome by then, so only the rest are verified, by the validators' own checker.

| coins | payments | `build` | `fetch`, five sites |
|---|---|---|---|
| 10 million | 10.2 million | 11.1 s | 3.1 s |
| 30 million | 30.6 million | 30.6 s | 6.7 s |

Those are one run each of `kestrel-lab drill restore-time --coins N --payments N`, on 18 cores, with two coordinators, four shards and a store in the page cache.
A line through them gives 2 minutes for the bound's 100 million, against the 5 allowed. With no flags the command measures that. Its logs are made up, and it has no claims.

In drills at 2,000 a second, payments resumed after 5.5 to 6 s. With all five sites destroyed and `--no-claims`, the last 1.4 s of confirmed payments were lost. With claims, no drill has lost one.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| Who lets a replica be a founder, once (B24)? | Its peers, as at genesis. Also, only the first fetch of a replica has its state. | The map, as the review proposed. Its own replicas come from the same bundles, so they could be founded again too. The price is that a group first needs four sites. |
| May one build again, as for a late claim (B3, B26)? | Until the first fetch. Each build gets one fate, `fetched` or `dropped`, by a write that fails if there is one, in the store and in `offline/`. | One build only: a slip in the flags would then need a whole second restore. |
| What if a provider never had an answer? | It claims the payment as `unanswered`, which is redone only if a log proves it, or a confirmed payment spent its output. | Leaving it out loses the confirmed payments of its payee, who may have asked for itself. Redoing them all revives rejected ones. |
| Does the client keep a journal? | Only with `Config.Journal`. | A library cannot choose a directory for its caller, and the wallet has the bytes already. |

`retire` needs `--for-good` since it cannot be undone, and `--lost-disks` since an empty directory may only be a missing mount.
`--destroyed`, `--vouch`, `--distrust` and `--choose` each give the plan a fact that no file can prove, so none has a default. `--base`, `--end-before` and `--from-build` set data aside, which the
command never does unasked. `fetch --archive` needs a file system that only the operator can name. None of these has a gain in speed to measure.
`sim --restore` is apart from the ordinary runs because it ends amid the faults, and so does not check healing.

## What went wrong

- The first draft took a confirmed share with no Admit as a rival of every claim on its inputs. If the share had no outputs, it so refuted its own payment's claim.
- The first drill of a second restore failed. `retire` tripped over the directories that the first had left on the same hosts.
- Two seeds of the simulator failed through faults of its own. In 56 its stand-in for the backup forgot a removed shard's log, and the restore rightly refused the base.
  In 327 it demanded an audit while a tenth of all frames were lost, which no other run does. Both were mended, and about 1,000 seeds then passed.

## S3, rotations and many claims

2027-01-08. None of these found a fault in the restore.

- A drill of three lost sites restored from SeaweedFS, after a whole rotation of the authority that followed the backup's first base. It is now a test.
- Two more restored from a directory after the first step of a rotation and after the second, and then finished it in the new cluster. `authority replace` was not tried.
- `drill restore-time --claims N --old-claims M` adds one provider's file, of payments with one input and one output. These are single runs on one core with IFMA, with 100,000 coins.

| claims | build |
|---|---|
| none | 0.2 s |
| 20,000 that the logs lack | 0.5 s |
| 200,000 that the logs lack | 4.0 s |
| 2,000,000 that were settled long before | 12.7 s |

So the five seconds that a backup may lack at the peak would cost 16 core-seconds. The hour of claims that the manual asks for would cost about an hour of one core, in the plan and again in the build.
Files are read side by side, but each by one core, and twice. The first reading showed no progress, and now does.

## At full size

At f496aaf8, on a quiet machine of 32 threads, 100 million coins and 102 million payments were built in 239.4 s and fetched in 26.0 s. A tenth of each took 14.6 and 2.9 s.
These are single runs with no claims. Ten times the input took fifteen times as long, and we have not found why.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

| the plan says | do this |
|---|---|
| a log may lack its end | Get the claims of every provider that it names, since the time that it gives. It also names one whose file begins too late, was written before the nodes were retired, or does not say. It cannot know that a provider has left out a whole wallet. A payee lacks the bytes, so a silent provider takes its customers' payments back. |
| replicas have lost their anchors | If their disks never went back to a snapshot, add `--vouch SITES`. |
| a claim is redone only if you choose it | Ask the providers, or for an order the issuer, whether it was confirmed. If so, add `--choose ID`. No build leaves out a change of issuer that is claimed as confirmed. |
| claims are redone on their providers' word | Read them. The logs can neither prove nor refute these, so a false one can revive a payment that was rejected in the lost seconds. |
| payments rest on one replica's word | If that host may be stolen, add `--distrust NODE`. |
| the cluster's time was ahead of the backup's clock | A backup of 1bac1a95, or one that had heard fewer than three sites since it started, does not say which was wrong. Look at the clock of the backup's host, and add `--backup-clock-behind 30m`, or `0s` if that was right. |
| a build is refused | Retire or destroy three replicas of each group that it lists. |

`fetch --host` fetches one at a time. Only one bundle ever gets a replica's state; fetched again, it is empty and copies its peers'. With `--archive DIR`, old outcomes go to folders in `DIR`, which the coordinators' hosts need at that path. For an archive in S3 they travel in the bundles, and move once the nodes run.

The cluster's time starts one admission window after the build, so that no older payment can settle. Each coordinator waits until its own host's clock has reached that, so no deadline passes early. One that falls in the outage has passed.
If anything may be lost, a payment of that time which the ledger lacks is rejected with `REASON_LOST_IN_RESTORE`, and not as expired.

An unanswered payment is redone only if the logs prove it, or a confirmed one spent its output.
