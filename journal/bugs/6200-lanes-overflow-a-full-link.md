# 6200. Lanes overflowed a full link, and lost its heartbeats

Mended. 2027-01-10. No answer was wrong.

Four links offered a quarter more than their shared path could carry. They sent 40% of their packets again, and delivered 60% of what the path had room for.
Connections timed out, among them those of heartbeats, and the nodes reported losses "on a path that is not full". Either can end a leader's term.

## The cause

A link that stayed behind opened more stripes, up to 48, whatever held it back. BBR does not slow down for losses.
A stripe that was opened behind the queue took that for part of the path, so it sent more still, and its losses passed for those of a faulty machine.

## The cure

A link whose stripes meet a queue and lose over 5% gets one ceiling on its bytes in flight, and opens no stripe while that holds it back. A queue is judged by the least round trip of the link's older stripes too.
[The journal](../lost-packets.md#a-full-link) has the figures. `TestALinkThatOverflowsAQueueWaitsAndOpensNoStripes` and `BenchmarkFrames/full` show it.

## What is left

A router with little room shows no queue, and sets no ceiling. A path that has just become much longer, and also loses over 5%, is taken for a full one.
