package gateway

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyWorkersGiveWay(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const lowest = 1
	priority := func() int { return must(unix.Getpriority(unix.PRIO_PROCESS, 0)) }
	usual, lowered := priority(), make(chan int)
	go func() {
		lowerPriority()
		lowered <- priority()
	}()
	if got := <-lowered; got != max(usual-workerNiceness, lowest) || priority() != usual {
		t.Errorf("from a priority of %d, the worker has %d and the rest %d", usual, got, priority())
	}
}
