# 3301. A step from idle to the peak can move sound leaders

Open. 2027-01-10. No answer was wrong.

## How it showed

In one simulated run of 24, at 58a5b5bf, a coordinator and both shards handed over 0.55 s after the peak's load began. Nothing had failed, and the links were four fifths full.
The longest wait was 1.28 s, against 0.34 to 0.65 s in the other runs. The leaders returned 41 s later, so `kestrel-lab sim --fault half-cores --seed 3` counted three elections.
On fifteen machines, 1952eb96 once moved all seven groups at the same step, which cost 1.77 s.

## Cause

It is not proven. The coordinator blamed itself and took its site's shards along, which under load only a shortfall does (`coordinator/window/shortfall.go`).
The first batches fill the link for a moment, and a leader that was quiet may lose far less time than one that was busy.

There is no expected failure, since any change to the control shifts which seed it is.
