# 7500. Leaders chase each other after a power cut

Open. 2027-01-10. It costs time, and never a right answer.

## How it showed

[The outside check](../checking-the-final-code.md#the-second-pass) ran `--plan changes --rate 200 --packets --streamed --examine --small --duration 2m` at d130febf, with the seed 966342769, on four cores of its own.
Six groups were running, and a shard was being drained. Every node was killed and started again, while sites `a` and `c` had overlapping faults, which lasted seven seconds more.
Sites `b`, `d` and `e` were sound, yet payments took up to 19.6 s, where ten are promised. In the whole run 1,060 passed ten seconds. One of those came after an earlier power cut, and expired.

## What is known

The last shard had a leader only ten seconds after the restart. By then the coordinators had begun to hand over, because "somebody waits in vain for this replica, or it for a shard".
One coordinator's lead went from `e` to `b`, `d`, `c` and `a` within eleven seconds, and the shards followed it a step behind. Seven of the eight hand-overs of those seconds came after the last fault had ended.
We do not know why the elections were slow, or whether more cores would avoid it.
