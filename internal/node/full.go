package node

import (
	"context"
	"errors"
	"syscall"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// fullDiskTime is how long a replica that a full disk has stopped goes on saying so. It then exits, since a start may free room.
	fullDiskTime = timing.Recover
	// roomMadeBytes is how much must be freed for it to exit sooner.
	roomMadeBytes = 16 << 20
)

// tellOfFullDisk opens the admin port again if a full disk is why the replica has stopped, so that the status can name the cause.
func (n *node) tellOfFullDisk(ctx context.Context, cause error) {
	if !errors.Is(cause, syscall.ENOSPC) && !errors.Is(cause, syscall.EDQUOT) || n.admin == nil {
		return
	}
	at, wanted := n.endpoint()
	if !wanted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, fullDiskTime)
	defer cancel()
	n.role.Store(nil)
	free, size, _ := roomAt(n.DataDir)
	port := n.adminPort()
	port.Report = func() health.Report {
		report := n.report()
		report.Disk = &health.Disk{Full: true, FreeBytes: free, SizeBytes: size}
		return report
	}
	go func() {
		for sleep.For(ctx, timing.Tick) { // the port that was open may not have closed yet
			if l, err := at.Listen(at.AdminPort); err == nil {
				port.Serve(ctx, l)
			}
		}
	}()
	for now := free; now < free+roomMadeBytes && sleep.For(ctx, timing.Repeat); {
		now, _, _ = roomAt(n.DataDir)
	}
}
