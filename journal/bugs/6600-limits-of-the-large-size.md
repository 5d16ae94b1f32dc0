# 6600. The large size misses three aims of time

Open. 2027-01-10. No answer was wrong. [The journal](../the-large-size.md) has the runs.

- **The status takes 1.5 to 2.9 s on 40 machines,** where the aim is 2. It fetches the map, asks every node, tests and pings, and asks again, all over new connections. We have not timed those apart. Pinging only some pairs would probably gain most.
- **An audit took 129 s** through an overload and the restart of two sites. A replica that restarts has no view, and the site that is left out cannot help, so two sites then read everything.
- **A range's index is rebuilt at once,** which holds a replica's loop for up to 16 ms with 490,000 coins, where the aim is 2. `BenchmarkMoveLargeRanges` shows it.
