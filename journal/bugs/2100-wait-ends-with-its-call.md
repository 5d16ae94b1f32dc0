# 2100. A corrected list is paid in full if its call ends while it waits

Mended. 2027-01-09. An attack on the fix of [1821](1821-second-list-is-refused.md) found it.

## How it showed

A program abandoned a list in an outage, and sent a corrected copy. That call timed out after 3 s, or the service was killed. Its repeat paid the nine lines that the first list had paid.

## Cause

Only the call knew what it waited for. By the repeat, the wallet had finished the first list, so the copy passed for next month's.

## Fix

A list that must wait for one that has paid some of its lines saves that in the store. The note goes when it is answered, or when a caller is told that the other is paid.

## Tests

`TestAListThatIsCutShortAsItWaitsStillWaitsWhenItIsRepeated`. The case was also rerun on real processes.

## Cost

Two more commits for such a list, and a field that earlier releases ignore. A salvage drops the notes.
As before 1821, a copy is paid if it is repeated after its refusal, or if its call ended before the first list had a payment, once the wallet has finished that list.

## Attack

On real processes, a corrected list was refused after timeouts, a kill, and a restart during the outage. Four programs paid 122 similar lists exactly, through 12 rounds of kills and pauses.
By reading, a kill between the removal of the note and the refusal lets the repeat be paid.
