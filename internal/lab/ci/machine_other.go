//go:build !linux

package main

import (
	"os"
	"runtime"
)

func allowedCPUs() (cpus []int) {
	for cpu := range runtime.NumCPU() {
		cpus = append(cpus, cpu)
	}
	return cpus
}

func isYielding() bool { return false }

// Memory is measured only on Linux. Elsewhere we assume the least with which every test can run.
func memoryGB() float64 { return 24 }

func peakMemoryGB(*os.ProcessState) float64 { return 0 }
