package durable

import "golang.org/x/sys/unix"

// IsFleeting reports whether a path is known to be in memory, or in the layer of files that goes with a container.
func IsFleeting(path string) bool {
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) != nil {
		return false
	}
	kind := uint32(fs.Type)
	return kind == unix.OVERLAYFS_SUPER_MAGIC || kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC
}
