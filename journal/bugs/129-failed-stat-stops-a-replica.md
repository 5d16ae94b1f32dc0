# 129. A look at the directory that fails is taken for a log that was removed

Mended. 2027-01-05.

## How it showed

The independent check's plan `hardware`, with seed 950005 at `5c198eb`, made the calls `statx`, `newfstatat` and `getdents64` fail with EIO at three sites. No write failed.
Within 2.2 s all 15 replicas had ended, each saying that its log "has been removed or replaced". That was untrue, took every majority, and breaks P47 of [the promises](../promises.md). No answer was wrong.

## Cause

After any failure of `statx`, a file's identity was worked out in the way that is meant for file systems with no time of birth. That gives another text, so the file seemed to be another. A listing or a size that failed stopped the process too.

## Fix

The other way is taken only if `statx` is not supported, or gives no time of birth. A call that only looks at the directory or at a file's attributes is repeated for as long as the device fails it, with a line in the log each minute.
To the rest of the replica that is a disk that hangs, so a leader hands over, and the replica goes on once the fault has passed.

## Tests

`TestALookAtTheDirectoryThatFailsStopsNothing` has `strace` fail each of three calls now and then, and failed with two of them before. It is skipped where `strace` cannot run.

The first case, which is now the plan `stats`, was run again at `40c0c43`. No replica ended, and payments went on.

## Cost

A replica whose device fails only those calls, and for good, now waits where it used to stop.

## Attack

A second reader had `strace` fail those calls in running replicas at one to three sites, for several seconds, in six ways: with EIO always or every other time, with ENOMEM and with ESTALE. No replica ended, a mint settled each time, and the audit balanced.
Twice in ten such runs the status was degraded five seconds afterwards, for a reason that we did not record.

One form is left. If `statx` begins to fail with EPERM in a process for which it has worked, that passes for a sandbox that never allowed it, and the replica ends with the old, untrue message. It is well after a restart.
