# 326. The simulator seldom reached three of its planted bugs

Fixed, in the simulator. 2027-01-08.

## How it showed

We ran the planted bugs for the first time since the new restart rule. Each of these must fail three of the first 1,000 seeds, and at their rates that was left to luck.

| planted bug | seeds that caught it | new fault | seeds with that fault that catch it |
|---|---|---|---|
| `trap39-offer-without-its-commit-index` | 2 of 100, `--with miss-and-return` | `strand-a-swap` | 10 of 16 |
| `trap38-old-host-stops-voting-early` | 1 of 126, `--with stale-map` | `lose-two-sites-in-a-swap` | 3 of 16 |
| `checkpoint-reopens-paused-ranges` | 0 of 158 | `stall-a-pause` | 3 of 12 |

## Cause

Each needs a fault within about one round trip of a step in a swap or a move. No fault aimed at those steps.

## Fix

Three faults wait for the step, in the logs or on the network. One ordinary seed in 13, 19 and 17 has them, in the table's order. The old faults stay.

- `strand-a-swap` silences a leader as a swap begins, so that only its offered log tells of that commit.
- `lose-two-sites-in-a-swap` loses the leader's site and another for good, as the swap's end is logged.
- `stall-a-pause` keeps a move's ranges paused, and restarts followers from the checkpoints that they save meanwhile.

Our wrong guess was that a kill at a drawn time in the pause would do. That caught 1 seed of 10. Now the kill follows the checkpoint.

## Tests

The planted bugs, and `TestTheEndOfAStrandedSwapComesWithItsCommitIndex`.

## Cost

Other catches are still thin; see [the margins](../testing-the-restart-rule.md#the-planted-bugs).
