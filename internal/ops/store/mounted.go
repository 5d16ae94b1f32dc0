package store

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// CheckMountPoint says whether a store may be begun at a place. A bare mount point looks like any other directory, and what was written
// there would be lost with the host, or hidden by the next mount. So for a directory the operator must name one that is mounted above it.
func CheckMountPoint(place, point string) error {
	u, err := parse(place)
	if err != nil || u.Scheme != "file" {
		return err
	}
	return checkMountPoint(os.DirFS("/"), u.Path, point)
}

func checkMountPoint(host fs.FS, path, point string) error {
	if point == "" {
		return fmt.Errorf("%s has no store yet, and may be on the wrong disk. If it should have one, mount its file system. "+
			"To begin one, give --mount-point with where its file system is mounted, which is / for this host's own", path)
	}
	path, pathErr := filepath.Abs(path)
	target, pointErr := filepath.Abs(point)
	if err := cmp.Or(pathErr, pointErr); err != nil {
		return err
	}
	switch target = resolved(target); {
	case !isWithin(resolved(path), target):
		return fmt.Errorf("%s is not on %s: correct the store's name, or --mount-point", path, point)
	case !isMounted(host, target):
		return fmt.Errorf("nothing is mounted at %s, so the store would be on another disk: mount its file system", point)
	}
	return nil
}

func isWithin(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}

// isMounted goes by the kernel's table. Where there is none, a mount point is on another device than its parent.
func isMounted(host fs.FS, point string) bool {
	if point == "/" {
		return true
	} else if mounted := mountPoints(host, "proc/self/mounts"); len(mounted) > 0 {
		return slices.Contains(mounted, point)
	}
	var own, parent syscall.Stat_t
	return syscall.Stat(point, &own) == nil && syscall.Stat(filepath.Dir(point), &parent) == nil && own.Dev != parent.Dev
}

// checkMounted refuses a path on a file system that the host is set to mount, and has not, whatever the operator has named.
// A host that lacks either table passes.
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
