package client

import (
	"errors"
	"syscall"
	"testing"

	"kestrel.example/kestrel/internal/base/durable"
)

func TestNoLineCountsAsKeptUntilItsFilesNameIsDurable(t *testing.T) {
	syncDir = func(string) error { return syscall.EIO }
	defer func() { syncDir = durable.SyncDir }()
	files := journalFiles{dir: t.TempDir(), maxBytes: unbounded}
	defer files.end()
	for range 2 {
		if err := files.write(confirming([]byte("a line"))); !errors.Is(err, syscall.EIO) {
			t.Errorf("a write gives %v", err)
		}
	}
	syncDir = durable.SyncDir
	if err := files.write(confirming([]byte("a line"))); err != nil {
		t.Errorf("once the disk is mended, a write gives %v", err)
	}
}
