# 1165. A node executes its program a second time at each start

Mended, but a start has [hung since](#a-hung-start-with-its-stacks), so that was not the only cause. 2027-01-09.

## How it showed

K58 is [bug 461](461-node-hangs-at-its-start.md): one start in some thousands hung before its first line. It has not been reproduced.

## Cause

It is not known. The one suspect that was left is the second `exec`, by which a node gave its timer slack to the runtime's threads.

## Fix

That `exec` is gone. A release sets the slack on all threads with `syscall.AllThreadsSyscall`. A build with cgo lacks that call, and writes to /proc.
`TestRelaxingTimersDoesNotStartTheProgramAgain` fails without the change. It cannot show that the hang is gone.

## Cost

A build with cgo that runs without `CAP_SYS_NICE` loses the slack, which [saved about a tenth](../cpu.md) of a replica's processor time. Releases have no cgo.

## Attack

A second tester's 150 starts had no hang, which is too few to judge by.

## A hung start, with its stacks

2027-01-10. In [an outside check](../checking-the-final-code.md), a checker logged nothing for over a minute, on crowded cores. SIGQUIT showed its main goroutine in `runtime.gcStart`, "stopping the world", while `cli.Root` was still defining its flags.
So it hung in Go's runtime, before the node had read a file. We have not found why.
