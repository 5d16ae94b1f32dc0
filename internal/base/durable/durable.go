// Package durable changes the names of files so that the change survives a power cut. Syncing a file keeps only its content.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" {
		return nil // it cannot sync a directory
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// SyncName makes the name of a file durable, or its removal.
func SyncName(path string) error { return SyncDir(parent(path)) }

// parent is not [filepath.Dir], which would go up from a symbolic link by the text alone.
func parent(path string) string {
	dir, _ := filepath.Split(strings.TrimRight(path, string(filepath.Separator)))
	return dir + "."
}

// Rename is a durable [os.Rename].
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	if err := SyncName(to); err != nil || parent(from) == parent(to) {
		return err
	}
	return SyncName(from)
}

// MkdirAll is a durable [os.MkdirAll].
func MkdirAll(path string, mode fs.FileMode) error {
	var missing []string
	for dir := filepath.Clean(path); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		missing = append(missing, dir)
	}
	err := os.MkdirAll(path, mode)
	for i := 0; i < len(missing) && err == nil; i++ {
		err = SyncName(missing[i])
	}
	return err
}
