# 155. A moving replica's new host is refused, and dials again, hundreds of times

Mended. 2027-01-06.

## How it showed

The outside check found it, in a run that moved replicas while sites were lost. While a shard was stalled, the new host of a coordinator's replica probed each of that shard's replicas.
Each closed the link, with "it may not send a frame of kind 8", and the new host dialled again at once. The run had 699 such refusals, each with a TLS handshake and a warning. No answer was wrong.

In the same run some payments waited 12 s, on a very busy machine. A shard lacked a majority for part of that time, and then had a poll and two elections. Nothing shows that the refusals caused that wait, and this fix does not claim to shorten it.

## Cause

A new host follows its group's log like any replica, and so sends what followers send. Until the map puts it in service, its peers take only Raft's frames from it. The simulator dropped the others, but the real transport took them for misconduct.

## Fix

A frame that the new host may send once it is in service is dropped, and the link stays open. The receiver decides, since the sender's copy of the map may be the older one.

A link that was being opened just as the move ended could keep the new host's former name, which its first refusal used to cure. Such a link is now closed at its greeting.

## Tests

`TestWhatANewHostSendsTooSoonIsDroppedAndBreaksNoLink` fails without either half of the fix. The outside check's run was not repeated.

## Cost

None.

## Attack

A second tester held a coordinator's move open under load, on real processes, and paused three of the shard's replicas for ten seconds. The build before the fix logged 51 refused frames, and the build with it logged none. In both the move ended, and no answer was wrong.
