//go:build long || tooling

package coinset

import "testing"

func TestClearedPartsLeaveTheDiskWithoutFillingMemory(t *testing.T) {
	const coins, partBits = 6 << 20, 7
	dir := &meter{}
	c := newChurn(t, dir, Options{PartBits: partBits, JournalAllowanceBytes: 1}, coins)
	defer c.set.Close()
	cp := finish(t, dir, c.set.Save())
	for part := range 1 << partBits * 3 / 4 {
		c.set.Clear(part)
		for range 10 {
			if check(t, c.set.Maintain()); c.set.WantsSave() {
				cp = finish(t, dir, c.set.Save())
			}
		}
		if unsaved := len(c.set.journal.chunks); unsaved > 2*blobChunks {
			t.Fatalf("%d MiB of the journal wait in memory", unsaved*chunkBytes>>20)
		}
	}
	var disk int64
	for _, blob := range cp.Blobs {
		disk += int64(blob.Size)
	}
	if most := c.set.Len()*int64(hashBytes)*3/2 + 2*blobChunks*chunkBytes; disk > most {
		t.Errorf("%d coins take %d bytes of disk, want at most %d", c.set.Len(), disk, most)
	}
}
