// Package guard finds flipped bits in the values that only one node has.
//
// A witness can bear out what follows from the log. It cannot bear out a leader's count of votes, or
// a message that waits to be sent. So each such value is kept twice, or with a checksum, and is checked
// before anything is done on its word. A failed check stops the process. None of these
// values is on disk, so the replica is sound again after a restart, and a successor leads meanwhile.
package guard

import (
	"bytes"
	"errors"
	"reflect"
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// ErrChanged is what a failed check panics with.
var ErrChanged = errors.New("a value has changed in memory by itself: check this machine's RAM, and then restart the node")

// Check stops the process unless two accounts of one value agree.
func Check(agree bool) {
	if !agree {
		panic(ErrChanged)
	}
}

// A Value is a small value that is kept twice. Its zero value holds that of T.
type Value[T comparable] struct{ value, twin T }

// Keep returns a value that is guarded from now on.
func Keep[T comparable](value T) Value[T] { return Value[T]{value, value} }

// Get checks the value, and returns it.
func (v *Value[T]) Get() T {
	Check(v.value == v.twin)
	return v.value
}

// Set replaces the value.
func (v *Value[T]) Set(value T) { v.value, v.twin = value, value }

// A Sum is a checksum of some memory. It covers addresses and padding too, so it is only
// good for comparing with a later sum of the same memory, which must not have been copied.
type Sum uint64

// And returns the sum of two things in order.
func (s Sum) And(next Sum) Sum { return (s^s>>32)*0x9e3779b97f4a7c15 + next }

// Check stops the process unless a fresh sum is the same.
func (s Sum) Check(fresh Sum) { Check(s == fresh) }

// Shallow returns the sum of a value's own bytes.
func Shallow[T any](v *T) Sum { return Items(unsafe.Slice(v, 1)) }

// Items returns the sum of the items' own bytes.
func Items[T any](items []T) Sum {
	return bytesAt(unsafe.Pointer(unsafe.SliceData(items)), uintptr(len(items))*unsafe.Sizeof(*new(T)))
}

// Term returns one item's part of a sum that is kept up as single items change. An item that is all zeros has none, nor has one
// beyond the end. So the list may grow.
func Term[T any](items []T, i int) Sum {
	if i >= len(items) {
		return 0
	}
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&items[i])), unsafe.Sizeof(items[i]))
	if bytes.Count(memory, []byte{0}) == len(memory) {
		return 0
	}
	return Items(memory) * Sum(2*i+1)
}

// Deep returns the sum of a value, and of all that its slices and pointers lead to. They must not form a cycle.
// It does not look into maps, strings, functions or interfaces.
func Deep[T any](v *T) Sum { return shapeOf(reflect.TypeFor[T]()).sum(unsafe.Pointer(v), 1) }

// bytesAt may span values that are neighbours only by chance.
//
//go:nocheckptr
func bytesAt(at unsafe.Pointer, n uintptr) Sum {
	return Sum(xxhash.Sum64(unsafe.Slice((*byte)(at), n)))
}

// A shape says where the slices and pointers of a type are, so that summing needs no reflection.
type shape struct {
	size       uintptr
	references []reference
}

type reference struct {
	offset  uintptr
	isSlice bool
	to      *shape
}

var shapes sync.Map // by reflect.Type

func shapeOf(t reflect.Type) *shape {
	if known, found := shapes.Load(t); found {
		return known.(*shape)
	}
	s := &shape{size: t.Size()}
	s.addReferences(t, 0)
	shapes.Store(t, s)
	return s
}

func (s *shape) addReferences(t reflect.Type, offset uintptr) {
	switch t.Kind() {
	case reflect.Slice, reflect.Pointer:
		s.references = append(s.references, reference{offset, t.Kind() == reflect.Slice, shapeOf(t.Elem())})
	case reflect.Struct:
		for i := range t.NumField() {
			s.addReferences(t.Field(i).Type, offset+t.Field(i).Offset)
		}
	case reflect.Array:
		for i := range t.Len() {
			s.addReferences(t.Elem(), offset+uintptr(i)*t.Elem().Size())
		}
	}
}

// sum covers n values that lie side by side. Lists that follow each other in memory, as the hashes of a batch do, are summed as one.
func (s *shape) sum(first unsafe.Pointer, n int) Sum {
	if first == nil || n == 0 {
		return 0
	}
	sum := bytesAt(first, uintptr(n)*s.size)
	var run unsafe.Pointer
	var runBytes uintptr
	for i := uintptr(0); i < uintptr(n) && len(s.references) > 0; i++ {
		for _, r := range s.references {
			at, items := unsafe.Add(first, i*s.size+r.offset), 1
			if r.isSlice {
				items = len(*(*[]byte)(at))
			}
			switch to := *(*unsafe.Pointer)(at); {
			case to == nil || items == 0:
			case len(r.to.references) > 0:
				sum = sum.And(r.to.sum(to, items))
			case uintptr(to) == uintptr(run)+runBytes:
				runBytes += uintptr(items) * r.to.size
			default:
				if run != nil {
					sum = sum.And(bytesAt(run, runBytes))
				}
				run, runBytes = to, uintptr(items)*r.to.size
			}
		}
	}
	if run != nil {
		sum = sum.And(bytesAt(run, runBytes))
	}
	return sum
}
