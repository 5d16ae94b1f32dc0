//go:build privileged && linux

package main

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
)

func TestADriveLosesOnlyWhatWasNotSynced(t *testing.T) {
	d := drive(filepath.Join(t.TempDir(), "drive"))
	if err := d.create(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := d.unmount(); err != nil {
			t.Error(err)
		}
	})
	for range 5 { // another program may sync every file system just before a cut
		if err := cmp.Or(d.run(`printf kept >"$1/synced" && sync "$1/synced" "$1"`), d.cutPower(), d.remount()); err != nil {
			t.Fatal(err)
		}
		if text, err := os.ReadFile(filepath.Join(string(d), "synced")); string(text) != "kept" {
			t.Fatalf("the file that was synced has %q, %v", text, err)
		}
		if d.lostWrites() {
			return
		}
	}
	t.Error("no cut lost a write")
}
