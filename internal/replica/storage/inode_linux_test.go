//go:build long || tooling

package storage_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

// The test runs itself under strace, which fails every call on the blob's name as ext4 does for a corrupt inode.
func TestABlobWhoseInodeIsCorruptIsMendedAndSwept(t *testing.T) {
	const inside = "KESTREL_TEST_INODE_DIR"
	content := []byte("content")
	blob := must(storage.WriteBlob(world.NewDisk(1).FS(), "blob", content))
	if path := os.Getenv(inside); path != "" {
		dir := must(storage.OpenDir(path))
		if err := storage.VerifyBlob(dir, blob); !errors.Is(err, storage.ErrDamaged) {
			t.Fatalf("verifying gave %v", err)
		}
		check(t, storage.WritePiece(dir, blob, 0, content, true))
		check(t, storage.FinishBlob(dir, blob))
		check(t, storage.SweepBlobs(dir, []storage.Blob{blob}))
		check(t, storage.VerifyBlob(dir, blob))
		if names := must(dir.List()); !slices.Equal(names, []string{blob.Name()}) {
			t.Errorf("the directory lists %v", names)
		}
		for range 2 {
			check(t, storage.SweepBlobs(dir, nil))
		}
		if left := must(os.ReadDir(path)); len(left) != 1 {
			t.Errorf("the sweep left %v", left)
		}
		return
	}
	path := filepath.Join(t.TempDir(), blob.Name())
	check(t, os.WriteFile(path, content, 0o600))
	self := exec.Command("strace", "-f", "-o", os.DevNull, "-P", path, "-P", blob.Name(), "-e", "inject=%file:error=EBADMSG", os.Args[0], "-test.run=^"+t.Name()+"$")
	self.Env = append(os.Environ(), inside+"="+filepath.Dir(path))
	if output, err := self.CombinedOutput(); err != nil {
		t.Errorf("%v: %.500s", err, output)
	}
}
