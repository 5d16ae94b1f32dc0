package local

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes keeps Ctrl-C from reaching a node, and has the kernel kill it
// with its parent, even if it is paused.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func usageOf(pid int) (Usage, error) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return Usage{}, err
	}
	// Fields are numbered as in proc(5). The second, in brackets, may hold spaces.
	const firstAfterName, userTicks, systemTicks, residentPages = 3, 14, 15, 24
	const tick = 10 * time.Millisecond
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	field := func(number int) int64 {
		n, _ := strconv.ParseInt(string(fields[number-firstAfterName]), 10, 64)
		return n
	}
	io, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid)) // the kernel may keep no such account
	count := func(name string) (n int64) {
		_, rest, _ := bytes.Cut(io, []byte("\n"+name+":"))
		fmt.Sscan(string(rest), &n)
		return n
	}
	return Usage{
		CPU: time.Duration(field(userTicks)+field(systemTicks)) * tick, ResidentBytes: field(residentPages) * int64(os.Getpagesize()),
		WrittenBytes: count("write_bytes"), WriteCalls: count("syscw"),
	}, nil
}

// firstCores returns the cores that this program had before it was first confined.
var firstCores = sync.OnceValues(func() (cores unix.CPUSet, err error) {
	err = unix.SchedGetaffinity(0, &cores)
	return cores, err
})

func confine(pid, cores int) error {
	allowed, err := firstCores()
	if err != nil {
		return err
	}
	var kept unix.CPUSet
	for core := 0; kept.Count() < min(cores, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			kept.Set(core)
		}
	}
	// A thread that is not yet confined may start another meanwhile.
	for done, more := map[int]bool{}, true; more; {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		more = false
		for _, thread := range threads {
			if id, _ := strconv.Atoi(thread.Name()); !done[id] {
				if err := unix.SchedSetaffinity(id, &kept); err != nil && !errors.Is(err, unix.ESRCH) {
					return err
				}
				done[id], more = true, true
			}
		}
	}
	return nil
}
