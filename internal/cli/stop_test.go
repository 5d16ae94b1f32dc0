//go:build long || tooling

package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The cluster file is a pipe that never ends, so reading it hangs as on a dead disk.
func TestANodeThatIsStuckInItsStartEndsWhenItIsToldToStop(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "cluster.toml")
	if err := syscall.Mkfifo(file, 0o600); err != nil {
		t.Fatal(err)
	}
	writer, err := os.OpenFile(file, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	root := Root()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs([]string{"node", "--cluster", file, "--name", "shard-0-a"})
	ctx, stop := context.WithCancel(t.Context())
	stop()
	ended := make(chan error, 1)
	go func() { ended <- root.ExecuteContext(ctx) }()
	select {
	case err = <-ended:
	case <-time.After(time.Minute):
		err = errors.New("it is still running")
	}
	if err == nil || !strings.Contains(err.Error(), "after it was told to stop") || !strings.Contains(err.Error(), "goroutine") {
		t.Errorf("it should end, and print its goroutines: %.200v", err)
	}
}
