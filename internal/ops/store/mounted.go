package store

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// checkMounted refuses a path on a file system that the host is set to mount, and has not. Nothing else shows that at a backup's
// first start. A host that lacks either table passes.
func checkMounted(host fs.FS, path string) error {
	mounted := mountPoints(host, "proc/self/mounts")
	if len(mounted) == 0 {
		return nil
	}
	for _, point := range mountPoints(host, "etc/fstab") {
		if isBelow(path, point) && !slices.Contains(mounted, point) {
			if target, err := filepath.EvalSymlinks(point); err != nil || !slices.Contains(mounted, target) {
				return fmt.Errorf("/etc/fstab lists %s, but nothing is mounted there, so the store would be on this host's own disk: mount its file system", point)
			}
		}
	}
	return nil
}

// isBelow reports whether a path is a directory other than the root, or is in it.
func isBelow(path, dir string) bool {
	path, err := filepath.Abs(path)
	return err == nil && strings.HasPrefix(path+"/", dir+"/")
}

func mountPoints(host fs.FS, table string) (points []string) {
	text, _ := fs.ReadFile(host, table)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}
