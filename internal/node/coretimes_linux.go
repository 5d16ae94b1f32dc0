package node

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func readCoreTimes() (t coreTimes, known bool) {
	const tick = time.Second / 100 // the unit of /proc/stat
	var ours unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &ours) != nil {
		return t, false
	}
	_, cores, _ := strings.Cut(string(stat), "\n") // the first line has their sum
	for line := range strings.Lines(cores) {
		var core, user, nice, system, unused, awaitingDisk, interrupts, softInterrupts, stolen int
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &unused, &awaitingDisk, &interrupts, &softInterrupts, &stolen); err != nil {
			break
		}
		if ours.IsSet(core) {
			t.idle += time.Duration(unused+awaitingDisk) * tick
			t.busy += time.Duration(user+nice+system+interrupts+softInterrupts) * tick
			t.stolen += time.Duration(stolen) * tick
		}
	}
	return t, t.idle > 0
}
