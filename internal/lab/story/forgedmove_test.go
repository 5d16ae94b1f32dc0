package story

import (
	"math"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// A shard ignores every move with a lower number than its latest.
func TestAForgedMoveNumberStopsNoLaterMove(t *testing.T) {
	for _, number := range []uint64{1000, math.MaxUint64} {
		for _, victim := range []uint16{third, left} { // a source, and a destination
			s := newStage(t)
			coin := s.coinAt(third)
			a := s.open(coin).finalised()
			s.orderMove(victim, moveOf(number, coin, third, left), protocol.CalledOff)
			a.aim(1, left, right)
			a.work(func() bool { return describe(s.shards[third]).Shard.Ranges == 0 && a.progress().Left == 0 })
			a.ends(a.payment(coins{coin}, nil), protocol.Confirmed)
		}
	}
}
