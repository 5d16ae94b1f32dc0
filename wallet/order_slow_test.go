//go:build long || tooling

package wallet_test

import (
	"testing"
	"time"
)

func TestOrderLastsAsLongAsAskedAndNoLonger(t *testing.T) {
	for elapsed := time.Duration(0); elapsed < 30*time.Minute; elapsed += 61 * time.Second {
		l, treasury := newLedger(), create(t)
		order := signed(must(treasury.PrepareMint(t.Context(), l, treasury.Address(), 1, 20*time.Minute)))
		l.elapsed = elapsed
		confirmed := must(treasury.Submit(t.Context(), l, order)).Result.Confirmed()
		if elapsed <= 20*time.Minute && !confirmed || elapsed > 20*time.Minute+window && confirmed {
			t.Errorf("after %v, confirmed is %v", elapsed, confirmed)
		}
	}
}
