# 598. A salvage that loses one row drops all of a device's coins

2027-01-08. Found by [the attack on format 3](../format-attack.md), before any release had it.

Only the owner's row had the device's key, which the recovery phrase cannot give. Without it the owner came back with another address and no coins, and no receipt exists for change.

The row of [bug 596](596-two-owners-share-a-device.md) is a second copy, and a salvage rebuilds either from the other. See `TestSalvageKeepsTheCoinsOfADeviceWhoseOwnersRowIsLost`.
