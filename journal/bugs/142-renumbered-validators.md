# 142. Changing the validators' hosts in the cluster file, as documented, shuts providers out

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. The cluster is stopped, every `host` in `cluster.toml` is changed, and it is started again. The nodes find each other, but every client refuses the validators' certificates, which are for the old hosts.
No document gave a remedy.

## Cause

The documented procedure lacked a step. Providers check a validator's host, as any TLS client does, so a new host needs a new certificate. No edit of a file can give it one, since only the offline authority can.

## Fix

The procedure now ends by moving each such validator to its own new host, which issues the certificate. A validator whose certificate is for another host logs that command as it starts, and the status gives the same remedy.

We did not make the Go client accept a validator at any host. That would weaken its check, and would not help providers that use other clients.

## Tests

`TestAValidatorWhoseCertificateIsForAnotherHostGivesTheRemedy` fails without the fix. In the tester's case, the five moves took 15 s. The status was then healthy, a mint was confirmed, and an audit balanced.

## Cost

Payments wait until validators at three sites have been moved, and those get new ports. No format changes.

## Attack

A second tester changed every host of a real cluster that had an added shard and a moved replica, and followed the new procedure with its default ports. The five moves took 13 s, and then the status was healthy, a mint was confirmed and the audit balanced. The tester found a fault in the move on which the procedure relies: the old validator is retired before the new one has opened its API port, so the site has no validator if that port is taken. That is [bug 172](172-validator-that-cannot-start-is-swapped-in.md).
