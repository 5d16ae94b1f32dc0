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
	report.CPUSeconds = processorTime().Seconds()
	if statm, err := os.ReadFile("/proc/self/statm"); err == nil {
		var mapped, resident int64
		fmt.Sscan(string(statm), &mapped, &resident)
		report.ResidentBytes = resident * int64(os.Getpagesize())
	}
	return report
}

// processorTime returns how much of it the process has used.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
