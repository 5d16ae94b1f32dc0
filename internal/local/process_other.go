//go:build !linux

package local

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

// childAttributes keeps Ctrl-C from reaching a node. If it is paused when its
// parent dies, its process group is orphaned, and so the kernel hangs it up.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func usageOf(pid int) (Usage, error) {
	out, err := exec.Command("ps", "-o", "rss=", "-o", "time=", "-p", strconv.Itoa(pid)).Output()
	if err != nil {
		return Usage{}, err
	}
	var kibibytes int64
	var minutes, seconds float64
	_, err = fmt.Sscanf(string(out), "%d %f:%f", &kibibytes, &minutes, &seconds)
	return Usage{CPU: time.Duration((60*minutes + seconds) * float64(time.Second)), ResidentBytes: kibibytes << 10}, err
}

func confine(int, int) error { return errors.ErrUnsupported }
