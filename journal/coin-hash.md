# The coin hash

2027-01-04, from 68171d4 to ce3d5ed. Current, but the same functions are now [computed in lanes](validator-cpu.md).

## The problem

A shard holds 32 bytes a coin, an audit must total their value from those bytes, and nobody without the key may learn
an amount or choose where a hash falls. The starting design gives the shape: a keyed name of 24 bytes, a key version,
and the value under a pad. What was left to choose was the functions. Two costs matter: a purchase needs about four
hashes and a tag, and an audit unmasks 800 million hashes in under a minute.

## What was chosen

| part | function | why |
|---|---|---|
| name | HMAC-SHA256 of the coin's canonical bytes, cut to 24 | The payer controls the input, and a collision makes money, so this is the most ordinary construction there is. |
| pad | AES-256 CBC-MAC of the name | Every message is two blocks, for which CBC-MAC is a sound keyed hash. |
| tag | the same, of the payment's id, under a key that is never rotated | 16 bytes is exactly one block. |

The pad covers all 24 bytes of the name. One AES block over the first 16 would halve an audit's cost, but damage to
the other eight would then leave the total unchanged while the coin could no longer be spent.
`TestAnyAlteredBitOrLostByteChangesTheTally` flips each of the 256 bits.

## Measured

`go test -bench . ./internal/validator/coinkey ./internal/validator/verify`, on a shared 32-core AMD EPYC with a load average of 7.

| | |
|---|---|
| one hash | 300 ns |
| one tag | 37 ns |
| unmasking one hash | 35 ns, so 28 core-seconds for 800 million, shared among the validators |
| a purchase of two inputs and two outputs: decoding, id, rules, four hashes and a tag | 2.4 µs, with one allocation for every 64 purchases |

The aims were 20 ns to unmask and 1.5 µs for a purchase, and both were missed.

## What failed

I guessed that unmasking was slow because each second AES block waits for the first, and rewrote it to do each step for
64 hashes before the next. Four runs gave 30, 30, 34 and 35 ns against one of 35, which is within this machine's noise.
A profile put 72% of the time inside the standard library's one-block `Encrypt`, a third of that in its wrappers. Only
assembly of our own would remove that, which an audit does not need, so the plain version stayed and the other was never
committed.

Not tried: a name made with AES, or with one pass of SHA-256 after a secret prefix. Either might save half a
microsecond of the 40 that a payment may cost, which is too little for a less familiar argument that money cannot be forged.
