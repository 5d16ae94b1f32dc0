package store

import (
	"cmp"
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
	path, err := filepath.Abs(path)
	if err != nil || len(mounted) == 0 {
		return err
	}
	for _, point := range mountPoints(host, "etc/fstab") {
		if slices.Contains(mounted, point) {
			continue // and is not looked at, since it may hang
		}
		target := resolved(point)
		if filepath.IsAbs(point) && strings.HasPrefix(resolved(path)+"/", target+"/") && !slices.Contains(mounted, target) {
			return fmt.Errorf("/etc/fstab lists %s, but nothing is mounted there, so the store would be on this host's own disk: mount its file system", point)
		}
	}
	return nil
}

// resolved follows the links in as much of a path as exists.
func resolved(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return cmp.Or(target, path)
	}
	return filepath.Join(resolved(filepath.Dir(path)), filepath.Base(path))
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
