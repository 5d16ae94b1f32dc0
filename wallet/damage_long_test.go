//go:build long || race

package wallet_test

import (
	"math/rand/v2"
	"os"
	"testing"
)

// A fuzzer's coverage says little about where the structure of a file lies. So this harms the start of every page.
func TestHarmToEachPageIsNoticedOrHarmless(t *testing.T) {
	for _, target := range targets(t) {
		noticed := 0
		for page := range uint16(len(target.files[target.file]) / os.Getpagesize()) {
			for kind := range uint8(6) {
				if target.judge(t, target.file, harm{kind, page, rand.N[uint16](80), []byte{1 << rand.N(8)}}) {
					noticed++
				}
			}
		}
		if noticed == 0 {
			t.Error("no harm was noticed")
		}
	}
}
