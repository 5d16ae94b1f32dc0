//go:build privileged && linux

package kv

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The test has a disk of its own, since the temporary directory may be on no device.
func TestACheckOfTheStoreReadsTheDevice(t *testing.T) {
	const rows, rowBytes = 2048, 1 << 10
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	must(exec.Command("mkfs.ext4", "-q", image, "64M").Output())
	must(exec.Command("mount", "-o", "loop", image, dir).Output())
	defer unix.Unmount(dir, unix.MNT_DETACH)
	db := must(Create(filepath.Join(dir, "store"), []byte("header"), testKeys(), func(tx *Tx) {
		for i := range rows {
			tx.Set(fmt.Append(nil, i), make([]byte, rowBytes))
		}
	}))
	defer db.Close()
	var before, after unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &before))
	must(0, db.Verify())
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &after))
	if read := (after.Inblock - before.Inblock) * 512; read < rows*rowBytes {
		t.Errorf("the check read only %d bytes from the device", read)
	}
}
