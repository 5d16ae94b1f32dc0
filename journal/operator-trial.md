# The manual, as a new operator meets it

2027-01-08. A second reading of [the certificates](certificates.md) and [the release](installing.md), by a model that wrote none of them.

The scripts were written from the manual and the commands' help, before any code was read. The code was read next, and bugs 580 to 591 were mended. Only then did the scripts run, and they found 592 and 593.
So the steps below passed on the mended program, and were never run on the first.

## What was done

Each cluster had one node of each role at each site, and its program came from the release's archive. Three clusters shared two cores, so the waits, of up to 4.7 s, say nothing of speed.
On loopback, ten directories stood for the hosts. `wallet serve` made about one payment a second, beside a backup and a console. The next release was the one in `internal/lab/nextlevel`.

| trial | steps | result |
|---|---|---|
| upgrade, on loopback | From bccdaaf2 by one restart. Checkers from a job's bundles. Two sites to the next level, and back. Four forward while one slept, `finalise`, and that one woken with the wrong program. A rotation. | All 491 payments were confirmed, and the audit balanced. The auditor of bccdaaf2 still worked. **The backup had stopped** ([593](bugs/593-finalising-stops-the-backups.md)). |
| certificates, on loopback | Two renewals. A rotation, with a site asleep through two steps. `replace`, `refound-map`, `reissue` and `finish`. New validators. | Of 392 calls to pay, only three failed, all during `replace`. The service, the backup and the console needed no restart, and the store verified. **The backup was called silent** ([592](bugs/592-running-backup-is-called-silent.md)). |
| five hosts under systemd | bccdaaf2 by its own manual, and the upgrade by the page's commands. Checkers, a rotation, and a host that lost its disk and all its credentials. This script came after the reading. | The audit balanced. The one site that took the page's earlier steps was stuck ([590](bugs/590-upgraded-host-lacks-the-target.md)). |

Once 592 and 593 were mended, a fourth cluster was upgraded and taken through `reissue`, and its backup stayed healthy.
Over 30 commands were mistyped or out of order, and each was refused with a reason. `begin`, `reissue`, `finish` and `finalise` were each killed three to six times, and then ran to their ends.

## What the reading found

| bugs | about |
|---|---|
| [580](bugs/580-operators-question-rejects-a-payment.md) | **A wrong final answer.** An operator's wrong expiry had providers told "rejected" for 8 of 10 payments that then settled. |
| [581](bugs/581-damaged-receipt-is-called-rejected.md) | a wrong answer to the operator |
| [582](bugs/582-reissue-admits-a-revoked-provider.md), [588](bugs/588-stolen-key-replaces-a-stolen-key.md), [591](bugs/591-revoked-holder-has-another-credential.md) | access that outlives a revocation or a replacement |
| [583](bugs/583-unpack-takes-a-node-back.md), [584](bugs/584-unpack-takes-another-hosts-bundle.md), [585](bugs/585-killed-step-spoils-a-bundle.md) | `kestrel unpack` |
| [586](bugs/586-rotation-cannot-go-on.md), [587](bugs/587-old-offline-directory-is-used.md) | lost and old keys |
| [589](bugs/589-monitor-displaces-an-operator.md) | the monitor, which could change and read nothing else |

Each has a test that failed before its fix. To keep the look-up by id, answers would have to carry their expiry, which costs every payment bytes. So it went.

Of the faults that operators had reported, all were mended but one: the limit on acknowledgements that never took effect was still there, and is now deleted. The full disks were not tried again; `deploy/hosts_test.sh` has them.
Seven new switches had no word on why they are off, and six lacked their gain or their use.

**Rough edges that remain.**

- A caller that ran once with its old credential holds up `authority status` until it calls again. That stalled the third trial, and the page now says so.
- A bundle that is unpacked twice asks for a restart, though nothing has changed. An old one also puts back the `cluster.toml` and the certificates that it has, unless a rotation has come between.
- `credential add` exits with 1 when it is repeated.
- With two hosts and no roles, `init` puts a shard beside the validator. The page now says so.

## The pause between sites

After a run with a wait of 9.5 s, `upgrade status` and the bench were given a pause of three seconds between sites. For the command that is harmless. For the bench it was a change of timing after a failure, and the test was not wrong:
the manual's plain restart waits only until two sites can be lost. So the bench has no pause again, also in a rotation.

`kestrel-lab bench --local --wan reference --workload payday --rate 170000 --coins 3000000 --duration 30s --change restart`, once each, on 18 cores with IFMA of a busy machine:

| | longest wait | over 2 s | CPU for a payment | cores that the host took |
|---|---|---|---|---|
| no pause | **23.5 s** | 2.4 million | 59 µs | 0.57 |
| the pause, on a later commit | 1.6 s | 0 | 44 µs | 0.14 |

No answer was wrong. Two such runs cannot tell the pause from the machine. But in the first, a site restarted every two seconds, the backlog grew from the first restart on, and the rate fell to a few thousand a second for seven seconds after the load had ended.
**That is not traced, and the pause may be hiding it.**

## Not tried

Any of the operator's steps under more than a trickle of payments, or with delay between sites. Anchors on a separate device. A rotation at the peak without the pause. A restore after a rotation.
`replace` after a thief has really signed a map. Two operators at once. A real Prometheus, S3, macOS and arm64.
