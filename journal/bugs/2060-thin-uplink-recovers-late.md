# 2060. Behind a thin uplink, the backlog of an outage outlasts its payments

Mended. 2027-01-09. CI's step `stalls` found it, once its benchmark ran with the client's defaults ([1600](1600-second-site-doubles-the-work.md)). It was never released.

## How it showed

`TestAProviderWithAThinUplinkRecoversFromAnOutage` failed in six runs of six. After an outage of 25 s, up to 9,193 payments had no answer within their 45 s.

## Cause

A second site's word costs a tenth more bytes. That took a third of the room which the link had for the backlog, and showed three kinds of waste:

- In a backlog the sender ticked every 5 ms, and sent 12,000 small messages in five seconds. Their headers took about 5 of the link's 60 Mbit/s.
- A quarter of the retries went to the newest payments, even when those were long late too, and nothing was being refused. The oldest waited for them.
- A question often overtook its payment by more than half a second, and had to be repeated.

## Fix

On a full link the sender ticks every 20 ms, and asks about a backlog's payment only after its first answer. A backlog that is all late, and no longer refused, goes oldest first.

| on real processes | runs | longest wait |
|---|---|---|
| before | 6 | over 45 s |
| slower ticks alone | 10 | 39.6 to 44.1 s |
| all three | 8 | 34.3 to 39.5 s |

## Failed attempts

The five clients share the link unevenly, since each window grows and shrinks in proportion. Adding a constant to each window should even them out, but gave 37.7 to 41.1 s in four runs, against 37.3 to 40.8 s without.
Moving no payments from slow streams on a full link changed nothing that one run could show.

## Cost

For 15 s after its link was full, a payment may wait 15 ms longer to be sent, and a retried one takes one more round trip.

## Tests

That test, which is unchanged, `TestABacklogCrossesAFullLinkInFewMessages`, `TestABacklogOnAFullLinkIsAskedAboutOnlyAfterItsFirstAnswers` and `TestABacklogThatIsNoLongerRefusedGoesOldestFirst`.

## Second reading

It was only read. No payment can starve, since the new order is by age, and any payment under two seconds old brings back the newest ones' quarter.
One suspicion is untested: if a late backlog outlasts its deadlines while answers take over a second, every retry may be answered too late, where a quarter was not.
