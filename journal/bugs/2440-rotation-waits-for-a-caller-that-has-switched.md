# 2440. A rotation waits for ever for a caller that uses its new credential

Fixed. 2027-01-10. CI found it, in `TestAClusterIsRestoredFromS3AfterARotationOfItsAuthority`.

## How it showed

`kestrel authority status --wait` waited its ten minutes for `auditor "default"`, which had taken up its new credential within seconds. `finish` would have been refused too.

## Cause

The status is to go by a holder's last call. But a validator noted only the first call of each connection, and a client's connections stay open for days.

Every five seconds a client asks each site to which it has no connection for its roll, on a connection that it then closes. After a restart of all nodes that is every site. The same tick can bring the new credential.
The short connections then show the old one, and race with the lasting ones, which show the new. If an old one came last, it stayed the last that was noted.

Sixteen auditors on the reference network were made to take up their credentials at such a tick, and two were waited for without end. The one that we looked at had no old connection open, and its last had come 4 ms after its last new one.
With no delays between the sites, none of sixteen was caught.

The mistake went the other way too: a holder that went on calling on an old connection after one call with its new credential, and then hung up, counted as having switched.

## Fix

A validator notes every call, and every message of a stream. The operators' port did so already. With that, none of the sixteen was waited for.

Two other cures were not built. The client cannot order calls that are under way. To count any open connection with the new credential as a use would overlook a second program that still calls with the old.

## Cost

A lock and a reading of the clock for each call or message, not for each payment. It was not measured.

The times are those of the nodes' clocks. If a node whose clock is ahead saw the last old call, the status can wait that much longer.

## Tests

`TestALateCallWithAnOldCredentialDoesNotHoldUpARotation` makes the late call on real processes. `TestEveryCallAndMessageIsAUseOfItsCredential` checks the validator's notes. Both fail without the fix.
