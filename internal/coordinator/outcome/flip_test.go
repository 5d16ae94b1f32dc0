//go:build long || tooling

package outcome

import (
	"fmt"
	"reflect"
	"testing"
	"unsafe"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// No digest covers a complete bucket, and "no outcome" in one is told as "expired" with no witness. So after one flipped
// bit the store must give the right answer, an error or a panic. That also goes for a store that is opened from its next checkpoints.
func TestAFlippedBitInACompleteBucketOrItsFileLosesNoOutcome(t *testing.T) {
	const seconds, buckets, each = 4, 6, 8
	options := Options{BucketSeconds: seconds, VolumeBuckets: buckets}
	ref := func(n uint64) protocol.Ref { return protocol.Ref{Tag: random(n), Expiry: int64(n/each) * 2 * seconds} }
	// Of the buckets, the first half are files that are ready to be bound, and the rest are ready to be sealed.
	prepare := func(dir storage.FS) *Store {
		s := openWith(t, dir, storage.Checkpoint{}, options)
		for n := range uint64(buckets * each) {
			s.Put(ref(n), fate(n))
		}
		s.SealBefore(buckets * seconds)
		finish(t, dir, s.Save())
		s.SealBefore(2 * buckets * seconds)
		s.PruneBefore(0)
		return s
	}
	try := func(number, bit int, duringSave bool) {
		dir := world.NewDisk(1).FS()
		s := prepare(dir)
		defer s.Close()
		var save storage.Save
		if duringSave {
			save = s.Save()
		}
		n := numbersIn("store", reflect.ValueOf(s))[number]
		*n.value ^= 1 << bit
		defer func() { _ = recover() }()
		requireKept := func(s *Store, when string) {
			for i := range uint64(buckets * each) {
				if got, _, err := s.Read(ref(i))(); err == nil && got != fate(i) {
					t.Errorf("bit %d of %s: %s, payment %d has the answer %d, where 0 is expired; it had %d", bit, n.name, when, i, got, fate(i))
					return
				}
			}
		}
		requireKept(s, "at once")
		for saves := 1; saves <= buckets; saves++ { // enough to bind the volumes
			if saves > 1 || !duringSave {
				save = s.Save()
			}
			cp, err := save.Write(dir)
			if err != nil {
				return
			}
			save.Done()
			requireKept(s, fmt.Sprint("after save ", saves))
			if restarted, err := Open(dir, cp, options); err == nil {
				requireKept(restarted, fmt.Sprint("after a restart from save ", saves))
				restarted.Close()
			}
		}
	}
	s := prepare(world.NewDisk(1).FS())
	defer s.Close()
	for number := range numbersIn("store", reflect.ValueOf(s)) {
		for _, bit := range []int{0, 1, 2, 3, 32, 63} {
			try(number, bit, false)
			try(number, bit, true)
		}
	}
}

type number struct {
	name  string
	value *uint64
}

// numbersIn finds the 64-bit numbers that a value leads to, but for those in a table's pages and parts, which have sums.
func numbersIn(name string, v reflect.Value) (numbers []number) {
	switch v.Kind() {
	case reflect.Int, reflect.Int64, reflect.Uint64:
		return []number{{name, (*uint64)(unsafe.Pointer(v.UnsafeAddr()))}}
	case reflect.Pointer:
		return numbersIn(name, v.Elem())
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			numbers = append(numbers, numbersIn(fmt.Sprintf("%s[%d]", name, i), v.Index(i))...)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i).Name; field != "pool" && field != "parts" {
				numbers = append(numbers, numbersIn(name+"."+field, v.Field(i))...)
			}
		}
	}
	return numbers
}
