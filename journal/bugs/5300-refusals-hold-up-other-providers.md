# 5300. One provider's refused calls hold up another's connection

Open. 2027-01-10. Found by [a second reading](../front-second-reading.md). No release has it.

## How it showed

While a validator's refusals were beyond their pace, a provider that had one call of `Submit` refused waited 2.0 s for its next, which was good. The test feeds the pace directly, in place of a flood.

## Cause

[The pace](../plain-calls.md) is one for the whole validator, so that it bounds the sum of all providers' refusals. Every connection that is told to try again then waits for the whole debt, up to 2 s, whoever ran it up.
That holds up all the calls on that connection. `SubmitMany` and streams are not paced, so the Go client never meets this.

## What would mend it

Share the pace among providers, as the queue shares payments: one that has had less than its share does not wait.

## Tests

`TestOneProvidersRefusalsHoldUpNoOthersConnection`, which fails.
