# 162. A poll ends before a far holder's connections have opened, and a confirmed payment is lost

Mended. 2027-01-06.

## How it showed

A tester of replication and storage found it, with each site in a network namespace and a delay line between them. Sites d and e are down, and a, b and c confirm a mint of 777. Then b dies, c's disk goes back to a snapshot, and c, d and e start.
Site a never stops and loses no packet, but its round trips take 1.1 s. The three elected a leader without the mint, and confirmed a second spend of its coin, in 3 of 3 runs.
[Bug 102](102-poll-gives-up-on-a-sound-holder.md) had promised that such a holder is waited for up to round trips of four seconds.

## Cause

A poll gave a peer two seconds in which to be heard. In the simulator a heartbeat needs half a round trip. But a process that has just started has no connections. Its peer must find that the old one has broken,
dial, and shake hands, so the first heartbeat takes two to three round trips, and the first answer three to four. Until then the peer looked dead. The simulator has no connections, and the relays of our other tests accept at once.

## Fix

**Silence counts as absence only once connections have had time to open.** The transport knows when that is, and tells the replica (`Transport.Connecting`, in `contact.go`). Until then a poll backs nobody while that peer is unheard.
Once it has been heard, its log objects to older ones, even if it has yet to answer.

| what the transport has seen of the peer | the wait ends |
|---|---|
| Its machine refuses the connection, so the process is not running. | at once; only the poll's own two seconds remain |
| Nothing, or a connection with no handshake. It may have vanished or be frozen, or else be far away or behind a full link. | five seconds after our start |
| The first dial or the first handshake has succeeded, over a long path. | two round trips and a second after that step, if that is later |
| The first handshake was slow, though the path is short. | up to 7.5 s after our start |

Only the first dial and the first handshake count, so a peer that keeps restarting cannot prolong the wait for itself. A peer that is heard, and has no newer log, is not waited for any further.
The signal is absent in the simulator, whose runs are unchanged.

A dial that may take five seconds now begins every half second, where it began every five. Otherwise a refusal just before a far peer's return put off the next useful dial by five seconds.

The tester proposed that an accepted TCP connection should count as hearing the peer. That is not enough: over round trips of more than two seconds, even that comes after the poll has ended. And a frozen process accepts connections for ever.

## Tests

`TestAPollWaitsForAHolderWhoseConnectionsAreStillOpening` loses entries without either half of the rule, and each half has a planted bug. `TestAPollEndsAsSoonAsASilentPeerHasHadTimeToConnect` holds the cost.
In the transport there are `TestAContactLastsForAsLongAsItsPeerMayNeed`, `TestAContactFollowsTheDialsToItsPeer` and `TestAFarPeerIsDialledPatientlyAgainSoonAfterARefusal`.

We ran the tester's steps again on real packets, with round trips from 1.1 to 4 s. In some runs the holder restarted too, so that it could not remember c's log and had to pass its own on. None lost the mint.
No test in CI runs this case on real packets, but `TestARealPollGivesSilentPeersTimeToConnect` shows that real processes wait.

## Cost

**Availability.** A restart that needs a poll beside a site that has vanished, is frozen or is hung on its disk now takes three seconds longer. With two such sites, on real packets and a busy machine,
the group had a leader 5.4 to 5.9 s after the restart, and a mint was confirmed after 6.2 to 7.3 s. Beside processes that have only died, nothing changes.

A site whose round trips take over about three seconds can hold up such a poll for more than ten, until it is heard, as can one of over two that also has another fault, or a newer log. The longest wait for connections is about 20 s.
It may be the only holder of a payment, and cannot say so sooner. That is one more form of [bug 118](118-poll-waits-for-a-faulty-holder.md). No message or format changes.

## Attack

A second tester ran these steps on real packets, and nothing was lost in four runs with round trips of 1.5 to 3.8 s, in two of which the holder restarted just after the others. But when the links of c, d and e came up 4 or 6 s after their processes, a running holder 1.1 or 1.5 s away was passed over, the mint was lost and its coin was spent again, in 3 of 3 runs. The wait for connections runs from a process's start, and was by then spent or nearly so, which left the poll only its own two seconds. Nothing was lost with links that were 2 s late, or with round trips of up to 0.9 s (four runs).

That is mended too. When a replica's link to a peer opens, and it had too few for a majority until then, the wait for each other peer begins again (`TestContactsBeginAgainWhenTheNodeComesIntoTouchWithAMajority`).
The tester's script was run again with round trips of 1.1 and 1.5 s, and lost nothing. The cost is that a poll beside two silent sites does not end while a link between the other three keeps breaking every few seconds.

A third tester broke that change in two ways, and it has been replaced: see bugs [183](183-interrupted-poll-passes-over-a-far-holder.md) and [184](184-breaking-link-holds-up-a-poll.md).
