# 1387. Connections that are heard but not read hold payments for four seconds

Mended, in the sender's model. 2027-01-09. K92, which the attack on [76](76-connection-heard-but-not-read.md) left.

## How it showed

One such connection is soon left, since its validator's delay stands out. With one at most sites, none stands out, and payments waited 4.1 s in 7 of 18 forms.

## Cause

A connection was spared four seconds, in case its validator was short of cores.

## Fix

A validator that has read a batch from another connection, sent half a second after this one's was due, is not short of cores. The connection is then treated as silent.
Probes take a validator's most prompt connection, and go again on an idle one while another is late, so that there is such a batch.

A batch gets 250 ms for each 16 KiB, so the largest still wait four seconds if most sites are struck at once.

## Tests

`TestPaymentsLeaveUnreadConnectionsWithinTwoSeconds`, whose longest wait is now about 1.3 s.

## Cost

A few more probes while a connection is late.

## Attack

A second reader's report: "Read, and not run. No flaw was seen."
