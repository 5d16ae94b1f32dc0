package wallet

import (
	"os"
	"strings"
	"time"
)

// An uptime is a reading of a clock that nobody can set, and that begins afresh at each boot.
type uptime struct {
	Boot    string        `json:"boot"`
	Elapsed time.Duration `json:"elapsed"`
}

// hostUptime is zero where there is no /proc.
func hostUptime() uptime {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	text, _ := os.ReadFile("/proc/uptime")
	seconds, _, _ := strings.Cut(string(text), " ")
	elapsed, err := time.ParseDuration(seconds + "s")
	if err != nil || len(boot) == 0 {
		return uptime{}
	}
	return uptime{strings.TrimSpace(string(boot)), elapsed}
}

// since knows nothing of a reading from another boot or another host, or of a host that gives none.
func (u uptime) since() (_ time.Duration, known bool) {
	now := hostUptime()
	return now.Elapsed - u.Elapsed, u.Boot != "" && now.Boot == u.Boot && now.Elapsed >= u.Elapsed
}
