package stamp

import (
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// The seals are made by the library, and some swaps are too long for a lane.
func TestAStampsVerdictDoesNotDependOnItsNeighbours(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys, k := []Key{{1}, {2}, {3}}, Keyring{byName: map[protocol.Node]int{}}
		checker := func(i int) protocol.Node { return protocol.Node{Role: protocol.Checker, Site: protocol.Site(i)} }
		for i := range keys[:2] {
			k.slots, k.byName[checker(i)] = append(k.slots, slot{checker: checker(i), key: &heldKey{Key: keys[i]}}), i
		}
		k.publish()
		swaps := make([]protocol.Swap, rapid.IntRange(0, 80).Draw(t, "swaps"))
		want, named := make([]Verdict, len(swaps)), 0
		for i := range swaps {
			s := &swaps[i]
			s.Tag[0], s.Inputs = byte(i), make([]protocol.Hash, rapid.IntRange(1, 24).Draw(t, "inputs"))
			if rapid.IntRange(0, 15).Draw(t, "switch") == 7 {
				named = (named + 1) % len(keys)
			}
			name, mac := sha256.Sum256(keys[named][:]), hmac.New(sha256.New, keys[named][:])
			level, fits := release.Stamps, Short
			if s.Tail[0] = byte(i); rapid.IntRange(0, 3).Draw(t, "level") > 1 {
				level, fits, name[0] = release.Guards, Good, name[0]^1
			}
			mac.Write(wire.MarshalAt(level, nil, s.Code))
			s.Stamp, want[i] = protocol.NewStamp(checker(named), protocol.Seal(mac.Sum(name[:keyNameBytes]))), fits
			switch harm := rapid.IntRange(0, 15).Draw(t, "harm"); {
			case named == 2:
				want[i] = Unknown
			case harm == 7:
				s.Stamp, want[i] = protocol.Stamp{}, Unknown
			case harm > 11:
				s.Inputs[len(s.Inputs)-1][31], want[i] = 1, Wrong
				if level == release.Guards && !s.Tail.Known() { // bug 1901
					want[i] = Unknown
				}
			}
		}
		for i, got := range k.CheckAll(swaps) {
			if got != want[i] {
				t.Fatalf("swap %d has verdict %d, not %d", i, got, want[i])
			}
		}
	})
}
