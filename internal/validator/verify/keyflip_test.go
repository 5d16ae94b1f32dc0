package verify

import (
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// A worker's keys lie in memory for as long as the validator runs. The checker may stop.
func TestAFlippedBitInAKeyChangesNoSwap(t *testing.T) {
	hasher := func(c *Checker) reflect.Value { return reflect.ValueOf(c.hasher).Elem() }
	version := func(c *Checker) reflect.Value { return hasher(c).FieldByName("versions").Index(0) }
	roundKeys := func(cipher reflect.Value) *byte {
		if library := cipher.Elem().FieldByName("library"); !library.IsNil() {
			return (*byte)(unsafe.Add(library.Elem().UnsafePointer(), 40))
		}
		return (*byte)(unsafe.Add(cipher.Elem().FieldByName("rounds").Addr().UnsafePointer(), 40))
	}
	// The lanes have their own copy of the key, where there are any.
	laneKey := func(c *Checker, offset int) *byte {
		if keyed := version(c).FieldByName("name").Elem().FieldByName("keyed"); !keyed.IsNil() {
			return (*byte)(unsafe.Add(keyed.UnsafePointer(), offset))
		}
		return new(byte)
	}
	for name, at := range map[string]func(c *Checker) *byte{
		"tag": func(c *Checker) *byte { return roundKeys(hasher(c).FieldByName("tag")) },
		"pad": func(c *Checker) *byte { return roundKeys(version(c).FieldByName("pad")) },
		"name": func(c *Checker) *byte {
			mac := version(c).FieldByName("name").Elem().FieldByName("library").Elem().Elem()
			return (*byte)(unsafe.Add(mac.FieldByName("ipad").UnsafePointer(), 8))
		},
		"the inner key of one lane": func(c *Checker) *byte { return laneKey(c, 8) },
		"the outer key of one lane": func(c *Checker) *byte { return laneKey(c, 512+12) },
		"network":                   func(c *Checker) *byte { return &c.network[0] },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if cause := recover(); cause != nil && cause != guard.ErrChanged {
					panic(cause)
				}
			}()
			c, p := newChecker(), purchase(1, bob)
			reduce := func() protocol.Swap {
				if _, err := c.Add(p.Encode(), nil); err != nil {
					t.Fatalf("a valid payment is called invalid: %v", err)
				}
				swaps, _ := c.Verify(1)
				return swaps[0]
			}
			want := reduce()
			*at(c) ^= 1
			if got := reduce(); got.Ref != want.Ref || !slices.Equal(got.Inputs, want.Inputs) || !slices.Equal(got.Outputs, want.Outputs) {
				t.Errorf("the same payment has another swap, with a good checksum: tag changed %t, inputs changed %t", got.Ref != want.Ref, !slices.Equal(got.Inputs, want.Inputs))
			}
		})
	}
}
