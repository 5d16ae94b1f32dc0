package kv

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// Each branch in turn is made its own child. bbolt would follow that until the process died.
func TestALoopOfPagesIsAnErrorWhereverItIs(t *testing.T) {
	const rows = 2000
	mirror := filepath.Join(t.TempDir(), "mirror")
	store, size := newStore(t, mirror), os.Getpagesize()
	must(0, use(store, "", fill(rows)))
	lower(t, &maxCheckedBytes, 0)
	sound := map[string][]byte{store: must(os.ReadFile(store)), mirror: must(os.ReadFile(mirror))}
	for path, content := range sound {
		found := 0
		for at := 2 * size; at < len(content); at += size {
			if native.Uint16(content[at+8:]) != branchPage || native.Uint64(content[at:]) != uint64(at/size) {
				continue
			}
			damaged := bytes.Clone(content)
			count, _ := elementsOf(damaged[at:])
			for i := range count {
				native.PutUint64(elementAt(damaged[at:], i)[8:], uint64(at/size))
			}
			for path, content := range sound {
				must(0, errors.Join(os.WriteFile(path, content, 0o600), os.RemoveAll(path+suspectSuffix)))
			}
			must(0, os.WriteFile(path, damaged, 0o600))
			if err := use(store, "", fill(rows)); errors.Is(err, ErrDamaged) {
				found++
			} else if err != nil { // a page that is free gives none
				t.Errorf("page %d: %v", at/size, err)
			}
		}
		if found == 0 {
			t.Errorf("no loop was met in %s", path)
		}
	}
}
