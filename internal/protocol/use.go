package protocol

import (
	"cmp"
	"math"
	"slices"

	"kestrel.example/kestrel/internal/protocol/wire"
)

// A Use is how much one provider has lately been served, in ordinary payments. While credit is short, validators
// tell the coordinators of theirs and hear the sums, so that the busiest provider of the whole cluster is served last. It is only advice.
type Use struct {
	Provider uint32 // a hash of its name
	Amount   int64
}

// MaxUses is how many providers a message tells of.
const MaxUses = 16

// Busiest adds up each provider's uses, and returns the largest sums. It overwrites the list.
func Busiest(uses []Use) []Use {
	slices.SortFunc(uses, func(a, b Use) int { return cmp.Compare(a.Provider, b.Provider) })
	sums := uses[:0]
	for _, u := range uses {
		if len(sums) == 0 || sums[len(sums)-1].Provider != u.Provider {
			sums = append(sums, Use{Provider: u.Provider})
		}
		last := &sums[len(sums)-1]
		last.Amount = min(max(last.Amount+u.Amount, 0), math.MaxInt32)
	}
	slices.SortStableFunc(sums, func(a, b Use) int { return cmp.Compare(b.Amount, a.Amount) })
	return sums[:min(len(sums), MaxUses)]
}

// addTailsAndCredit ends a message with its items' tails, and then with a count of bytes and some uses.
// Earlier releases skip them. The tails wait for no level, so that every validator is sending them by the time that a stamp covers them.
func addTailsAndCredit[T any](c *wire.Codec, items []T, tail func(*T) *Tail, count *int64, uses *[]Use, moreFollows bool) {
	hasCredit := c.Reading() || moreFollows || *count != 0 || len(*uses) > 0
	if hasCredit || anyTail(items, tail) {
		c.Added(func(c *wire.Codec) { codeTails(c, items, tail) })
	}
	if hasCredit {
		c.Added(func(c *wire.Codec) {
			wire.UpTo(c, count, MaxSent)
			wire.Slice(c, uses, 2, func(u *Use, c *wire.Codec) {
				wire.Number(c, &u.Provider)
				wire.Number(c, &u.Amount)
			})
			c.Require(len(*uses) <= MaxUses)
		})
	}
}
