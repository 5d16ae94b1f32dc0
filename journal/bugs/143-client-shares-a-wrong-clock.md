# 143. A wrong clock at one site stops the payments of a command that runs there

Mended. 2027-01-06.

## How it showed

A tester of the clients found it. Site a's clock was ten minutes slow, and so was that of the host which ran `kestrel wallet pay` there. Every payment was rejected as expired.
With `--site b` on the same host they were confirmed.
The same clock misled a wallet that was restored there: after `check` and `accept` it took an old receipt for a new sale.

## Cause

If the home site's time agreed with the client's own, `Dial` asked no other site. The two are not independent, since they may share a time server.
`Dial` had just heard the other sites' times along with the list of validators, and it threw away the doubt that they had raised. [The protocol](../../docs/protocol.md#time) gave the same advice to other clients.

## Fix

`Dial` takes the median of all the sites' times if any site that gave it the list differs from its own clock. At least three sites give the list, so one of them is right.
The protocol now says always to ask every site, as the JavaScript example already did.

## Tests

`TestAWrongClockThatTheClientSharesDoesNotMoveTheExpiry` fails without the fix, with one wrong site and with two. In the tester's steps, three payments of three are now confirmed, and the old receipt is doubted.

## Cost

While any site's clock is more than three seconds off, `Dial` takes one more round trip, or up to five seconds if no three sites that answer agree.

## Attack

A second reader found two cases that were left, and in both every payment expired. With the reader's steps, five of five are now confirmed in each.

- With two wrong sites, and no validator at a third, the client's own wrong clock broke the tie. Now, if no three sites agree, `Dial` asks the cluster for the outcomes of made-up payments whose expiries lie between the sites' times.
  Those that the agreed time has passed are expired, which shows the right site (`TestTheClusterSaysWhichClockIsRightWhenTheSitesAreSplit`). That takes up to five seconds more. If the cluster cannot say, the median stands.
- A shared error of eight seconds raised no doubt, and was too much for an admission window of ten. `Dial` now doubts from three seconds, and not from nine (`TestAClientThatStartsDoubtsAClockThatIsAFewSecondsOff`).
  A short window could still be upset by a small error, which was [bug 174](174-small-clock-error-and-a-short-window.md).

A third reader found that only `Dial` asked the cluster. A shop was running at site a, with no validator at e, when its clock and those of sites a and b were set back by ten minutes. All 16 of its payments expired.
A running client now asks in the same way, if at least three sites tell the time and no three agree (`TestARunningClientAsksTheClusterWhenTheSitesAreSplit`, which fails without the fix).
If fewer answer, or the cluster cannot say, it keeps the offset that it has (`TestARunningClientKeepsItsOffsetWhileNobodyCanSayWhichClockIsRight`). In the reader's steps, four payments of four are now confirmed.
While the sites are split, that costs one question in each round, and can delay the next reading of the list of validators by up to five seconds. Nobody has attacked this last change yet.

A third tester ran eight real clusters with two wrong clocks and a third site's validator killed or paused. The clocks were slow, fast or wrong in opposite directions, by five seconds to twenty minutes, and all 32 payments by new commands were confirmed. But only `Dial` asks the cluster: when the two clocks were set back under a shop that was already running at one of those sites, all 16 of its payments expired, while new commands with the same clock were confirmed.
