# 431. Ended calls make a validator's heap four times what is held

2027-01-08. Mended.

`TestSmallCallsHoldNoLargeBuffers` saw 541 MB, against its bound of 400. An open call holds about 32 kB, and the faster the machine, the more of the test's calls are open at once.
Each ended call leaves its buffer in a pool, which the collector counts as in use for one more cycle. That is half of what was allocated, so the heap settled at four times the ballast and the open calls.

A validator now collects when its heap has grown by half, which makes that twice, and has twice the ballast. On four busy cores the test saw 216 MB before and 160 after.
For all 4,000 calls at once the arithmetic gives 320.
