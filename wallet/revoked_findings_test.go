//go:build findings

package wallet_test

import (
	"fmt"
	"testing"

	"kestrel.example/kestrel/wallet"
)

// Bug 5203. After 300 revocations the filter claims about 24 tokens in 25.
func TestACopyThatLosesKeepsTheCallersThatNobodyRevoked(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	grant := func(name string) string {
		return must(w.store.Grant(wallet.Caller{Name: name, Role: wallet.RolePay, CallsPerSecond: 1}))
	}
	for range 300 {
		grant("last week's")
		check(w.store.Revoke("last week's"))
	}
	var tokens []string
	for i := range 20 {
		tokens = append(tokens, grant(fmt.Sprint("till ", i)))
	}
	old := w.snapshot(t)()
	w.receiveAll(t, l, l.give(w.Address(), 1, 1))
	check(old.store.LookForLaterCopy(t.Context(), l))
	for i, token := range tokens {
		if _, known := old.store.CallerOf(token); !known {
			t.Errorf("till %d is revoked", i)
		}
	}
}
