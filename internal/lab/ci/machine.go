package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/crypto/ed25519x8"
)

// A machine is what the jobs run on.
type machine struct {
	cpus       []int // that this process may use
	memoryGB   float64
	privileged bool // it may make namespaces and loop devices
	idleClass  bool // it has Linux's class for threads that give way to all others
	yielding   bool // this process was started in that class
	vectorUnit bool // it can run all the kernels in internal/crypto

	load     func() load
	patience time.Duration // jobs wait for the load to fall only while the run can still end within this
	limit    time.Duration // if not zero, no job starts that would end later
}

func thisMachine(patience time.Duration) machine {
	return machine{
		load:       new(gauge).read,
		patience:   patience,
		cpus:       allowedCPUs(),
		memoryGB:   memoryGB(),
		privileged: exec.Command("unshare", "--net", "--mount", "losetup", "--find").Run() == nil,
		idleClass:  exec.Command("chrt", "--idle", "0", "true").Run() == nil,
		yielding:   isYielding(),
		vectorUnit: ed25519x8.UsesIFMA(),
	}
}

// These are the reasons why a developer's run may leave out many jobs.
const (
	lacksPriority = "they have real deadlines, and this run has only idle time"
	lacksTime     = "they would not have ended in time"
)

func (m machine) lacksRoot() string {
	if m.privileged {
		return ""
	}
	return "it needs root on Linux, to make namespaces and loop devices"
}

func (m machine) lacksVectorUnit() string {
	if m.vectorUnit {
		return ""
	}
	return "this processor lacks AVX-512 IFMA"
}

func (m machine) lacksCores(cores int) string {
	if len(m.cpus) >= cores {
		return ""
	}
	return fmt.Sprintf("its load needs %d cores", cores)
}

// wrapper returns the commands that put a job in its lane.
func (m machine) wrapper(j *job) []string {
	threads := fmt.Sprintf("GOMAXPROCS=%.0f", j.cores)
	switch {
	case j.lane == computing && m.idleClass:
		return []string{"env", threads, "nice", "-n", "19", "chrt", "--idle", "0"} // nice, so that the gauge can tell its work apart
	case j.lane == computing:
		return []string{"env", threads, "nice", "-n", "19"}
	}
	var command []string
	if j.lane == quiet && runtime.GOOS == "linux" {
		command = []string{"taskset", "-c", strings.ReplaceAll(strings.Trim(fmt.Sprint(j.cpus), "[]"), " ", ",")}
	}
	switch {
	case os.Geteuid() != 0:
		return command
	case j.yields: // as a live validator's workers do
		return append(command, "nice", "-n", "10")
	case j.lane == loaded:
		return append(command, "nice", "-n", "-20")
	}
	return append(command, "nice", "-n", "-5")
}
