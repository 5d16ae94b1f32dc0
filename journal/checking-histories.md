# Checking a history

2027-01-04, at 3a21050. Current.

**Problem.** Half an hour at 20,000 payments a second is 36 million payments, and the simulator needs the same verdict
on thousands of small runs. A general linearizability checker searches over orders, which is hopeless at that size. We
did not try one.

**Choice.** Coins make the search unnecessary. Each is made once and spent once, so a confirmed payment has one instant,
and every look-up only narrows the interval in which that instant can lie. The history is wrong if an interval becomes
empty. Order comes from the position in the history, never from a clock.

The check is sound but not complete. A coin read as absent, while both its maker and its spender are in flight, could
be on either side of its life, and that look-up is ignored.

**Final reads.** Looking up every coin ever made would take longer than the run. Instead every coin that should be unspent
is read, and the last audit must count exactly that many. No spent coin can then have come back.

**Cost**, on a shared 32-core machine at a load average of about 90:

| history | file | time to check | peak memory |
|---|---|---|---|
| 0.74 million confirmed, 0.41 million look-ups | 12.6 MB | 1.5 s | not measured |
| 2.65 million confirmed, 1.76 million look-ups | 52.5 MB | 8.9 s | 633 MB |

By proportion, 36 million would need 0.7 GB of disk, two minutes and 9 GB. `BenchmarkLongHistory` took 0.68 µs a payment
at 2 million and 0.98 µs at 20 million.

**Testing it.** One honest history has marked places where it can lie, each with the rule that must catch the lie. The
first run of that test showed a look-up that flickered being reported as a lost coin.
