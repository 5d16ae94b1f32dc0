// Package cputime reads how the machine's cores have spent their time.
package cputime

import (
	"fmt"
	"os"
	"time"
)

// Totals are sums over all cores. They are zero where the system does not say.
type Totals struct {
	Busy   time.Duration // running anything at all
	Nice   time.Duration // the part of Busy in which programs ran at a lowered priority
	Kernel time.Duration // the part of Busy in system calls and interrupts
	Idle   time.Duration
	Disk   time.Duration // the part of Idle in which some program waited for a disk
	Stolen time.Duration // while a virtual machine's host ran other work in its place
}

// Read returns the totals since the machine started. See proc_stat(5).
func Read() Totals {
	const tick = 10 * time.Millisecond
	var user, nice, system, idle, wait, irq, softIRQ, steal time.Duration
	text, _ := os.ReadFile("/proc/stat")
	if _, err := fmt.Sscan(string(text), new(string), &user, &nice, &system, &idle, &wait, &irq, &softIRQ, &steal); err != nil {
		return Totals{}
	}
	return Totals{Busy: (user + nice + system + irq + softIRQ) * tick, Nice: nice * tick, Kernel: (system + irq + softIRQ) * tick,
		Idle: (idle + wait) * tick, Disk: wait * tick, Stolen: steal * tick}
}

// Since returns what was added to earlier totals.
func (t Totals) Since(earlier Totals) Totals {
	return Totals{t.Busy - earlier.Busy, t.Nice - earlier.Nice, t.Kernel - earlier.Kernel, t.Idle - earlier.Idle, t.Disk - earlier.Disk, t.Stolen - earlier.Stolen}
}

// Sum returns all the time of all cores.
func (t Totals) Sum() time.Duration { return t.Busy + t.Idle + t.Stolen }
