# 6862. One look-up of an impossible coin ends a client's streams at every site

Mended. 2027-01-10. Found by reading, at 69bc768b. No release had it.

## How it showed

A program called `Coins` with a coin worth more than `MaxValue`. The client put that on the stream that carries its payments, and the validator ended the stream.
The client took the validator for unreachable, and tried the others. So one call cost ten connections, and any payments on them would have had to move.

## Fix

A look-up goes on a stream only if it passes the validator's own decoder. Any other goes as a call, which fails alone. The test is `TestALookUpOfAnImpossibleCoinFailsAlone`.
