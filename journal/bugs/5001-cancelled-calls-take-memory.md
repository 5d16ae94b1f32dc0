# 5001. Calls that are cancelled at once take a validator's memory

Mended. 2027-01-10. No release has it.

## How it showed

In CI, `TestAbusiveProviderDoesNotStopAnother` saw a validator grow by 633 MB while one provider reset each call as it made it. The test allows 500, and had passed in the run before.

## Cause and fix

[Our server of HTTP/2](../plain-calls.md) began a handler for each such call, up to 1,024 on a connection, faster than a busy machine ran them. A connection that has 64 handlers whose streams have ended now waits up to 20 ms before it begins another.
Side by side on a crowded machine, that abuse took 95 MB and 1.3 cores without the fix, and no memory and under half a core in two runs with it. Nobody has attacked the fix, and it has no test of its own.
