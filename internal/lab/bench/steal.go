package bench

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// The fields of the first line of /proc/stat; see proc_stat(5).
const userField, niceField, systemField, irqField, softIRQField, stealField = 1, 2, 3, 6, 7, 8

// stolen returns for how long, over all cores, a virtual machine's host has run other work in its place.
func stolen() time.Duration { return machineTime(stealField) }

// busy returns for how long, over all cores, the machine has run anything at all.
func busy() time.Duration {
	return machineTime(userField, niceField, systemField, irqField, softIRQField)
}

// machineTime is zero where the system does not say.
func machineTime(wanted ...int) (sum time.Duration) {
	const tick = 10 * time.Millisecond
	text, _ := os.ReadFile("/proc/stat")
	allCores, _, _ := strings.Cut(string(text), "\n")
	fields := strings.Fields(allCores)
	for _, field := range wanted {
		if field < len(fields) {
			ticks, _ := strconv.ParseInt(fields[field], 10, 64)
			sum += time.Duration(ticks) * tick
		}
	}
	return sum
}
