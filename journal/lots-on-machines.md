# Lots and columns on separate machines

2027-01-10. Current. It follows [where the time goes](where-the-time-goes.md).

## The question

On fifteen noisy machines, `robbed-two-sites` collapsed because the loop of a coordinator's leader was full. One quiet machine has no tunnels and no hosts that take cores, and never showed that.
With lots, columns and hints, at the brief's size: does that fault still collapse, where does a payment wait now, are fewer groups better, and how long does an audit take?
Each site now has two generators, since one ran late.
