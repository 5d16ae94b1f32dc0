package bench

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// stolen returns for how long, over all cores, a virtual machine's host has run other work in its place.
// It is zero where the system does not say.
func stolen() time.Duration {
	const stealField, tick = 8, 10 * time.Millisecond // see proc_stat(5)
	text, _ := os.ReadFile("/proc/stat")
	allCores, _, _ := strings.Cut(string(text), "\n")
	fields := strings.Fields(allCores)
	if len(fields) <= stealField {
		return 0
	}
	ticks, _ := strconv.ParseInt(fields[stealField], 10, 64)
	return time.Duration(ticks) * tick
}
