package storage_test

import (
	"bytes"
	"errors"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestAManifestOfAnotherLengthIsReadFromItsFirstCopy(t *testing.T) {
	for _, bodyBytes := range []int{10, 10_000} {
		body := bytes.Repeat([]byte{7}, bodyBytes)
		for size := int64(0); size < 40_000; size += 512 {
			dir := world.NewDisk(1).FS()
			check(t, storage.WriteManifest(dir, storage.Manifest{Body: body, Original: true}))
			file := must(dir.Open(storage.ManifestName))
			written := must(file.Size())
			if size <= written {
				check(t, file.Truncate(size))
			} else {
				must(file.WriteAt(bytes.Repeat([]byte{9}, int(size-written)), written))
			}
			switch m, err := storage.ReadManifest(dir); {
			case size < written/2:
				if !errors.Is(err, storage.ErrDamaged) {
					t.Errorf("%d bytes of %d gave %v", size, written, err)
				}
			case err != nil || !bytes.Equal(m.Body, body) || !m.Original || (m.Damage != nil) != (size != written):
				t.Errorf("%d bytes of %d gave the error %v, and the damage %v", size, written, err, m.Damage)
			}
		}
	}
}

func TestAManifestThatHasLostItsFrontIsReadFromItsSecondCopy(t *testing.T) {
	dir, body := world.NewDisk(1).FS(), bytes.Repeat([]byte{7}, 10_000)
	check(t, storage.WriteManifest(dir, storage.Manifest{Body: body}))
	file := must(dir.Open(storage.ManifestName))
	rest := make([]byte, must(file.Size())-512)
	must(file.ReadAt(rest, 512))
	check(t, storage.WriteFile(dir, storage.ManifestName, rest))
	if m, err := storage.ReadManifest(dir); err != nil || !bytes.Equal(m.Body, body) || m.Damage == nil {
		t.Errorf("the error is %v, and the damage %v", err, m.Damage)
	}
}
