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
	Idle   time.Duration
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
	return Totals{Busy: (user + nice + system + irq + softIRQ) * tick, Nice: nice * tick, Idle: (idle + wait) * tick, Stolen: steal * tick}
}

// Since returns what was added to earlier totals.
func (t Totals) Since(earlier Totals) Totals {
	return Totals{t.Busy - earlier.Busy, t.Nice - earlier.Nice, t.Idle - earlier.Idle, t.Stolen - earlier.Stolen}
}
