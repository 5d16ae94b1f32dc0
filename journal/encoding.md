# One style of encoding

2027-01-04, at 88167df. Current.

There were two styles. The replicas' messages described their layout once, to a codec that either writes or reads.
Everything else had an encoder and a decoder that had to be kept alike by hand. Neither could gain a field, since
a byte too many was an error, and upgrades need that.

Everything now uses the codec in `internal/protocol/wire`, whose package comment says how a format may change.

| way to gain a field | why it was or was not chosen |
|---|---|
| A tag on every field, as in Protocol Buffers | It costs several bytes for each payment, in each of its logs and at four sites. Not built. |
| Ignore whatever follows the last known field | Free, but junk after a frame would no longer be an error. Not built. |
| **Added fields follow the last, each group with its length** | Free until it is used, and then four bytes for a message. Junk is still an error. |

The shard's log entry now gives a length to each coordinator's orders, so that orders can gain a field there too.

Describing once costs a test of the direction at each field. `BenchmarkMessages` encodes and decodes 1,000 payments.
In nanoseconds a payment, on a busy machine:

| | two functions (three runs) | codec, first try (two runs) | with a short path for one-byte numbers (two runs) |
|---|---|---|---|
| Submit | 147 to 164 | 206 to 208 | 187 to 206 |
| Orders | 134 to 160 | 179 to 195 | 160 to 164 |
| Votes | 10 | 15 to 17 | 13 |
| Answers | 25 to 39 | 32 to 35 | 31 to 33 |

That is under 0.1 µs in all, of the 51 µs that a payment costs.
