//go:build privileged

package store

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestWhatRootWritesBelongsToTheStoresOwner(t *testing.T) {
	const user, group = 65534, 65533
	root := t.TempDir()
	must(0, os.Chown(root, user, group))
	must(0, os.Mkdir(filepath.Join(root, "pruned"), 0o700))
	s := must(Open(root, S3Options{}, false))
	for _, name := range []string{IdentityName, "pruned/1", "founders/build/shard-0-a"} {
		must(0, s.Put(t.Context(), name, []byte(name)))
	}
	must(0, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if owner := must(info, err).Sys().(*syscall.Stat_t); owner.Uid != user || owner.Gid != group {
			t.Errorf("%s belongs to %d:%d", path, owner.Uid, owner.Gid)
		}
		return nil
	}))
}

func TestInADirectoryOfRootsTheStoresOwnerIsThatOfItsIndex(t *testing.T) {
	const user = 65534
	root := t.TempDir()
	must(0, os.Mkdir(filepath.Join(root, "index"), 0o700))
	must(0, os.Chown(filepath.Join(root, "index"), user, user))
	must(0, must(Open(root, S3Options{}, false)).Put(t.Context(), "pruned/1", nil))
	for _, name := range []string{"pruned", "pruned/1"} {
		if owner := must(os.Stat(filepath.Join(root, name))).Sys().(*syscall.Stat_t); owner.Uid != user {
			t.Errorf("%s belongs to %d", name, owner.Uid)
		}
	}
}
