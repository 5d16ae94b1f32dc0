# A second reading of the last cures, and of the client's steering

2027-01-10. The reader wrote none of this code. It covers what changed from a4a3336f to 0834a1ac, apart from the shard, the table and the audit.

## What was found

- **A doubtful sale could be shown as paid** beside a second coin ([7450](bugs/7450-a-second-coin-hides-a-doubt.md)). Mended.
- **Three "limits" have a cure,** and are known issues again. None of the cures was tried.

  | case | the cure | its price |
  |---|---|---|
  | [an old copy after a restore without its claims](bugs/4801-limits-of-turns.md) | Such a store is stale until it is accepted. | Each stops after a restore. |
  | [a list in which every line is edited](bugs/1004-edited-list-under-a-new-key.md#lists-of-any-age) | Compare addresses, unless `after` is given. | Every payroll must give it. |
  | [a coin that was reclaimed in lost history](bugs/805-forgotten-capture-is-called-rejected.md#cost) | Derive the reclaim from its token, as a capture is. | It helps only a payer who still has the token. |

  The arguments for 1460, 871, 834, 1821 and the rest of 902 hold. In each the system has the same input in the good case and in the bad, or the upgrade is the cure.
- **Two tests of claims had become laxer,** and are restored. [Changed tests](changed-tests.md) has every verdict.

## What was left as it is

- `init` now refuses a million payments a second on eight hosts of eight cores at each site, since twenty coordinators do not fit there. Ten still do, if they are asked for. No other of 72 pairs of a rate and a number of hosts changed its verdict.
- A store that stays open lists refunds by its last look, so another copy may since have paid one. `PayRefund` asks again, and the guide now says to use nothing else.
- By reading, a sale that is taken again can be closed by a turn that `Maintain` began just before. To sell twice, a copy must be made within that round trip, and the close must fall between two lines of the repeat.

## What held, by reading

- **A second validator's question** joins a request only if its whole ref fits, and after a copy's sender, which keeps its place in the frame. It gets just the answers that the first asker gets. A charge for retries goes only to payments, so it is not charged.
- **Steering** changes only a nonce, before the signature. Any site takes any id, and the rule of two sites does not look at it. A lying validator can only move new payments to other coordinators.
- **`held_millis`** is bounded by the time that the call took, and by a failover. A liar can widen the window of questions until its answers are that much later. The value is written and read on one goroutine.
- **Bug 6501 and `sendMoved`** choose only order and streams. A site that has answered is still skipped when a batch is made.
- **A successor's patience** is cleared only while it is not slowing. The low speeds that slow leaders go on telling still end a chase.
- **The refusal of a fleeting home** touches only a client with no `StateDir` that sends a payment which its caller does not keep. Wallets keep theirs, and the lab's clients are stateless or name a directory. So no test, example or demo depends on the home's file system.
- **The survey of spare sites** runs only after a scrape, one at a time, with a deadline. A node of 1952eb96 takes it for a job's question, which can only delay its making way.

## Run 13 of the check

[That run](checking-the-final-code.md#what-failed) was judged again from its record. Each of the seven payments was sent at least 31 s before the end, and had only been told to try again.
With them booked as settled, rules 2 to 7 have no violation. So the record shows no wrong answer. It cannot show that the seven would have been called confirmed, since the run has no final reads.

## Runs

All had a home in memory, but for the simulated ones, and shared a few cores of a busy machine.

- **`independent --plan succession,restore --format3 --rate 100`, seed 745001, failed.** It kept every rule about answers, and lost nothing in the restore. It broke rules 11, 12 and 23: a payment took 14.7 s, and an audit lost its connection.
  Builds and tests shared its four cores, and its timer was up to 1.1 s late. That fits, but no wait was traced. It was not run again.
- **These passed.** The race detector on `wallet`, `client`, `sender` and `admin`. The long tests of `client`, `restore` and `replica`, eight of the commands' tests, three restore drills, and the restores of five released backups.
  So did the stories, but for those of flipped bits and extreme numbers. They and the tests of `replica` ran before the mends of 7201 and 7202. One drill was first cut short by the reader's own time limit.

## Not reached

The plans `restore-alone`, `restore-retired` and `retail`, and the three that CI runs. A home on overlayfs. The survey of spare sites on many machines. The mends of 7201 and 7202 were only read.
