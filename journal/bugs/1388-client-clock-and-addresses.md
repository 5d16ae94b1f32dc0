# 1388. A client misreads the time on slow links or after a step, and misses a moved host

Mended. 2027-01-09. K107 and K74, from tests of clients and a review of operations.

| how it showed | cause | fix | test |
|---|---|---|---|
| With a wrong clock at the client and its site, and round trips of four seconds, payments expired. | Reading the clocks had five seconds, of which a validator that hangs takes one. | It also gets twice what the last round for the list took. | `TestFarSitesCorrectAWrongClockAtHome` |
| Payments expired for some seconds after the client's clock was set back. An outside test of wallets also had a till take a reservation of 12 s as cover for ten minutes. | The offset was renewed only in the next round. | The monotonic clock shows the step at once. A step forward looks like a sleep, so it still takes a round, in which payments get expiries that are too far off. | `TestAnExpiryIsRightAtOnceAfterTheClockIsSetBack` |
| A first dial failed if the saved address refused and the name server took over 100 ms. | A dial must fail that soon if the node and the name server are both down. | The client asks other sites meanwhile, so its first dial waits for the look-up. | `TestAFirstDialFindsAMovedHostThoughItsOldAddressRefuses` |
| So did an operator's command's. | The same. | It waits up to a second for the look-up. | `TestACommandsFirstDialFindsAMovedHostThoughItsOldAddressRefuses` |
| With a short window, two questions a second and only two right clocks to hear, payments expired for several rounds. | The client asked the cluster which clocks were right, and dropped the answer if the error was under nine seconds. | It keeps that answer, and asks its most telling questions first. | `TestAClientWithALowLimitFindsTheRightClocks` |
| A program could not start without a name server. | It kept addresses only in memory. | They are in its state directory. | `TestAClientKeepsItsValidatorsAddressesBetweenRuns` |

## What is left

A client that hears fewer than three right clocks needs one question answered, since nothing else can tell it which are right. Only the till's case was run again on real processes.

## Cost

On slow links `Dial` can wait longer for clocks that do not agree. If every validator refuses and no name server answers, it fails after five seconds and not at once. A command learns a second later that a node refuses, if no name server answers.

## Attack

A second reader's report: "Read, and not run. No flaw was seen."
