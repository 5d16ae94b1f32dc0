# 7401. Requests for pieces start threads without bound

Mended. 2027-01-10. No release had it.

## How it showed

A second reader asked what bounds each thing that an audit makes. No run has shown it.

## Cause

Since f0b9bc87, each reply with a large range's pieces is encoded by a new goroutine. A request is a few bytes, and now costs the loop almost nothing, so the loop no longer sets the pace.
A stolen validator that repeated one request could thus have queued a millisecond of work and a megabyte for each. That might have used up the memory of every replica of a shard, where a thief is only allowed to slow payments.

## The mend

A server encodes at most 32 such messages at once, and drops further ones as the network might. Honest readers have about eight under way, and repeat a request that gets no answer.

## Test

`TestAFloodOfRequestsStartsFewThreads`.
