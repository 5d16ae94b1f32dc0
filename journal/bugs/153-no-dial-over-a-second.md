# 153. With real round trips of over a second, no connection between nodes can be opened

Mended. 2027-01-06.

## How it showed

A tester of replication and storage found it, with sites in network namespaces and round trips of 1.2 s. Three sites were restarted one at a time. None opened a connection to a peer, and the cluster had no majority until the delay ended.
That breaks P14 and P15 of [the promises](../promises.md). The simulator has no connections, and the relays of our other tests accept at once, so [bug 120](120-restart-on-a-slow-network.md) looked mended.

## Cause

Every dial was given up after one second. The kernel was also told to end a connection after 2.5 s without an acknowledgement.

## Fix

Dials overlap, so that a peer which returns is found quickly. One of them at a time may now take five seconds, and the rest still take one, so a vanished peer costs only one more socket.
A connection that opens over a very slow path is allowed three of its round trips of silence.

## Tests

`TestALinkOpensThoughEveryDialTakesLongerThanAFailover` fails without the fix. The tester's script was run again with 1.2 s and with 3.5 s, and each restarted replica recovered within 30 s.
At 1.2 s a mint then settled. At 3.5 s it could not look up its coin, which is what is left of [bug 150](150-false-alarm-on-a-slow-network.md).

## Cost

A further connection of an open link waits up to five seconds for a peer that has vanished.

## Attack

A second tester killed all five sites and restarted them with real round trips of 3.8 s, once. Within 45 s all five replicas of the shard had recovered and each group had a leader, none changed it in the next 45 s, and a site's count of sockets did not grow. The cluster was healthy 5 s after the delay ended, and 8 s after two sites then came back from a silence, and a mint and an audit succeeded. Loss of packets on such a network was not tried.
