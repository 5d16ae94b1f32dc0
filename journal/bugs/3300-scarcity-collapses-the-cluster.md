# 3300. A slow machine or too much load is answered with less work and with elections

Open. 2027-01-10. No answer was wrong.

## How it showed

On fifteen machines, two sites were lost beside a machine that had half its time, and payments waited 21 s. Offered more than its links could carry,
the cluster settled under 1,000 a second through 76 elections. [Six named faults](../scarcity.md) now repeat that, on one machine and in the simulator.

## Cause

The control takes a slow machine for a full link or for a fault. Windows shrink, a slow leader stays, blame moves sound leaders, and late work is done again.

## The expected failures

They are in `internal/lab/sim/scarcity_findings_test.go`, for the faults that still miss their bounds. [Credit](../credit.md) mended `overload` and `half-cores` in the simulator, where only `flood` is left. [Real processes still miss several bounds](../scarcity.md#with-the-new-control).
