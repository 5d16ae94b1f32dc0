# 5203. A copy that loses revokes callers that nobody revoked

Open. 2027-01-10. Found by [a second reading](../turns-second-reading.md).

A turn carries a Bloom filter of every token that the store has ever revoked: 256 bits, with four for each token. A copy that loses removes each caller that the filter claims.
By the formula, that is 2% of the sound callers after 30 revocations, 39% after 100, and 96% after 300. After 200, one run removed 13 of 20.
So a bank that replaces its tokens often must grant them again after `accept`, just when it is recovering. No money is at risk.

A copy could spare a caller whose bits were all in its own filter already. But a token that the winner had truly revoked would then come back just as often.
The cure is to keep only the recent revocations in the filter, with a count that tells a loser whether it has missed older ones.

`TestACopyThatLosesKeepsTheCallersThatNobodyRevoked` is an expected failure.
