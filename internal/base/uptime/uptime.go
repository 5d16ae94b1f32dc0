// Package uptime reads a clock that nobody can set, and that begins afresh at each boot.
package uptime

import (
	"os"
	"strings"
	"time"
)

// A Reading is the time for which a host had been up.
type Reading struct {
	Boot    string        `json:"boot"`
	Elapsed time.Duration `json:"elapsed"`
}

// Now is zero where there is no /proc.
func Now() Reading {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	text, _ := os.ReadFile("/proc/uptime")
	seconds, _, _ := strings.Cut(string(text), " ")
	elapsed, err := time.ParseDuration(seconds + "s")
	if err != nil || len(boot) == 0 {
		return Reading{}
	}
	return Reading{strings.TrimSpace(string(boot)), elapsed}
}

// Age knows nothing of a reading from another boot or another host, or of a host that gives none.
func (r Reading) Age() (_ time.Duration, known bool) {
	now := Now()
	return now.Elapsed - r.Elapsed, r.Boot != "" && now.Boot == r.Boot && now.Elapsed >= r.Elapsed
}
