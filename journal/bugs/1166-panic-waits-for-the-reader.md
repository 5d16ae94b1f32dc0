# 1166. A program that panics hangs while the reader of its log is stalled

Mended in part. 2027-01-09.

## How it showed

K66, which was a recorded cost of bug 222. A test showed it with a pipe and with a socket.

## Cause

Go stops all goroutines, and then writes the panic's text to descriptor 2, which blocks.

## Fix

Every command that stays up makes that descriptor fail rather than wait, and logs through a copy which does wait. A pipe is opened anew for that, so that no other program sees the change.
`TestAPanicEndsTheProcessThoughItsReaderHasStalled` fails without it. A timer in the kernel that kills a silent process would also have killed one that is only paused.

## Cost

A panic's text, or a dump of goroutines, loses what does not fit in the pipe at that moment.
A socket cannot be opened anew, so another program that shares it finds it non-blocking too. Systemd gives each unit its own.

## What is left

Without /proc, as on macOS, a pipe still blocks. So does a terminal that is stopped.

## Attack

A second tester read the change and saw no flaw, but ran nothing.
