//go:build unix

package kv

import (
	"os"
	"syscall"
)

// giveOwnerOf gives a new file the user and group of a store, if there is one. Otherwise one command by root would lock
// the store's user out. A failure is ignored, since some file systems have no owners, and the file serves its maker all the same.
func giveOwnerOf(store string, f *os.File) {
	if info, err := os.Stat(store); err == nil {
		owner := info.Sys().(*syscall.Stat_t)
		f.Chown(int(owner.Uid), int(owner.Gid))
	}
}
