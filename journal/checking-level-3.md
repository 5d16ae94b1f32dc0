# Checking level 3

2027-01-10, at 7c7205e6. Current. The check was made from outside, in 25 minutes, by someone who wrote none of the code.
It followed the coordinator's lots, level 3's columns, hints, turns and directory, the client's new journal and streams, and the API's new server and `SubmitMany`.

**No run showed a lost payment, a coin spent twice, a changed answer or an audit that did not balance.** Runs 2, 3, 5 and 8 failed, and [each is explained](#what-failed). Two seconds were missed.

## The runs

One cluster ran at a time, on six cores that the full CI was also using, at a load average of 170 to 460. So the runs judge answers, and say little about waits. Every seed was fresh, but run 9 repeats run 5's.
`I` is `go run ./independent --examine --chains --duration 1m`, and `B` is `kestrel-lab bank --sales 40 --owners 1000 --duration 21s`.
`--plain` is of 380ceeeb, which is not merged. It sends a quarter of all copies by `SubmitMany`, half of those with hints that are noise, and at the same moment their refs to any site.

| run | command | seed | confirmed | faults | result |
|---|---|---|---|---|---|
| 1 | `I --small --plan upgrade --kestrel OLD --upgrade-to NEW --rate 300`, from 1952eb96 | 681239938 | 34,055 | An upgrade by sites, a rollback, a reverted disk, two kills of all nodes, and a partition at level 3 | passed, with the plan unchanged |
| 2 | `I --plain --plan rehearsed --rate 300 --log-kept-bytes 1048576` | 899976927 | 93,816 | Kills, pauses, partitions, a kill of all nodes, two sites wiped, two rolled back, and a rolling restart, with two coordinators | **failed** |
| 3 | `I --small --format3 --plan move,restore --rate 100` | 183573929 | not counted | A moved replica, a shard that is called off, and the first step of a restore | **failed** |
| 4 | today's `kestrel-lab chaos --cluster --rate 400 --duration 55s`, which uses the Go client, against nodes of 1952eb96 | 786295274 | 22,608 | Two sites killed, two paused, and all killed, with no delay between sites | no violation, in 40,848 look-ups and 328 audits |
| 5 | `B --fault lose-instance` | 2764350342 | | | **cut short** |
| 6 | `B --fault lose-database` | 990578491 | 38 sales a second | Each bank's primary freezes. | none lost, paid twice or undelivered, and the books agree; longest 2.9 s |
| 7 | `B --fault two-sites` | 2909859108 | 38 sales a second | The two sites that lead most are cut off. | the same; longest 4.7 s |
| 8 | `I --plain --small --format3 --plan restore --rate 150` | 74039995 | 16,428 | Three sites destroyed, and a restore with true and false claims, whose commands were killed 61 times | **failed** on one wait; 10,249 confirmations were given again, and none was taken back |
| 9 | as run 5, with more time | 2764350342 | 38 sales a second | Each bank's writer is killed, and its files are removed. | as run 6; longest 4.7 s |
| 10 | `I --plain --small --plan move --rate 300 --log-kept-bytes 1048576`, **at c2166d18,** whose leaders repeat their latest confirmations | 596668096 | 41,303 | A moved replica and a shard that is called off, under random faults and a kill of all nodes | passed |

In run 1, finalising was refused while three sites had the old program, and again just after all nodes had been killed. It then passed under load, and the old program exited with 78.
So the level rose just after the faults, and not amid them.

## The promises

They are those of the brief and of [the guarantees](../docs/guarantees.md) that these changes could break. The numbers are [the second checker's](../independent/README.md) rules. Run 2's column is for its corrected record.

| promise | what could break it | rules | 1 | 2 | 8 |
|---|---|---|---|---|---|
| A confirmed payment survives the loss of two sites. | lots, and columns in the logs | 1 | kept | kept | kept |
| A coin is consumed at most once, and one of valid rivals wins. | votes as bitmaps | 2, 3 | kept | kept | kept |
| Nothing invalid is confirmed, and no answer depends on a hint. | hints | 4 | kept | kept | kept |
| A payment takes effect at one instant or never, and look-ups agree. | look-ups that share entries | 5 | kept | kept | kept |
| Every audit balances, and finishes. | lots, columns | 6, 23 | kept | kept | kept |
| Answers are final. No site calls a confirmed payment undecided, and none is admitted outside its window. | lots, the server, `SubmitMany` | 7, 20, 21 | kept | kept | kept |
| Nothing is guessed without a majority, and doubt ends within 30 seconds. | the recovery of lots | 8, 9 | 12.6 s | 13.7 s | 11.8 s |
| Payments go on, replicas come back, and the status is true. | checkpoints of both levels | 10, 15 | kept | kept | kept |
| Three sound sites settle within ten seconds. | streams | 11 | 3.6 s | 4.7 s | 2.4 s |
| A payment that meets no outage settles within two seconds. | all | 12 | kept | **3.2 s** | **2.1 s** |
| An upgrade rolls, can be rolled back until it is finalised, and then shuts the old program out. | level 3 | 22 | kept | | |
| A restore with claims loses nothing. | columns in the backup | 25 | | | kept |

The examiner asks every site about each of its payments as soon as that is confirmed. In runs 1 and 2, 9,713 questions came within 100 ms of a confirmation, and 18,050 coins were read while a payment of theirs was under way.
In run 2, `SubmitMany` answered 89,857 payments, of which 43,798 had false hints, and 87,016 refs.

Run 4 tests that today's client works with the last release. The bank's runs test that a sale is paid once, that its receipt is delivered, and that the books add up.

## What failed

- **Run 2 broke rules 1, 2 and 4, through a mistake in `--plain`.** It recorded 82 answers of "settled" for forged payments. A forged copy has the ref of the honest payment that follows it, and `--plain` had asked by that ref.
  All 82 answered questions, and came after the honest twin had been sent. No invalid payment that was itself sent got a final answer. With those 82 booked to the twins, the same record keeps every rule but 12.
  `--plain` now asks nothing about invalid payments. The run was not repeated, and nobody else has yet checked this reasoning.
- **Run 2 missed two seconds** for 77 of 61,304 payments. 69 took up to 3.2 s, five seconds after a bare majority had restarted, and 8 took up to 2.5 s as two sites were killed. The load average was 223 and 288. Neither was traced.
- **Run 3 could not restore, since the two plans do not combine.** `restore` retires a site from its first host's directory, and `move` had taken a coordinator from there. `restore retire` rightly refused the empty directory.
  The cluster stayed down, and the run was ended by hand. So it has no final reads, and broke rules 1, 9 and 10. The rules on answers were kept.
- **Run 5 was ended by a limit of two minutes that was put on it from outside,** eight seconds after its fault and before any check. Opening the banks had taken 102 s, at a load average of up to 460, where the next runs took 13 to 16. That was not traced.
- **Run 8 broke rule 12.** One of 7,414 payments took 2.1 s with no fault, while an fsync took up to 423 ms. That was not traced.

## Not tried

- The brief's rates and its number of coins, and any wait on a quiet machine.
- Lost unsynced writes. A power cut here only kills processes.
- A move of ranges that runs to its end, a restore after a move, and a restore of a backup that has both levels.
- Two copies of a wallet that race for a turn, a wallet that goes from marks to turns, and a revoked bank.
- A restore from the Go client's new journal, true hints from a provider, and the clients of earlier releases.
- Anything after c2166d18, such as the later changes to the HTTP/2 server, the Go client, and the wallet's marks and turns.

## A second reader, on the broken rules

The explanation holds. All 82 answers were to questions, about 81 payments that had themselves been refused for their signatures. Each has one honest twin, which was sent at least 162 ms before, and settled.
Copies that a stranger signed share their twin's ref too, and gave 47 of the 82. None of the 1,134 invalid payments got a final answer when it was submitted.
