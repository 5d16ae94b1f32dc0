package node

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"kestrel.example/kestrel/internal/protocol/health"
)

// withUsage adds what the process has used. Resident memory is known only on Linux.
func withUsage(report health.Report) health.Report {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		report.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	if statm, err := os.ReadFile("/proc/self/statm"); err == nil {
		var mapped, resident int64
		fmt.Sscan(string(statm), &mapped, &resident)
		report.ResidentBytes = resident * int64(os.Getpagesize())
	}
	return report
}
