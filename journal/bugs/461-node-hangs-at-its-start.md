# 461. A node sometimes hangs before its first line of log

Open. 2027-01-08. No answer is wrong.

## How it showed

In each of two runs of CI, one fresh cluster was not ready after a minute. At 26a65e7d the node was `map-0-a`, and its log was removed with the test.
At 43b71af3 it was `checker-0-b`, whose log was empty while the other 39 nodes were ready. Both ran at the highest priority on a full machine. No run up to 666a45d8 showed it.

## What we tried

None of these hung: 13,000 starts of that cluster's checkers alone, 150 starts of whole clusters on the busy machine, and 800,000 changes of `GOMAXPROCS` beside the system calls that a node makes just then.
We found no lock on the way to the first line that another goroutine could hold, and no test that signals a stale process id. The node's second `exec`, in `RelaxTimers`, has not been ruled out.

Later, 18,000 more starts of a checker at the highest priority did not hang either, though half were during a full CI. Nor did 20,000 `exec`s of a small program, many from a thread other than the first.
Two of about a hundred benchmarks on another machine ended in such a dump of goroutines, which was not kept. One dump ended inside the node's command.

## Next

A local cluster that does not become ready now has each silent node print its goroutines, and quotes that in its error.
