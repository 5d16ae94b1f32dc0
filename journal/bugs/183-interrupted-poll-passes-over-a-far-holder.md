# 183. A poll that is interrupted passes over a far holder, and a confirmed payment is lost

Mended. 2027-01-06.

## How it showed

A tester of the core found it, with the steps of [bug 162](162-poll-ends-before-connections-open.md): c's disk has gone back, b is dead, and the only holder of a mint is a, which is over a second away.
Just after c, d and e had started, they were stopped for six seconds, or the network lost every packet for two, or a firewall refused every connection for six. The three then elected a leader without the mint, and its coin was spent again, in seven runs.

## Cause

A poll waits for a silent peer while its connections may be opening. That wait began again only when a link to another peer opened. But links survive a pause or a short outage, so the wait ran out meanwhile, and left the poll only its own two seconds.
And when the wait did begin again, the transport still believed the firewall's refusals, and took them to mean that a's process was not running.

## Fix

**The wait for connections begins again whenever the poll's own wait does**, which is for as long as fewer than two peers answer. The replica tells the transport (`Config.OutOfTouch`, `Transport.RenewContacts`), which no longer has to guess from its links alone.
Refusals from before that moment are forgotten. A machine whose process is not running refuses the next dial too, within the poll's own two seconds unless it is far away.

## Tests

`TestAPollThatIsInterruptedGivesAHolderTimeToConnectAgain` loses entries without the first half, and has a planted bug. `TestContactsBeginAgainWhenTheNodeComesIntoTouchWithAMajority` fails without the second.
That test used to open a link, and now calls `RenewContacts`, since [bug 184](184-breaking-link-holds-up-a-poll.md) forbids a link that opens late to renew anything.

We ran the tester's steps again on real packets: the pause, two outages, the firewall, and the late network of bug 162. None of the five runs spent the coin twice. No test in CI runs these cases on real packets.

## Cost

**Availability.** Beside a site that has vanished or is frozen, a poll needs five seconds in which two peers keep answering. After a pause, or an outage that broke no connection, it used to need two.
So if two sites are silent, and a third is cut off or stopped for over a second in every five, a replica that restarts votes later. At first that wait had no bound, which was [bug 197](197-interruptions-hold-up-a-poll.md). No message or format changes.

## Attack

A second tester ran real processes on a delay line, before and after the fix, on a busy machine. **The cost above is larger than it says, since plain loss of packets brings it about too.**
Sites a and b vanished, and c restarted. These are the seconds until c had recovered in each of its three groups, in one run each.

| network | before | after |
|---|---|---|
| round trips of 0.3 s, 5% lost | 7, 8, 13 | 18, 20, 26 |
| round trips of 0.3 s, 7% lost | 8, 9, 14 | 31, and two not within 35 |
| round trips of 0.6 s, 2% lost | 9, 10, 14 | 13, 18, 25 |
| round trips of 0.6 s, 3% lost | 10, 14, 20 | 10, 12, 13 |
| d cut off for 0.7 s in every 4 | 6, 6, 6 | 6, 6, 8 |
| d cut off for 1 s in every 5 | 6, 6, 6 | 21, and two not within 35 |
| d stopped for 1.5 s in every 5 | 6, 6, 6 | none within 35 |

Each stall that leaves an answer a second old begins the five seconds again, without bound. The fix as described above does nothing about that. [Bug 197](197-interruptions-hold-up-a-poll.md) has since bounded the wait, but it is still longer than before.

With the steps of bug 162, the holder was heard after an outage of 0.7 s, and in four runs in which connections were reset for under a second. But see the attack on [bug 184](184-breaking-link-holds-up-a-poll.md).
A first batch of eight runs at once overloaded the machine, and was given up.
