# 7501. The outside check misreads a look-up in protobuf

Mended. 2027-01-10. It was a bug of the check, and not of Kestrel.

With `--streamed` and a rate of 20,000 or more, `independent` logged "Coins gave too few or too many answers" for most look-ups, asked again, and failed rule 10.
`decodeAsideProtobuf` took every field of a `LookUp` but the first for a coin's state, and the third is `held_millis`. The bad replies were not recorded, so it hid no wrong state.

It now takes only field 2, which a second reader has checked. [Run 54](../checking-the-final-code.md#at-the-peak) was built with that change, and had no such complaint.
