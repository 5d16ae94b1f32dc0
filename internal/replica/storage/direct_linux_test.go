package storage

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
)

// Each write is read back at once, so that the next finds its neighbours, and any pages that it replaces, in the cache.
func TestALargeWriteLeavesTheSameFileAsAnOrdinaryOne(t *testing.T) {
	path := t.TempDir()
	dir, err := OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	file, err := dir.Create("draft")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := dir.Rename("draft", "file"); err != nil {
		t.Fatal(err)
	}
	var want []byte
	for _, w := range []struct{ back, size int }{
		{0, leastDirectBytes}, {0, leastDirectBytes + 1}, {0, 7}, {0, 2*mostDirectBytes + cachePageBytes - 8},
		{0, leastDirectBytes - 1}, {0, leastDirectBytes}, {mostDirectBytes, leastDirectBytes + 5}, {100, mostDirectBytes},
	} {
		offset, data := len(want)-w.back, make([]byte, w.size)
		rand.Read(data)
		want = append(want, make([]byte, max(w.size-w.back, 0))...)
		copy(want[offset:], data)
		if n, err := file.WriteAt(data, int64(offset)); n != len(data) || err != nil {
			t.Fatalf("wrote %d of %d bytes: %v", n, len(data), err)
		}
		if got, err := os.ReadFile(filepath.Join(path, "file")); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("after %d bytes at %d the file has %d bytes, and differs from the %d written: %v", w.size, offset, len(got), len(want), err)
		}
	}
	if err := file.Sync(); err != nil {
		t.Fatal(err)
	}
	file.DropCache()
	if got, err := os.ReadFile(filepath.Join(path, "file")); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the device holds other bytes: %v", err)
	}
}
