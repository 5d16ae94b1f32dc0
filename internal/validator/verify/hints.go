package verify

import (
	"slices"

	"kestrel.example/kestrel/money"
)

// Hints returns the hints of the last n payments that were queued, for the checker that will verify them again. See [money.Hint].
// It calls [Checker.Begin], and does no work that [Checker.Verify] would not. A payment's are nil if it has learnt none.
func (c *Checker) Hints(n, groupSize int) [][]byte {
	c.Begin(groupSize)
	c.noteHints()
	c.p256.judge()
	first, each := len(c.claims)-n, make([][]byte, n)
	if n == 0 {
		return each
	}
	p256, _ := slices.BinarySearch(c.p256.payments, first)
	all := make([]byte, 0, money.HintBytes*(len(c.hints)-c.claims[first].from+len(c.p256.claims)-p256))
	for i, of := range c.claims[first:] {
		known := false
		for _, hint := range c.hints[of.from:of.to] {
			all, known = append(all, hint[:]...), known || hint != money.Hint{}
		}
		for ; p256 < len(c.p256.claims) && c.p256.payments[p256] == first+i; p256++ {
			hint := money.Hint(c.p256.claims[p256].Hint)
			all, known = append(all, hint[:]...), known || hint != money.Hint{}
		}
		if known {
			each[i] = slices.Clip(all)
		}
		all = all[len(all):]
	}
	return each
}

// noteHints takes them from the verifier, for the group that is open.
func (c *Checker) noteHints() {
	if open := len(c.good); open < len(c.claims) {
		c.verifier.CopyHints(c.hints[c.claims[open].from:])
	}
}
