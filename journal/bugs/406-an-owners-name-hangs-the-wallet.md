# 406. An owner's name in a call hangs the whole wallet

Mended. 2027-01-08.

## How it showed

By reading. A call for the owner `\u0000`, which even a token for delivering receipts can make, could stop every payment until a restart.

## Cause

Looking an owner up locks that name, and then the store. The lock on the lines had that name, and is taken after the store's. With a change waiting to run alone, the three waited for one another.

## Fix

The two kinds of lock no longer share names.

## Tests

`TestAPartThatIsNamedLikeASecondOneHoldsUpNothing`.

## Cost

None.
