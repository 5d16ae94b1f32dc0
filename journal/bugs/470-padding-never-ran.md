# 470. Spare connections were never padded

2027-01-08. Mended.

At the peak a validator took 500 ms to send a new leader its backlog, and the leader's first entries were as slow. A trace of each write showed windows of 19 kB on connections that should have been warm.

Padding waits until a connection has nothing in flight. Linux counts the SYN among the bytes acknowledged, and not among those sent, so an idle connection showed minus one.
The test of padding used a made-up gauge, and the test of the gauge had pinned the odd byte. Nobody had looked at a real window.

`TestAnIdleConnectionHasNothingInFlight` asks the kernel, and fails without the fix. No answer was wrong. [The gain](../ready-successor.md) is in the journal.
