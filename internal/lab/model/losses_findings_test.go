//go:build long && findings

package model

import "testing"

// Disks that ignore fsync do the same in a power cut.
func TestNoPaymentIsLostWhenThreeDisksGoBack(t *testing.T) {
	expect(t, false, map[string]world{"a revert and two barred directories": {budget{elections: 1, entries: 1, reverts: 1, restores: 2}, 3, nothing}})
}

func TestNoPaymentIsLostByAFalseVouch(t *testing.T) {
	expect(t, false, map[string]world{"a false word": {budget{elections: 1, entries: 1, reverts: 1, words: 1}, 1, trueWord}})
}
