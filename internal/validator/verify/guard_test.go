package verify

import (
	"reflect"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// A good payment and a forged one wait for their batch to close. The checker may stop.
func TestAFlippedBitInAnOpenBatchChangesNoVerdict(t *testing.T) {
	for name, flip := range map[string]func(c *Checker){
		"id":        func(c *Checker) { c.claims[0].id[3] ^= 1 },
		"signature": func(c *Checker) { c.signatures[1].Bytes[3] ^= 1 },
		"verdict":   func(c *Checker) { c.Begin(1); c.good[1] = true },
		"the verifier's note of whose signature is bad": func(c *Checker) {
			c.Begin(100)
			paymentOf := reflect.ValueOf(&c.verifier).Elem().FieldByName("paymentOf")
			for i := range paymentOf.Len() {
				*(*int)(paymentOf.Index(i).Addr().UnsafePointer()) = 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if cause := recover(); cause != nil && cause != guard.ErrChanged {
					panic(cause)
				}
			}()
			c := newChecker()
			for _, raw := range [][]byte{purchase(1, bob).Encode(), forge(purchase(2, bob)).Encode()} {
				if _, err := c.Add(raw, nil); err != nil {
					t.Fatal(err)
				}
			}
			flip(c)
			if _, passed := c.Verify(100); !slices.Equal(passed, []bool{true, false}) {
				t.Errorf("the verdicts are %v", passed)
			}
		})
	}
}
