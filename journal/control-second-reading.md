# A second reader's attack on credit and on the rule for slow machines

2027-01-10. By somebody who wrote neither. No wrong answer or lost payment was found. The real runs had three cores of a crowded machine, two coordinators and two shards.

| what was tried | result |
|---|---|
| Retail at 14,000 a second, which fills the cores, with no fault | 21 hand-overs to a "quicker" site in a minute, since slowness came with the lead. Mended: 0 or 1. 1952eb96 settled 165 a second in that run, and the new control 8,037. |
| The same, with and without the allowance for noise, in four pairs | With it the longest waits were 1.8, 1.9, 1.6 and 1.3 s. Without it they were 9.8, over 10, 3.6 and 6.9 s. It had been deleted, and was put back. |
| A coordinator whose leader is alive and settles nothing | All others stopped too, for up to 8 s, where they had waited 0.34 s. Mended (`TestACoordinatorThatSettlesNothingDelaysOnlyItsOwnPayments`). |
| Several calls' frames are lost, and no later call comes | They were repeated one a second. Mended (`TestCallsThatAreLostTogetherAreRepeatedTogether`). |
| A rolling upgrade from 1952eb96 at 5,000 a second, with that release's client | The longest wait was 2.5 s. A rolling restart of the old program alone took 2.5 s, and of the new 2.2. Two earlier upgrades, which lacked the allowance for noise, took 8 s (payday at 4,000) and 23 s. |
| In the simulator, two sites lost with no rating, or a tenth of the right one | Under 1 s. |
| Nine seeds of the faults of one machine, and ten of recovery | All passed, but see [3900](bugs/3900-an-outages-backlog-is-not-served-oldest-first.md). |

These were found by reading, and not run.

- A stream's credit is a quarter of a second of its service. A provider whose round trip is longer gets very little while credit is short, whoever has made it so.
- `Flow.insert` and `Flow.waited` take time in proportion to a stream's jobs, under the queue's lock. A provider with no limit could make that long, with tiny messages of rising age.
- A flipped bit in `Queue.preparing` can shut one validator's entrance until it is restarted. Its callers would be told "overloaded".
