//go:build long || tooling

package storage_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Each file in turn is put back as it was at some earlier time, and the rest of the log stays.
func TestAnOldCopyOfOneSegmentBringsBackNoReplacedEntry(t *testing.T) {
	for seed := range uint64(500) {
		disk, rng := world.NewDisk(seed), rand.New(rand.NewPCG(seed, 0))
		check(t, storage.CreateLog(disk.FS(), storage.Owner{}, storage.Position{}))
		log, m, copies := must(storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes)), model{}, [][2]string{}
		for range 30 {
			m = must(m.change(log, rng))
			names := slices.DeleteFunc(disk.Files(), isMark)
			copies = append(copies, [2]string{names[len(names)-2], string(disk.Content(names[len(names)-2]))})
		}
		image := disk.Image()
		for _, old := range copies {
			if disk.RollBack(image); !slices.Contains(disk.Files(), old[0]) {
				continue
			}
			check(t, storage.WriteFile(disk.FS(), old[0], []byte(old[1])))
			log, err := storage.OpenLog(disk.FS(), storage.Owner{}, segmentBytes)
			if errors.Is(err, storage.ErrDamaged) {
				continue
			}
			check(t, err)
			base, last := log.Bounds()
			from := max(base.Index, m.run.After.Index) // a lost Restart may leave older entries in front
			_, want := m.run.Cut(int(from - m.run.After.Index))
			if last != m.run.Last() || from < last.Index && !reflect.DeepEqual(must(log.Read(from, last.Index, math.MaxInt64)), want) {
				t.Fatalf("seed %d: with the first %d bytes of %s, the log has other entries", seed, len(old[1]), old[0])
			}
		}
	}
}
