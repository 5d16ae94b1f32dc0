# Where the time goes

2027-01-10. Current.

## The question for separate machines

One machine has no links that fill, no tunnels and no hosts that take cores away, so it cannot say where a payment waits at full size.
On the brief's fifteen machines, with 800 million coins and `payday` at 170,000 a second: which stages hold the typical payment and the slowest,
how do the machines spend their time, and what do `robbed`, `robbed-some`, `robbed-two-sites` and `overload` cost before the control is replaced?
