# Quick tests for everyone, and the rest in CI

2027-01-05, at 8e34e9f. Current.

**Problem.** `go test ./...` is the README's second command. On two cores of a busy machine it took 13 minutes and 16 GB, and two of
the chaos tests failed. CI ran its steps one after another, and drew its seeds at random,
so a run that failed could not be repeated from its commit.

| package | processor time before, s | what became of it |
|---|---|---|
| `lab/attack` | 349 | All of it is long. |
| `lab/chaos` | 281 | All of it is long, and the rolling restart is timed. |
| `lab/scale` | 162, and 16 GB | The two hostile loads are long. |
| `cli` | 154 | The changes to a running cluster, and the second test of the demo, are long. |
| `replica` | 105 | Most of it stays, since it is made of many small tests. |
| `lab/story`, `lab/bench`, `shard` | 86, 49, 25 | Their slowest tests are long. |
| `replica/transfer` | 11, and 3 GB | One test is long. |

- **A build tag, and not `-short`,** because the plain command must be the quick one.
- **CI finds the long tests by listing the tests with the tag and without.** A list kept by hand would lose one sooner or later.
- **A test that ran with the race detector still does,** by the tag `long || race`. New long tests run without it unless they ask,
  since it makes a node several times slower.
- **Each long test has a process of its own.** Most of them wait on a cluster, and one package's tests would otherwise run in turn.
- **Steps that only compute run at the lowest priority** beside the real clusters. Giving each kind half of the cores would leave
  the clusters' half mostly idle.
- **The seed is the start of the tree's hash,** and not the commit's, so that rewording a commit cannot buy another seed.

The scripts in `internal/lab/stalls` each reproduce a stall that the outside trials found. Those whose defect is still open are
listed in a file, and skipped. All of them have passed since, and the list is gone.

**Result.** With an empty build cache, on two cores that other programs were also using, `go test ./...` took 304 s. After four more
tests had moved it took 319 s, on a much busier machine. No test process had over 1 GB. It has not been timed on two idle cores.
