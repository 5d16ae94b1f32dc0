# 5700. A store's first turn gave up after six seconds

Mended. 2027-01-10. Found by CI: under the race detector and load, the demo's first mint ended with "the cluster has yet to say whether this wallet is an old copy".

A payment waits for its turn for as long as its caller lets it. But a [first turn](../one-fence.md#released-stores), and every one below level 3, also asks about marks, and those questions gave up after six seconds of `UNAVAILABLE`. The payment stayed pending, so nothing was lost.

Such a round is now repeated until it is answered or nobody waits. `TestAPaymentWaitsOutAnOutageAtAnyStepOfItsFirstTurn` begins an outage at each question in turn, and gave the demo's error before.
We did not find why that demo's cluster gave no answer for six seconds.
