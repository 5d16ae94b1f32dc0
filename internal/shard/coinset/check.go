package coinset

import (
	"fmt"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
)

// sliceCoins is how many coins one call checks. Each takes about 30 ns.
const sliceCoins = 8 << 10

// checks is the parts that are to be checked for flipped bits.
type checks struct {
	parts []int
	scan  *table.Scan[protocol.Hash] // of the first, once that has begun
}

// CheckLater has [Set.CheckSome] check a part's coins and its index. The caller should wait for [Set.Checking] to end before it asks for many more.
func (s *Set) CheckLater(part int) { s.checks.parts = append(s.checks.parts, part) }

// Checking reports whether any check is unfinished.
func (s *Set) Checking() bool { return len(s.checks.parts) > 0 }

// CheckSome goes on with the checks for under a millisecond, and returns an error if a part has changed in memory.
func (s *Set) CheckSome() error {
	c := &s.checks
	for coins := sliceCoins; coins > 0 && s.Checking(); {
		part := c.parts[0]
		if c.scan == nil {
			c.scan = s.coins.ScanIndex(part)
		}
		read, done, sound := s.coins.Advance(c.scan, coins)
		if coins -= read + 1; done || !sound {
			c.parts, c.scan = c.parts[1:], nil
		}
		if !sound || s.Damaged() {
			return changedInMemory(part)
		}
	}
	return nil
}

// CheckCoins checks a whole part at once, without its index, for a caller that reads the whole part.
func (s *Set) CheckCoins(part int) error {
	if !s.coins.Intact(part) {
		return changedInMemory(part)
	}
	return nil
}

// Damaged reports whether any search has met a flipped bit. Nothing that the set has said lately can then be trusted.
func (s *Set) Damaged() bool { return s.coins.Damaged() }

func changedInMemory(part int) error {
	return fmt.Errorf("part %d of the coin set changed in memory: check this machine's RAM", part)
}
