# 174. A small clock error stops a client's payments if the admission window is short

Mended. 2027-01-06.

## How it showed

It is what remains of [bug 143](143-client-shares-a-wrong-clock.md), and was found by reading that fix. A test with stand-ins for the validators shows two cases. Both were later seen on a real cluster.

- The window is four seconds, and the two nearest sites are three seconds slow. A client that starts there chooses expiries that have passed already.
- The window is ten seconds, and a running client's clock is set back by eight. Its expiries have passed too.

Such payments are rejected as expired, and those of a fast clock are refused as too early. No money is lost, and the default window of five minutes is not affected.

## Cause

The client puts an expiry in the middle of the window, so it can bear an error of half the window. But the errors that it ignored were fixed, whatever the window was.
`Dial` took clocks within three seconds of each other to agree, which is too much for a window of about six seconds or less.
A running client followed only a change of over nine seconds, which is too much for one of about 18 or less.

## Fix

The limits cannot simply be lowered, since a site tells its time in whole seconds, and the answer may take seconds to arrive. The client would then follow the network's delays. So they stay, and a step is added after them if the window is under 36 seconds.

If fewer than three sites tell a time within a quarter of the window of what the client expects, it asks the cluster for the outcomes of made-up payments, whose expiries are a second apart.
Each "expired" shows that the agreed time had passed that expiry when the answer came. Each "undecided" shows that it had not when the question left. The client moves its offset only as far as those bounds demand.
So no site's clock decides the correction, a late answer only loosens the bounds, and a cluster that cannot answer changes nothing.

With such a window, `Dial` always reads the sites' clocks, and a running client reads them when one site's time is off by a quarter of the window. With a longer window the client does exactly what it did.

## Tests

`TestASmallClockErrorDoesNotUpsetAShortAdmissionWindow` has both cases. `TestTwoWrongClocksDoNotUpsetAShortAdmissionWindow` tries errors of up to nine seconds either way, with two wrong sites and no validator at a third. Both fail without the fix.
`TestASmallErrorIsLeftAloneUnlessTheWindowIsShortAndTheClusterShowsIt` checks that the offset stays as it is under the default window, without a leader, and when answers are three seconds late.

We ran the old client and the new side by side, on one real cluster with a window of four seconds. Each sent two payments a second, of a coin that did not exist, so "input absent" showed that a payment had been admitted.
Each case ran once with all nodes, and once with site e's validator killed. The table counts the payments that were expired or too early, which was the same both times.

| case | old | new |
|---|---|---|
| All clocks are right. | 0 of 12 | 0 of 12 |
| Sites a and b and the client are 2.9 s slow when it starts. | 10 of 10 | 0 of 10 |
| They are 2.9 s fast when it starts. | 0 of 10 | 0 of 10 |
| They are ten minutes fast when it starts, as in bug 143. | 0 of 10 | 0 of 10 |
| They are set back by 3 s while it runs. | 21 of 21 | the first 2 of 21 |
| The client alone is set back, or forward, by 8 s while it runs. | 21 of 21 | the first 2 of 21 |
| Site a alone is set back by 3 s while it runs. | 0 of 20 | 0 of 20 |

One payment of the new client, its first in the second case, had none of those three answers within the 450 ms that the trial allowed it.

## Cost

There is none with a window of 36 seconds or more. With a shorter one, `Dial` takes one more round trip.
While fewer than three of the clocks that were read fit the offset, `Dial` and each round of three seconds ask five questions about outcomes, and 19 more if the offset moves. The provider pays for those.
If the cluster is slow to answer them, `Dial` or the next reading of the list of validators waits up to five seconds more.
As with a large step, expiries are wrong until the next round has ended.

## Attack

A second reader ran the old client and the new side by side, on real clusters of 20 nodes on loopback, with payments like those above. Each case ran once unless it says otherwise.
The fix held but for two corners, which are [bug 190](190-short-window-still-upsets-some-clients.md).

| window | case | what the new client did |
|---|---|---|
| 2 and 4 s | All clocks are right, and eight clients start at different parts of a second. | Every payment was admitted. |
| 1 s | The same, in two runs. | Up to about half of a client's payments expired, as with the old one. |
| 4 s | The home site is 2.5 s slow from the start. Or two sites and the client are 2.9 s slow. | Every payment was admitted, also with a limit of one a second. Of the old client's, a half or all expired. |
| 4 s | The client's clock is set by 8 s, in four runs, with limits of 1 to 1,000 a second. | It was right after one round with a limit of 1,000, and within 16 s from five up. With one or two it stayed wrong. |
| 4 s | Two sites are set back by 2.5 s, and the limit is one a second. | One payment of 97, from four clients, was still refused for the limit after 3 s, probably because the questions had used it up. None of the old client's was. |
| 4 s | Two sites are slow, and the coordinator has no majority for 8 s, during which clients start. | `Dial` took up to 3.1 s, against 0.1 s, and chose a right offset. |
| 1 to 4 s | An auditor's client, which may not ask for outcomes, starts beside the wrong clocks and the outage. | `Dial` took under 0.2 s, and the audit passed each time. |
| 8 s | One site is killed, and two are 5 s wrong, the same way or opposite ways. | Every payment was admitted. |
| 8 s | One site is killed, two are 5 s slow, and the coordinator has no majority for 15 s. | It took the slow time, which is then the agreed one. Every payment after the outage was admitted. |
| 8 s | One site is killed, and two others and the client jump by up to 9 s each second. | 10 of 80 payments expired, against 14 expired or too early. None did once the clocks were right. |

We did not try slow links, or windows between 9 and 35 seconds.
