# A review of passed entries, offered logs and the kernels for AVX2

2027-01-08. A model that wrote none of it read the changes from `0d6cba2b` to `43b71af3` in the replica, the server, the gateway, the audit and the stamps, and the generator of the kernels.
**It found one fault of safety, [bug 610](bugs/610-offer-without-its-term.md), which is mended.** It did not review the restore, format 3 or the kernels for P-256.

## Replication and the gateway

| change | the danger | finding |
|---|---|---|
| Followers pass a new leader's entries on. | A commit on fewer than three proven disks. | Sound. The receiver takes them only in the name of the leader that it already follows, and acknowledges them itself, after its sync and only if proven. They carry no word on the leader's disk, and are no sign of its life. |
| All followers are offered the log while the leader is doubted. | A committed entry is cut off. | Sound. Only a newer log is taken, and what was matched with this term's leader stays. Nothing is acknowledged, and a candidate declines. |
| Offers go to peers in other terms. | The restart rule. | **Bug 610:** a replica learnt of a commit without its term, so its nonce could prove it too early. |
| Refusals of pre-votes are ignored. | An election by too few. | Sound. Votes are counted as before, and heartbeats still bring later terms. |
| The log keeps its descriptor for direct writes, and files are written through a buffer. | A promise leaves before its bytes are durable. | Sound. Every sync stays, and the buffer is flushed before it. |
| Payrolls are submitted at once. | A wrong answer. | Sound. They are answered as any payment is. Only the ration of dust depends on the new word, and a copy that is resent is still charged. |
| Stamps are asked for early, and checked side by side. | An unstamped swap passes. | Sound. Each verdict starts as unknown, and becomes good only by a comparison of that swap's whole seal. The coordinator judges it before it looks at the swap. |
| An audit passes a slow site by, and reads one part at a time. | A part is counted twice, or both readings are from one site. | Sound. Every move still goes through `assign`, which keeps twins apart. A part's pieces count only once it is whole. |

One thing is harmless today. An anchor that is put back keeps its old file's closed descriptor for direct writes, if it had one. That would matter only if an anchor grew to 64 KiB.

## Ed25519 with AVX2

We found no input on which a verdict could differ from the library's.

- A factor is proved to be below 2^52, so it converts exactly, and a product is proved to be below 2^103. Only the first of the three steps rounds, and the others recover its error whichever way it went.
- The least value other than zero is 2^-1021. Nothing is subnormal, so no mode of the processor changes a result.
- The generator proves bounds and identities. `check_kernels.py` proves them again from the assembly, with its own model of rounding. Both trust their models of the instructions, which the tests on a real processor check.
- Euclid's algorithm in Go is not proved, and need not be, since its result is checked. The hash is the library's.
- Each layout of an equation's digits keeps 128 random bits, and a scalar with its bias stays below 2^256.

## What was run

| commit | run | result |
|---|---|---|
| `f6c84737` | `check_kernels.py` on the file for AVX2, and the quick tests of `ed25519x8`, `sha256x16` and `stamp` | All ten kernels were proved, and the tests passed. |
| `f6c84737` | `FuzzAVX2AgreesWithTheLibrary`, for 20 s | 58,727 inputs, and no difference. |
| `f6c84737` | The simulator: 150 seeds from 161781518702001, and 60 with lost frames from 29985922042180 | No violation, though bug 610 was there. |
| `5c690e1d` | The simulator: 100 seeds from 30720721032926, and 40 with lost frames from 83285960650722 | No violation. |
