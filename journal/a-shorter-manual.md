# A shorter manual

2027-01-10. Current. The long pages are those of a4a3336f.

## The problem

`docs/` had grown to 54,000 words. Each mended bug had added a sentence to the page on its subject, so rare cases stood between the steps that every reader needs.

## What we chose

We wrote each page again for a newcomer with a task. A step stays on the page if leaving it out can lose money or data.
What an operator needs only in a rare case went to the help of the command that they would then be running. Exact rules and limits went to the journal's file on that subject, under "Details from the manual".
We cut what a command says by itself, such as the reason for a refusal.

We did not shorten sentences to save words, since the pages were already too dense. Nor did we move pages to `docs/reference`, which would only have hidden them from the count.

## What went where

| page | to the help of | to the journal |
|---|---|---|
| operating | `node` (the anchor in memory, containers, units, logs), `anchors`, `archive`, `credential`, `credential limit` | [founding](founding-once.md), [name servers](dialling.md), [barred replicas](anchors.md), [damage](damage.md), [missing archives](history.md), [filling](late-archive.md), [health checks](test-payments.md), [turns to audit](audits-of-billions.md), [sizing](sizing.md) |
| changing | `change move-replica`, `change refound-map` | [jobs, removals and epochs](cluster-map.md), [moves](moving-a-replica.md), [new groups](moving-ranges.md), [retention](settings.md) |
| restore | `restore` (an expired authority, levels), `restore plan`, `restore fetch` | [the plan's notes, and time](restore.md), [the build's clock](founding-once.md) |
| backup | `backup run`, `backup verify` | [the store's contents and checks](backup.md) |
| security | | [revocations and audits](stolen-credentials.md), [floods and memory](doors.md), [checkers and tags](stamps.md) |
| upgrading | | [versions of wallet files](levels.md) |
| certificates | `authority replace` | [waits and refusals](certificates.md) |
| signatures | | [methods, and checks while running](avx2.md) |
| architecture | | [witnesses](two-witnesses.md), [windows and credit](credit.md), [the batch interval](spare-cores.md), [leaders](load-and-leaders.md), [a lost Prepare](hashless-admit.md), [nonces](anchors.md), [volumes](late-archive.md), [connections](connections.md) |

The steps for a backup under systemd moved from the page on installing to that on backups. Alerts that have one remedy now share a row.
The changelog's unreleased part has every upgrade step in two tables, and no longer lists each change of tuning.

## The pages for users and for writers of clients

| page | to the help or the comments | to the journal |
|---|---|---|
| known issues | | [every open bug, with its test](bugs/open.md) |
| guarantees | | [the tests of the limits](bugs/open.md#tests-of-the-limits-that-no-fix-removes), [repairs and marks](damage.md#the-rules-in-full), [checks of memory](a-replica-that-lies.md#the-checks-in-full), [the time to catch up](bugs/661-a-group-waits-for-a-lagging-replica.md#the-sum-in-full), [waiting for an audit](audits.md#how-long-a-caller-waits) |
| protocol, format 3 | `provider.proto`: checking a roll, advice for streams, hints, limits on what is open, the price of traffic, extra outputs, tickets | |
| wallet | `wallet accept`, `check`, `create`, `mirror`, `receive`, `request`; the package's comment, on how an old copy shows | |
| service | `wallet pay-list`, `serve`; `wallet.proto`: limits, strict JSON, delivery, lists that overlap | [the benchmark](service-speed.md#how-to-repeat-the-runs) |
| bank | `wallet.proto`: controls | [tables, snapshots and files that are ahead](log-in-postgresql.md#what-a-bank-may-meet) |
| issuer, retail | `issuer expect`, `report`, `sign`; `wallet reserve`; `wallet.proto`: owners with devices | |

The guarantees stayed the longest of these pages, at 3,000 words. We had aimed at 2,300, and could not get there without dropping a promise or one of its conditions.
A client's author now needs the schema beside the protocol's page. The glossary lost the terms that only one page uses.

## A second reading

A reader who had written none of the pages compared thirteen of them with the long ones.

**Four promises had become stronger than the code.**

- "Expired" lost its condition about three clocks that are set back.
- The 30 seconds lost the condition that three replicas are proven.
- The operator's page promised that any three sites resume, without the condition about anchors in memory.
- A replica was said to notice the removal of its log. It notices only that of the file which it is writing.

**Several promises had gone,** and are back: a restore from whole logs loses nothing, a checker's death fails no payment, a thief of an operator's credential takes no majority, providers keep their programs through an upgrade,
the client confirms only what its journal has, a bank answers only once two database servers have the change, and the wallet refunds no lost sale.

**Several warnings had gone,** and are back.

- Set the retention after a restore only once every wallet has rechecked.
- A site with one host runs its checker beside its validator.
- The default mirror is on the store's disk, and `OpenOrCreate` leaves the recovery phrase in a file. The page on installing used that call with no warning.
- `ErrReceived` can follow a crash in a sale that succeeded. The page had said only to hand nothing over.
- A change of leader can undo an attempt, and a question does not send the payment again.

The known issues had lost three ways to lose money when those moved to the guarantees' limits, though the README still named one. They are on the page again.
The full list lacked bugs 7200 and 1041, and filed two wrong answers under other headings. Every test that it names has the tag `findings`, and it names every such test.

### Following the pages

We ran the commands with the real programs, on one machine, at e835be8f, with no load and no faults but those named.

| page | what ran | what was wrong |
|---|---|---|
| README, wallet | the demo, a sale, keys, a refund, an old copy, a restore from the mirror | The format of a request lacked `provider`. |
| service | calls, a list, a statement, the feed | The first `curl` ran before the service listened. Its passphrase locked the user out of the demo's wallets. Nothing said how to pay a request. |
| issuer, retail | mints, a redeem, a list, the report, a change of holders, a phone, a reservation, a proof | More commands need `--wallet` in the demo. The phone's owner had a name that the service's page had taken. An order's life was not given. |
| protocol | a new client of 25 lines, for format 1 and plain calls | Nothing, but the names of `Info`'s fields and of the coins' states were only in the schema. |
| bank | two servers of PostgreSQL, a standby's takeover, a delivery, a cut-off | Nothing. |
| operating, changing, backup | `init` with real keys, bundles, the licence, `anchors`, credentials, `add-shard`, `node --check`, a backup with `verify` and `prune` | A replica refuses anchors on its data's device, and the steps did not say where the keys for S3 go. |
| restore | retiring, claims, the plan, the build, the fetch, the licence and `recheck`, with three sites destroyed | Nothing. |
| certificates, changing | a renewal, a coin key, a rotation of the authority, a drain, and a revoked replica's move | Nothing. |

No command lost money or gave a wrong answer. Every `kestrel` command and flag on the pages exists, and the table of alerts matches the rules.

### What was not checked

- Nothing ran under systemd, with S3, with anchors on a second device, or across two releases. Nor did the other changes, `authority replace`, `refound-map`, `vouch`, streams, format 3's bytes or the wallet page's Go code.
- We compared the defaults, prices and most limits with the code's constants. We did not trace the two limits of a coordinator whose shard is away. Many of the guarantees' times, such as ten seconds for three sound sites, are no constant, and only the fault tests judge them.
- No measured figure was measured again. The waits in the known issues are from runs of earlier commits, and some may have been mended since.
- The pages on architecture, evaluating, format 3, terms, installing and signatures were read, but not compared with the long ones. The known issues were compared only with the full list.
