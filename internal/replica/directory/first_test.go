package directory

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestTheFirstCheckpointOfAnEarlierReleaseIsRead(t *testing.T) {
	dir, err := storage.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	self, body := protocol.Node{Role: protocol.Coordinator}, []byte{1, 2, 'h', 'i', 0} // version 1, a head, and no blobs
	if err := storage.WriteFile(dir, FirstName, sumOfFirst(self, [32]byte{}, body), body); err != nil {
		t.Fatal(err)
	}
	if first, err := ReadFirst(dir, self, [32]byte{}); err != nil || string(first.Head) != "hi" || first.Opens != 0 {
		t.Errorf("it reads as %+v: %v", first, err)
	}
}
