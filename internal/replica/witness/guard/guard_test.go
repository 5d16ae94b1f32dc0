package guard

import (
	"testing"
	"unsafe"
)

type part struct {
	number uint16
	hashes [][4]byte
}

type whole struct {
	flag  bool
	parts []part
	pair  [2]*part
}

func bits[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

func TestDeepChangesWithEveryBitThatAValueLeadsTo(t *testing.T) {
	w := &whole{parts: []part{{}, {hashes: make([][4]byte, 2)}}, pair: [2]*part{nil, {hashes: make([][4]byte, 1)}}}
	sound := Deep(w)
	for i, memory := range [][]byte{bits(&w.flag), bits(&w.parts[1].number), bits(&w.parts[1].hashes[1]), bits(&w.pair[1].number), bits(&w.pair[1].hashes[0])} {
		for bit := range 8 * len(memory) {
			memory[bit/8] ^= 1 << (bit % 8)
			if Deep(w) == sound {
				t.Errorf("bit %d of place %d is not covered", bit, i)
			}
			memory[bit/8] ^= 1 << (bit % 8)
		}
	}
	sound.Check(Deep(w))
}

func TestAValueThatHasChangedIsNotReturned(t *testing.T) {
	var v Value[uint32]
	v.Set(7)
	for bit := range 8 * len(bits(&v)) {
		bits(&v)[bit/8] ^= 1 << (bit % 8)
		func() {
			defer func() {
				if cause := recover(); cause != ErrChanged {
					t.Errorf("bit %d: %v", bit, cause)
				}
			}()
			v.Get()
		}()
		bits(&v)[bit/8] ^= 1 << (bit % 8)
	}
}
