# 2490. A base that is dated ahead holds up the next

Mended. 2027-01-10. An outside test of the operator's tools found it. It broke BK1.

## How it showed

A backup took a base while its host's clock was a day ahead, and was restarted with the true time. It took no further base, and the status stayed healthy.

## Cause

A base was due once its age had reached `--base-every`. An age below zero passed for young, in that rule and in the alarm.

## Fix

A base that is dated ahead is due at once. If the new one fails, that has its own alarm. A clock that is put back costs at most one more base.
The backup's other lasting dates were already guarded against such a clock.

## Test

`TestABaseThatIsDatedAheadHoldsUpNoOther` failed before. The real case now holds.
