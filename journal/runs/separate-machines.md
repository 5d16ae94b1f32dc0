# Faults, recovery and growth on separate machines

2027-01-05, from f4573d5 on. Current. It replaces the figures in [the earlier record](faults-at-the-peak.md).

**This is not a record of every run.** More were made between 18d072b and c7a9cb3, the last of them a series at c7a9cb3, and their records were lost.
We still know one result. Two sites were lost three times in the middle of a move, at 170,000 a second, and the longest waits were **2.9, 6.3 and 2.09 s**.
The last was traced to one validator's gate, which refused payments wrongly. Commit cf40572 is meant to mend that, and was not measured when it was made.

**The machines.** Unless a run says otherwise, it had fifteen 8-core virtual machines, three at each site, with three validators a site, three coordinators,
six shards and 800 million coins. One more machine at each site generated load. The network was `reference`, with 1,500-byte packets. Traffic went through
tunnels on the machines' own cores, which carry about 800 Mbit/s. The machines shared their hosts, and we replaced none of them.

**The commands** are those of [the performance page](../../docs/performance.md#on-separate-machines). Each generator ran
`kestrel-lab bench --cluster FILE --site SITE --start-at T --workload payday --rate RATE/5 --duration D`, with `--follow` at all sites but one.
A run that included one of the five faults of recovery also had `--patient --dependent 0.1`. We made the faults with signals, and with the kernel's
traffic control and routing rules. "Loses power" means that the processes were killed, the machine fell silent and its files left the page cache. Unsynced writes
were lost only in the power cut under [growing](#growing).

In the tables, *later p99* is the worst second's p99 from 3 s into a fault until the next fault, so it includes the fault's end and the leaders' return.
A cluster is *whole* when every replica follows or leads, and is less than a second behind. Figures in bold miss a requirement.

## Runs that guided the work

### At f4573d5

These ran at 170,000 a second, and each fault lasted 30 s. No answer was wrong, and every audit balanced. Hosts took up to 15% of a machine's time.

| fault | longest wait, ms | later p99, ms | whole after |
|---|---|---|---|
| `two-sites` | 1,770 | **550** | 42 s |
| `cut-off` | 1,483 | **502** | 10 s |
| `late` | 1,663 | **538** | |
| `thin` | 1,760 | 322 | |
| `mute` | 1,229 | 339 | |
| `black-hole` | 1,364 | 370 | 15 s |
| `stutter` | 1,402 | 341 | |
| `slow-validator` | 903 | 395 | |
| `slow-disk` | 1,291 | 330 | |
| `wipe` | 1,221 | 395 | 197 s |
| `noisy`, with no election | 1,110 | 774 | |
| `mute` for 15 s at a second site, while the wiped one rebuilt | 1,801 | **602** | |
| `cut-off` for 15 s, likewise | 1,367 | **563** | |
| a ragged partition of two sites | **7,084** | **6,758** | 14 s |

- **The ragged partition was meant to be `cut-off`.** Each machine chose the victim for itself, just as leaders were changing, and they disagreed. So some machines cut off
  site c and others site d. That is still only two faulty sites, and 142,000 payments took over 2 s. Two shards were led for 10 s from a site that reached only two others,
  and one coordinator kept its leader for 1.3 s while 65,000 payments gathered. From then on we named the victim beforehand.
- **Four more faults struck a machine that led nothing,** so they show little: `starved`, `leaky`, `one-port`, and a `stutter` during the rebuild. No wait passed 0.8 s.
  A site that has lost the lead waits longer each time before it takes it back, here 50, 107 and 192 s, and our schedule had not allowed for that.

**`late-return` at 100,000 a second left payments in doubt for 42.0 s.** The backlog was gone after 54 s, with no eviction. Each replica's own reports show where the time went.

| seconds from the return | what happened |
|---|---|
| 0 to 24 | Each shard replica read its checkpoint of 4.4 GB on one core, at 170 MB/s. The disks can read over 3 GB/s, and five of eight cores were idle. |
| 24 to 28.5 | It built its indexes, again on one core. |
| 28.5 to 32 | Only now did it fetch the log that it had missed, at the speed of the links. The shards elected leaders. |
| 32 | All three coordinators changed leader for no good reason, since a follower had heard of a shard's new leader first. |
| 33 to 42 | The clients' resends grew from 74,000 to 370,000 a second in all, while the servers were 40% busy. The oldest payments were answered last. |

### At 84dcce8

This had new windows, and `peak_payments_per_second = 170000`, as all later runs do. The faults lasted 15 s, and `noisy` 20 s. No answer was wrong, and every audit balanced.

| fault | longest wait, ms | later p99, ms | |
|---|---|---|---|
| `noisy` | 998 | 640 | no election |
| `starved` | 444 | 290 | no election |
| `one-port` | 2,493 | 317 | the leader handed over after 1.4 s |
| `thin` | 1,731 | 368 | |
| `two-sites` | 1,341 | **573** | whole after 31 s; the slow seconds were those in which leaders returned to the first site |
| `burst`, at 100,000 a second | 1,079 | 214 | no election; the backlog was gone in 1 s |

### At 18d072b

Shards now loaded on all cores, and fetched the log meanwhile. `late-return` left payments in doubt for 16.4 s, and the backlog was gone in 23 s, with no eviction.
Those figures are from four of the five generators. We stopped the cluster too early, so the fifth never finished its last audit.

## Recovery at f32cb34

One run of 1,480 s at 100,000 a second held a `burst`, three of `late-return` and an `outage` of 30 s, in that order. All 148.6 million payments were answered, none wrongly, and the audit agreed with the books in 10.8 s.
**No leader was evicted.** Site c led every group before each fault, so the victims were c and b, and then d. Hosts took 2 to 9% of a server's time. Times run from the fault's end, or from the majority's return.

| fault | doubt ends after, s | backlog gone after, s | then watched for, s | relapses | later seconds with a p99 over 500 ms | longest wait, s |
|---|---|---|---|---|---|---|
| `burst` | 1.0 | 1 | 22 | 0 | 0 | 1.3 |
| `late-return` | 11.7 | 22 | 277, and 60 more | 0 | 3 | 22.3 |
| `late-return` | 11.3 | 26 | 273, and 60 more | 0 | 5 | 21.4 |
| `late-return` | 12.9 | 28 | **271** | 0 | 2 | 26.4 |
| `outage` | 2.7 | 21 | **294** | 0 | 2 | 33.5 |

- **The watches were a little short of five minutes,** for lack of time. The "60 more" are the first minute of the next `late-return`, with two sites down. Those losses cost at most 1.27 and 1.34 s, and were no relapse either.
- The later slow seconds had a p99 of 511 to 598 ms. They were those in which shards' leaders returned to site c.
- The third site came back 30 s after the first two. In the `outage`, each generator's link was capped at about 180 Mbit/s, which was 2.5 times its traffic.
- **The first `late-return` was harsher than meant.** An earlier start had been void: its start time had passed, so no load ran and its kills and restarts came all at once. That left two shard replicas down at site b, and two at d.
  They were down during the `burst`. Those at d were started 4 s after c and b had vanished, so two shards had no majority for some seconds, and 683,000 payments waited up to 15.7 s. That was over 44 s before the third site failed.

## The peak at 7b8eaaf

This cluster was noisy. Over spells of 5 to 50 s, hosts took up to 32% of a server's time and 45% of a generator's. No answer was wrong, and the audit agreed with the books, in 20.8 s.

**One calm minute of `retail`** had a p50 of 128 ms, a p99 of **293 ms** and a longest wait of 1,388 ms. Without its first 15 s, the p99 was **196 ms** and the longest wait 452 ms.
One generator started and ended 10 s before the others, by our mistake, so only 50 s had the full rate. This minute had no audit of its own.

Then came 372 s of `payday` at 170,000 a second, with patient clients and dependent payments. **Of 63 million payments, 688,752 took over two seconds.**

| second | what happened | longest wait, ms | later p99, ms | evictions |
|---|---|---|---|---|
| 6 | `noisy` for 30 s | **3,922** | 3,533 | **3** |
| 42 | `two-sites` for 15 s | 1,396 | **534** | 0 |
| 115 | `cut-off` for 15 s | 1,577 | 493 | 0 |
| 166 | `late` for 15 s | 1,843 | **675** | 3, as intended |
| 220 | `one-port` for 15 s | 1,888 | 275 | 0 |
| 240 | `add-shard --count 3` began; at 251, with no fault, two machines lost their leaders | **3,298** | | **7** |
| 270 | sites c and b vanished for 8 s, while ranges were moving | **2,517** | **771** | 0 |
| 332 | with no fault, 6 s after the last leader had returned, four machines in turn lost their leaders | **10,481** | | **15** |
| 345 | c and b vanished again, before that backlog was gone, and when a and d led some groups | **4,748** | **1,133** | 0 |

The run ended before the change could finish.

**We do not know the cause of the unwanted evictions.** Each time, all the leaders on one machine were evicted within about half a second, though they are separate processes. No fsync was slow, and no server was over 80% busy.
During the move, those machines had just been sending 610 to 725 Mbit/s, which is near what a tunnel carries, and each successor then took on as much with a backlog. So a full link is likely there, but not shown.
Under `noisy` the machine sent only 420 Mbit/s, its host took 1%, and the first 25 s had no wait over 1.1 s.
Neither `noisy` nor a move cost an eviction at 84dcce8, nor did the move at e0aeabf. The windows, the size of batches and the transport had all changed since.

### Three commits on the same machines

To look for a regression, we ran three commits in turn on one new set of machines. These happened to be quiet: hosts took at most 7% of a server's time, and mostly 1% or less.
Each run had the same load, with `noisy` for 30 s and then the first 47 s of `add-shard --count 3`, or 70 s with 800 million coins. No answer was wrong, and the audits balanced.

| commit | million coins | evictions | longest wait under `noisy`, ms | in the move, ms | a leading machine's mean traffic in the move, Mbit/s |
|---|---|---|---|---|---|
| f32cb34 | 100 | 0 | 1,227 | 817 | 483 to 505 |
| 7d78b9a, with the new windows | 100 | 0 | 1,244 | 822 | 483 to 506 |
| 7b8eaaf, also with shorter batches and parity | 100 | 0 | 1,128 | 735 | 547 to 576 |
| 7b8eaaf | 800 | 0 | 1,019 | 681 | 569 to 590 |

**The evictions did not come back, but that does not explain them, and the run above stands as a miss.** On quiet machines 7b8eaaf is no worse. It does send about 14% more, which leaves less room on a tunnel whose cores the host is taking.
We have not compared the commits on noisy machines. In the first run of 7b8eaaf, one coordinator's leader returned to site c just as `noisy` began.

## Growing

### With 800 million coins

This ran at 84dcce8, at 170,000 a second for 900 s, with one set of books. `kestrel change add-coordinator --count 2` took 10 s, and `add-shard --count 3` took 883 s, of which the last 18 had no load.
The p99 was 235 ms, the worst second's p99 458 ms, and the longest wait 980 ms. There was no election and no wrong answer. Thirteen audits balanced and agreed with the books. One took 22 s, and the others 8 to 11 s.
A replica of an old shard fell from 5.15 to 3.75 GB.

We added one print statement to that build, to time the background check of a shard's memory. With 134 to 97 million coins in a replica, each of the eight rounds that we read took 479 or 480 s.

### Through faults, with 100 million coins

This ran at 18d072b, at 170,000 a second for 340 s, with patient clients. Both changes finished, in 15 s and 210 s. Every payment was answered, none wrongly, and nine audits balanced.

| when | longest wait |
|---|---|
| two sites vanished for 30 s while the coordinators were being added | 1.6 s |
| two sites vanished for 30 s while ranges were moving | **2.9 s** |
| all fifteen machines lost power and their unsynced writes while ranges were moving, and started 5 s later | 17.3 s |
| the load stepped from nothing to the peak | 1.96 s |

We do not know the cause of the 2.9 s, since the power cut took the logs of those seconds. New leaders were in place within a second, and they retried thousands of payments for two seconds more.
At the first step, hosts were taking 33 to 44% of the leading site's time, and leaders handed over because they delivered too little.
An earlier start of this run was abandoned after 17 s, because the generator that gave the operator's commands had not started.

### From one shard and one coordinator

This ran at f4573d5, with 40 million coins, on 4-core machines. At first each site had one machine, with a validator, a coordinator and a shard. Under a load of 90,000 a second,
`kestrel change add-validator`, `add-coordinator` and `add-shard`, each with `--count 3 --hosts FILE`, put the same on three more machines at each site. They took 5, 9 and 490 s.
Each rate below was held for 15 or 20 s, and 300,000 for 45 s.

| payments a second at first | 40,000 | 50,000 | 60,000 | 70,000 | 80,000 | 95,000 | 110,000 | 125,000 | 140,000 | 160,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99, ms | 298 | 392 | 259 | 293 | 250 | 258; 277 | 325 | 342 | 378 | 1,267 |

| payments a second when grown | 170,000 | 220,000 | 280,000 | 300,000 | 330,000 | 375,000 |
|---|---|---|---|---|---|---|
| p99, ms | 301 | 238; 238 | 264 | 275 | 315 | 336 |

So the highest rate with a p99 under 300 ms rose from 95,000 to 300,000, which is 3.2 times. We tried 300,000 last, having seen the rates on either side.
The steps are short, and a host took up to 22% of one machine's time, so the figures are noisy, as that for 50,000 shows. No answer was wrong, and the audits balanced.

For the first 260 s of the change the p99 was 299 ms and the longest wait 1.2 s, at the four sites whose records we kept. **Then we overloaded the cluster by mistake.** We had guessed that the move would be over,
and raised the load in steps to 375,000 a second while the first shard still held three fifths of the coins. Its leader's link was full. Over five million payments took more than 2 s, there were four evictions,
and one site's generator gave up 31,501 payments after 45 s. The move went on, and finished in the idle minutes that followed. A move carries about 26 ranges a second under load however small they are,
so spreading few coins takes nearly as long as spreading many.

### Two sites lost in the middle of a move

This ran at e0aeabf, with 100 million coins, at 170,000 a second for 270 s, with patient clients. Six shards became nine in 187 s. Meanwhile sites c and b vanished three times, for 8 s each time.
Site c led every group before each loss. No answer was wrong, the audit agreed with the books, and no leader was evicted. Hosts took up to 4% of a machine's time over the run.
**Of 45.9 million payments, 899 took over two seconds.**

| | first loss | second | third |
|---|---|---|---|
| all groups have new leaders after, ms | 630 | 650 | 600 |
| longest wait for providers at the sites that stayed, ms | 1,168 | 1,369 | 1,138 |
| longest wait for providers at the lost sites, ms | **2,128** | **2,269** | 1,904 |
| p99 of the second in which the sites returned, ms | **845** | **838** | **794** |
| worst p99 while the leaders returned, ms | **550** | 490 | **566** |

So the elections were quick, and the time went in the clients that had lost their own site. They caught up at only 1.3 times their usual rate, while the servers were under 60% busy.
After the second loss, validators also refused 24,000 of one provider's payments as overloaded. When the sites returned, those clients each put about 10,000 payments on their restarted validators,
which held them for 0.8 s. The slow seconds of the leaders' return were those in which three or four groups handed over.
