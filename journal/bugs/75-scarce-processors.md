# 75. With scarce processors, a burst or a stall costs leaders, and a backlog lasts

Open. 2027-01-05.

## How it showed

In the third outside trials, two clusters on three saturated cores each were draining a backlog when an audit began. The coordinator's lead went round about 20 times, and under 1,500 payments a second settled.
In the simulator, a late return with scarce processors left doubt for 55 to 109 s.

## Cause

It is not fully known. A leader whose processor is full is late, and its followers cannot tell that from a fault. Its successor starts with a backlog, on a processor that is no faster.
A follower that has little to spare catches up, is then pushed more than it can apply, and falls behind again.

## Fix

No fix has been tried for this bug itself. Work on others has helped. The four tests that showed it at f4573d5 now pass, and have lost their tag. These are single runs of `kestrel-lab sim --watch 5s`, all with scarce processors.

| arguments | result |
|---|---|
| `--fault burst --size 1 --load 0.7 --seed 4` | no election |
| `--fault burst --size 2 --load 0.8 --seed 2` | no election, and a backlog of 54 s |
| `--fault late-return --size 1 --load 0.7 --seed 2` | no eviction, doubt for 16.8 s where it had been 109 s, and a backlog of 94 s |
| `--fault noisy --load 0.8 --seed 2` | an election, and a wait of 14.7 s |

The case of the audit on real processes has not been run again.

## The follower's half

This half is mended. A follower that was nearly level got about half a second of entries twice, which put it back beyond what the leader pushes, every seven seconds. There were two causes.

- The leader began to push from the follower's last acknowledgement, which lags when the follower is busy. It now leaves out what the follower's heartbeat says that it has.
- The follower left its source because an old heartbeat showed no further entries there, and asked another peer for the answer that was already on its way. It now keeps a source that it is waiting for.

`TestAFollowerWithLittleToSpareStaysLevel` now passes, and `TestAFollowerWithATenthToSpareStaysLevel` fails with either planted bug. In 16 runs with a tenth to a half to spare, the follower stayed within 9 entries of the leader. With only the first change, 4 of them did not.

## What a user would see, and what to do

On hosts whose processors are about four fifths full, short stalls cause waits of many seconds, changes of leader, and a backlog that clears slowly. No answer is wrong.
Give the nodes more cores or add shards, and do not start an audit during a backlog.

## Tests

`TestNoisyHostsWithScarceProcessorsCostNoLeader` is expected to fail.

## Cost

None, since nothing was changed.

## Attack

Not yet made.
