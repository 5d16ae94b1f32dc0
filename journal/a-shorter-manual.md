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
Nobody has yet written a client from the shorter pages: the independent check's client was written from the long ones.
