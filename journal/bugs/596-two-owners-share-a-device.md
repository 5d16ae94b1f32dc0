# 596. Two owners with one device both receive one coin

2027-01-08. Found by [the attack on format 3](../format-attack.md), before any release had it.

A device's address follows from its key alone, and each owner remembers only its own receipts. So a store that had one key under two names credited a coin of 50 to each.

The store now has a row for each device, and refuses a second owner. A scan of the owners would need no row, but would read them all for each new device. See `TestTwoOwnersCannotShareADevice`.
