# 275. A replica whose directory for anchors has gone drops both anchors, and the status still calls them durable

Fixed. 2027-01-08.

## How it showed

In a reading of the code. It was never released.

## Cause

To put back one anchor, the log emptied both and opened both again. If the durable one's directory was missing, it went on with none, and told nobody.
A restart then lost the proof, and any evidence of a revert, while the status said that a reboot would make nothing wait.

## Fix

Each anchor is put back by itself, and the old file is kept current until there is a new one. The replica reports a directory that cannot be used, and the status shows that and no longer counts on it.

## Tests

`TestBothAnchorsStayCurrentWhileTheDurableOnesDirectoryIsAway`, `TestAReplicaReportsThatItsDirectoryForAnchorsHasGone` and `TestAnchorsWhoseDirectoryHasGoneAreNotCountedOn`.

## Cost

One `lstat` for each report.
