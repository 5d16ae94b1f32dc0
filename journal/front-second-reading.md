# A second reading of hints, the client and the gateway

2027-01-10, of the changes from a3b41ce9 to 5f3ce164. Current. The reader wrote none of them.

It looked for a wrong verdict, a wrong answer, a lost confirmation or a crash, and **found none.** It found two ways in which one provider can delay others, and two tests that had become laxer.

## Signatures

[Hints and the equation for P-256](hints.md) were read line by line, with the code that carries hints from a request to a checker. The kernels' assembly was not read, only run.

| attack | why it fails |
|---|---|
| A hint puts a key or an R off the curve. | Both are checked against the curve's equation before they are added. A key's wrong y is found afresh. |
| A hint gives the other R with that x. | The sum then differs. A claim that holds with either R is true. |
| Two errors cancel, or a lane is repeated. | Every lane has its own coefficient, drawn from the system once the claims are fixed. The lanes that fill a group have theirs too. |
| Equal or opposite points bring about an exception. | Sums begin at a random point. An exception leaves Z zero, and such a sum equals nothing. |
| The x of R is r + n. | The equation fails, and the claim's own verdict passes it. |
| An Ed25519 hint has the other sign, is not reduced, or is zero. | The sign is taken from the encoding, after the hint is reduced. |

Three new tests in `p256x8/hostile_test.go` try up to 1,024 claims whose points are all small multiples of G, a forgery at each edge of an equation, and every awkward kind of claim with each sign of its hints.
They passed 40 seeds with IFMA and 10 with AVX2. The older tests of verdicts and hints passed 50,000 cases for each curve, with each set of kernels.

A provider's wrong hints still spoil the equation that it shares with others. That costs [only time](hints.md#hints-from-providers).

## The client's journal

- The five stored journals of 1bac1a95 and 1952eb96 give the same 10,911 claims to the reader of a3b41ce9 and to today's, with no damage. bccdaaf2 had no journal.
- `TestEachFileOfAJournalStandsAloneThoughWritesFail` is new. Files end, are removed and fail between a payment and its confirmation, and each file must then give all its confirmations by itself. It passes.
- A payment is now on disk once, where it was twice. So one damaged record loses its claim. That is reported, as damage was before.

## Questions, streams and plain calls

These were read, and tried only where a test is named.

- **Gathered look-ups are linearizable.** A caller joins only a request that has not left, and a validator sends a batch's look-ups after all their calls have come.
- **Two sites' word still counts by certificate,** for packed questions and for a stream on the shared connection. A validator that does not know the packed field gives no answers, which is a failure.
- **Old outcomes:** a bucket that is pruned or leaves memory while its question waits gives "try again", and never "expired".
- **The server of HTTP/2** gives a handler an error, and never the end of the body, when a stream is reset or is shorter than it said. A guard that fails in a handler still stops the process.
- [5300](bugs/5300-refusals-hold-up-other-providers.md): the pace of refusals is shared, so one provider's flood holds up another's connection for 2 s. The protocol's page did not mention the pause, and now does.
- [5301](bugs/5301-old-questions-by-other-calls.md): refs in `SubmitMany` escape the bound on old questions.

Nothing was run under load, or on more than one machine.

## Changed tests

[The verdicts](changed-tests.md) cover those outside the coordinator, the shard, the wallet and the service. No limit of a fault test was eased. Two checks were made strict again:

- With `--finalise`, the simulator excused a dropped frame of the new level from the start of the run. It now does so only once the level has been asked to rise. The four seeds that needed the excuse pass, and so did 16 fresh ones.
- The stories had come to code their messages only at the newest level. They now pass through the level before it too, which clusters use until they are finalised.
