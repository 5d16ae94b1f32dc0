# 273. A durable anchor that a site has given up proves a snapshot of that moment

Fixed. 2027-01-08.

## How it showed

On real processes, c's device for anchors was unmounted, and the operator ran `kestrel anchors memory`, as the manual says. Later the machine went back to a snapshot from just before that, with the device mounted again.
A coin was spent twice, and the audit balanced. All that the operator had asserted was true. It was never released.

## Cause

The command could not remove the old anchor, and the anchor in memory carried the same incarnation on. So no nonce fenced the old one.
The command warned only if the directory was missing, and not if it was an empty mount point.

## Fix

The anchor in memory says whether a durable one was being kept. If so, its proof stands only while that one is there and current.
A replica that leaves a durable place, by any means, thus begins an incarnation, whose nonce fences the old anchor as it would a clone's original. The command warns whenever it finds nothing to remove on a device.

## Tests

`TestADurableAnchorThatWasLeftBehindProvesNothing` and `TestASiteThatLeavesAnUnmountedDeviceIsToldOfItsOldAnchors`.

## Cost

Leaving a durable place costs what a reboot does with anchors in memory. If the word then proves the replica, nothing fences the old anchor at the absent sites, so the manual says to destroy it first.
