package node

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// idleTime returns for how long the cores that the process may use have been idle, added up.
func idleTime() (idle time.Duration, known bool) {
	const tick = time.Second / 100 // the unit of /proc/stat
	var ours unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &ours) != nil {
		return 0, false
	}
	_, cores, _ := strings.Cut(string(stat), "\n") // the first line has their sum
	for line := range strings.Lines(cores) {
		var core, user, nice, system, unused, awaitingDisk int
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d", &core, &user, &nice, &system, &unused, &awaitingDisk); err != nil {
			break
		}
		if ours.IsSet(core) {
			idle += time.Duration(unused+awaitingDisk) * tick
		}
	}
	return idle, idle > 0
}
