package coinset

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAReadingEndsWithThePartAsItThenIs(t *testing.T) {
	const coins = 3 * readingSlice
	s, err := found(&meter{}, Options{}, series(coins))
	check(t, err)
	defer s.Close()
	choice, got, steps := rand.New(rand.NewPCG(1, 2)), map[protocol.Hash]int{}, 0
	reading := s.Read(0, func(hashes []protocol.Hash) {
		for _, h := range hashes {
			got[h]++
		}
	}, func(h *protocol.Hash) { got[*h]-- })
	for done := false; !done; steps++ {
		for range 5000 {
			s.Remove(new(random(choice.Uint64N(2 * coins))))
			s.Remove(new(random(choice.Uint64N(2 * coins))))
			s.Add(new(random(choice.Uint64N(2 * coins))))
		}
		before := s.Part(0)
		done, err = reading.Advance()
		if check(t, err); !slices.Equal(before, s.Part(0)) {
			t.Fatal("the reading moved some coins, which no journal would say")
		}
	}
	for _, h := range s.Part(0) {
		got[h]--
	}
	if maps.DeleteFunc(got, func(_ protocol.Hash, n int) bool { return n == 0 }); len(got) > 0 || steps < 3 {
		t.Errorf("after %d steps, %d coins were miscounted", steps, len(got))
	}
}

func TestAReadingFindsAFlippedBit(t *testing.T) {
	s, err := found(&meter{}, Options{}, series(readingSlice+1))
	check(t, err)
	defer s.Close()
	for _, run := range s.Runs(0) {
		run[0][31] ^= 1
		break
	}
	reading := s.Read(0, func([]protocol.Hash) {}, func(*protocol.Hash) {})
	for done := false; !done; {
		done, err = reading.Advance()
	}
	if err == nil {
		t.Error("an audit would report the damage as missing money")
	}
}
