# Testing the restart rule

2027-01-08. Current.

The rule says that an election or a commit needs three proven voters, or else all five sites. Its prototype passed 900 seeds of the simulator while it had three flaws that lose payments.
The simulator had no clone, no revert without a reboot, and no disk that comes back. This entry says what we added, whether it can fail, and what it found.

## Seed 8082001429

It reported an entry committed on two disks. Three disks held it, and the checker had missed a write that was in a backup: see [bug 233](bugs/233-checker-missed-a-write-in-a-backup.md).

## The faults

The bound is the rule's own. At most two sites of a group are stale at once, and any other fault may strike beside them. A site stays stale after its clone or stand-in has gone, until it has committed all that existed then.
More sites may be stale only in two scenarios, in which the true disks come back.

| fault | seeds of 1,000 in which it really struck |
|---|---|
| a revert with a reboot, and without one | 173 and 97 |
| a restored backup with a reboot, and without one | 186 and 96 |
| a block-level clone, and a file-level copy, beside its original | 162 and 111 |
| a clone parted from its original after it had joined, and before | 122 and 98 |
| an original that wakes beside a clone which has its durable anchor | 42 |
| an original that takes over from a proven clone, and a clone that replaces its original | 126 and 85 |
| a clone after a word that an uncommitted entry had dated | 50 |
| a true disk that comes back, and one whose stand-in had joined | 164 and 28 |
| three to five sites without their true disks | 62 |
| one revert beside two empty directories | 24 |
| two of an entry's three holders reverted | 28 |
| a move whose new host is given a copy | 90 |
| a true word for an unproven replica | 295 |

Each seed draws its anchors: all durable, all in memory, or mixed. A seed costs 2.05 core-seconds, against 1.98 before.

After the healing an operator gives true words, but only where the rule waits for one: while two sites stay faulty, or after a voter has lost its disk. Five sound sites must do without it.
A clone with a copied durable anchor is outside the promise until its nonce commits. So its original wakes only if the clone has joined within 900 ms.

## Can it fail?

On the prototype, 5 of 200 ordinary seeds lost a committed entry, and six more failed over a move's copied directory. The rest of this table names the scenario with `--with`.

| what was wrong | seeds that failed |
|---|---|
| the prototype: an empty disk completes the five | 6 of 40 |
| the prototype: a clone with a durable anchor is never fenced | 12 of 40 |
| the prototype: a true word defeats the fence | 1 of 40, and 2 of 120 |
| an unproven replica counts | 5 of 40 |
| the anchor is not compared with the log | 4 of 40 |
| four sites decide | 4 of 40 |
| no fence at all | 16 of 40 |
| a replica adopts any nonce | 15 of 40 |
| a fenced vote counts | 4 of 40 |
| a durable anchor is used at once | 4 of 40 |
| three barred directories decide | 1 of 80 |

The last is weak, since it needs all five on old copies. The model and a scripted test cover it.

Our wrong guess was that a partition would be enough to test the fence. Without the fence only 1 seed of 40 failed, because the peers remembered the clone further along, and so barred the original.
Now those peers usually restart first. We also added the check that a leader has every committed entry.

We then took every disk back to before a payment, so that the audit still balances. The checks of the logs saw the loss, but the clients' history did not: [bug 235](bugs/235-final-repeat-hid-a-lost-payment.md). Both now see a loss and a double spend.

## The model

`internal/lab/model` has the rule as it was built. That includes the fence by equality, the claims of a word or a durable anchor, nonce requests that name the nonce before, empty disks, and the anchor that keeps a true disk's record.

- Eleven searches, of 35 million states in all, find no harm.
- Each of 20 clauses is needed. Searches show that for 17, and scripted runs for three.
- Five limits do harm, as they should. One is easy to overlook: **one traceless revert beside two barred directories loses a payment,** since three of the five are not barred.
- All that takes 209 core-seconds and 1.2 GB.
- Six of the seven larger searches, of 95 million states, found no harm. We stopped the seventh, with two reverts, a clone and two entries, after about half an hour and 5 GB. The design's earlier model finished it, at 324 million states.

## Sweeps

| code | seeds | failed | why |
|---|---|---|---|
| 611cc38b, with the new faults | 200 ordinary, and 150 with those faults often | 1 | [234](bugs/234-old-directory-barred-the-true-disk.md) |
| the same | 1,000 from 39010000, and 392 from 39020000 | 3 | 234, and [236](bugs/236-scrub-took-a-new-bar-for-damage.md) twice |
| 96dfcad7 | 434 from 39030000, with those faults often | 0 | |
| 74b9c401 | 2,500 from 39100000 | 3 | [237](bugs/237-checker-took-a-whole-log-for-forgetful.md), [238](bugs/238-leader-pushed-a-long-uncommitted-end.md), [239](bugs/239-ready-before-its-bar-was-lifted.md) |
| 74b9c401 | 24 with `--fault each` | 0 | the longest wait was 1.37 s |
| 85c62a8b | 1,453 from 39102500 | 3 | [240](bugs/240-follower-repeated-old-blame.md), and two faults of the simulator |
| d6f3b475 | 127 from 39200000 | 0 | |
| drafts of [three new faults](bugs/326-simulator-seldom-reached-three-planted-bugs.md) | 60 from 1 with `strand-a-swap`, 100 from 39300000 with `lose-two-sites-in-a-swap`, and 100 from 39310000 with `stall-a-pause` | 0 | |
| 52d0649d | 50 from 39320000 with `stall-a-pause` | 0 | |
| 52d0649d | 624 from 39400000 | 0 |  |

In seed 39103397 a clone with a new identity replaced a voter, and the simulated operator did not know that the word was due. In seed 39103776 a replica rightly stopped over a flipped bit while it made a report, and that stopped the simulator too.

No seed of these sweeps lost an entry or gave a wrong answer. They are not 5,000 clean seeds on one tree: about one seed in 600 found something, to the end.

## The planted bugs

At d6f3b475 and just after, their tests caught all 323 bugs that name only tests on a simulated clock. Another 25 must also fail three of the simulator's first 1,000 seeds.
Three of those needed [better-aimed faults](bugs/326-simulator-seldom-reached-three-planted-bugs.md). These are the thinnest margins that remain, at 52d0649d.

| planted bug | ordinary seeds that caught it |
|---|---|
| `stale-term-ack` | 3 of 274 |
| `checkpoint-reopens-paused-ranges` | at least 3 of the first 288 |
| `trap32-votes-need-no-witness` | 3 of 143 |
| `trap15-earlier-term-counted` | 4 of 158 |
| `install-keeps-conflicting-tail` | at least 3 of the first 110 |

A bug that one seed in 100 catches is missed after one change of timing in 370. At one seed in 200, it is missed after one change in eight.

## The rehearsal

Runs under load size their links and processors from a rehearsal. We measured a coordinator's bytes in eight of them, at 2,500 payments a second.

| seconds rehearsed | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| from the least to the most | 7.3% | 5.7% | 2.9% | 2.9% | 1.6% |

A rehearsal now has 40,000 payments, which is 16 seconds at that rate. It costs about five core-seconds, so a process makes one for each capacity, and keeps the result.
