# 234. After a reboot with missing mounts, the true disks were barred when they came back

Fixed. 2027-01-08.

## How it showed

In seed 39010594 of the simulator, a group with anchors in memory rebooted onto old copies of its directories, as if its mounts were missing. It rightly waited.
The true disks were then mounted, three of them with no further reboot. Those three were barred, so the group stayed stopped, and refused the operator's word. Nothing was lost.

## Cause

An old directory left the anchor alone only if it was behind one. After a reboot there is none, so the copy wrote its own last record there. The true disk lacked that record, and so seemed to have gone back.

## Fix

No barred directory writes a record to the anchor, whatever barred it, until it is proven.

## Tests

`TestBarredDirectoriesLeaveNoEvidenceAgainstTheRightOnes`, the planted bug `barred-log-writes-the-anchor`, and the simulator's fault `unmount-most`.

## Cost

None.
