# Real packets on one machine, and faults that test recovery

2027-01-05, at 44dfb66. Current. It adds to [faults on one machine](local-faults.md), whose relay is now used only by the demo,
the chaos test, Go tests, and benchmarks that lack root or ask for it.

**Problem.** Failovers took 0.9 s on one machine and 1.4 to 2.3 s on fifteen. The relay delays bytes above TCP, so a connection's
window is never cold, and most of a real failover is spent waiting for windows to open. Nor could any run show the storm of evictions
that follows a burst or an outage, because the load was even, and no payment waited for another.

## The delay line

| option | for | against |
|---|---|---|
| netem | It is the usual tool. | Our kernels lack it. |
| A TUN device for each pair of sites, in front of the relay, as in the outside trials | It changes little. | The relay still makes the faults, so a cut path goes on acknowledging, and a full link loses nothing. Every byte is copied twice. |
| One TUN device, with every fault made on packets (chosen) | TCP runs from end to end, with the nodes' own socket options. | It cannot reset a connection, which the chaos test needs. |

A dialler connects to an address that names itself, and the port names the listener. So each packet says whose it is, and the
relay's rules apply to it unchanged. A full link queues for 80 ms, the longest round trip, and then loses packets.

These are single runs of `payday` at 20,000 a second on eight cores, with the product as at b6a3db1. Waits are in ms.

| | relay | delay line | fifteen machines at 170,000 a second, [earlier](runs/faults-at-the-peak.md) |
|---|---|---|---|
| calm: p50, p99 | 107, 150 | 129, 213 | 130, 221 |
| `two-sites`: longest | 934 | 1,389 | 1,671 to 2,256 |
| `thin`: longest | 1,446 | 1,693 | 1,620 to 2,228 |
| calm: server CPU for each payment, µs | 133 | 143 | |
| calm: cores for the generator and the network | 1.3 | 1.7 | |

Small packets cost the servers more, so figures for CPU from the two kinds of run should not be compared.
With 3,000 payments a second, sites capped at 36 Mbit/s and one second of 20,000, the delay line gave 16 evictions and a longest
wait of 31 s. The outside trials had 6 to 15 evictions and 12 to 19 s on the relay.

## Recovery

- **A dependent payment** takes the place of an ordinary one, so the rate stays the same. It spends its parent's change, and is due
  when the parent is confirmed. After an outage, a tenth of all that was missed therefore comes due at once.
- **One calm second does not end a backlog.** A client may send its newest payments first, and leaders may fall again after a lull.
  So we ask for five calm seconds in a row, and for every earlier payment to have its answer.
- **Evictions are counted from the logs,** since a counter in a node's report is lost when the node is killed.
- **The chaos test shortens the long absences** to its admission window of 8 s. Its small log has moved on by then.
  With `one-port` it found 644 payments in doubt for over 30 s in its first run, at b6a3db1. That is finding 39 of the outside trials.
