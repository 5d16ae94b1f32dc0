package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// syncsAtOnce lets a device serve many syncs with one flush.
const syncsAtOnce = 32

// SyncTrees puts some files and directories, and all below those, on the disk. Files that another program has just copied are
// only in memory, and a power cut would empty them. It passes over what cannot be opened, which is for its reader to judge.
func SyncTrees(roots ...string) error { return SyncTreesAround("", roots...) }

// SyncTreesAround is [SyncTrees], but below the roots it keeps out of every directory on the way to one path,
// which is absolute. Any of those may be the mount point of a file system that hangs.
func SyncTreesAround(avoided string, roots ...string) error {
	paths := map[string]bool{}
	for _, root := range roots {
		named, _ := filepath.Abs(root)
		way, _ := filepath.Rel(named, avoided)
		step, _, _ := strings.Cut(way, string(filepath.Separator))
		root, _ = filepath.EvalSymlinks(root)
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, unlisted error) error {
			if path != root && path == filepath.Join(root, step) && entry.IsDir() {
				return filepath.SkipDir
			}
			if unlisted == nil && (entry.IsDir() || entry.Type().IsRegular()) {
				paths[path] = true
			}
			return nil
		})
	}
	var syncing errgroup.Group
	syncing.SetLimit(syncsAtOnce)
	for path := range paths {
		syncing.Go(func() error {
			file, unopened := os.Open(path)
			if unopened != nil {
				return nil
			}
			defer file.Close()
			return unlessReadOnly(file.Sync())
		})
	}
	return syncing.Wait()
}

// unlessReadOnly drops the errors of a file system that is never written, such as one that holds a container's secrets.
func unlessReadOnly(err error) error {
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) {
		return nil
	}
	return err
}
