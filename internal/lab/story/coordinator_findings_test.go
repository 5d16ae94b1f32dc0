//go:build findings

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/money"
)

// A group learns of a succession only from its own orders, and from `kestrel issuer expect`. This map was changed in some other way.
func TestTheFirstIssuerRedeemsNothingAtAnyHome(t *testing.T) {
	s := newStage(t)
	first, spare := s.coinAt(left), s.coinAt(left)
	a := s.open(first, spare).expecting(heir.Owner(), protocol.IssuerDate{Version: 7})
	succession, _ := a.toHeir(first)
	a.ends(succession, protocol.Confirmed)
	other := s.elect(1).expecting(issuer.Owner, protocol.IssuerDate{Version: 8})
	other.ends(other.order(money.Redeem, 5, coins{spare}, nil), protocol.TooEarly)
}

// Followers check an order's signatures, but take their leader's word that the shards voted for it.
func TestAStolenLeaderCountsNoMintOfAFormerIssuer(t *testing.T) {
	s := newStage(t)
	first := s.coinAt(left)
	a := s.open(first)
	succession, _ := a.toHeir(first)
	cfg := a.Config
	cfg.Self.Site = farSite
	follower, err := coordinator.OpenReplay(s.dir(), storage.Checkpoint{}, cfg)
	s.must(err)
	defer follower.Close()
	var script coordinator.Script
	for i, order := range []protocol.Swap{succession, a.order(money.Mint, 70, coins{first}, nil)} {
		b := &coordinator.Batch{
			ID: protocol.BatchID{Term: 1, Sequence: uint64(i + 1)}, Refs: []protocol.Ref{order.Ref},
			Fates: []coordinator.Fate{{Confirmed: true}}, Orders: map[uint32]coordinator.Order{0: {Bytes: order.Order}},
		}
		follower.Apply(script.Entry(s.agreed, nil, b))
		follower.Apply(script.Entry(s.agreed, b, nil))
	}
	if supply, _ := follower.Supply(1); supply.Minted.Lo != 0 {
		t.Errorf("it counts %d as minted", supply.Minted.Lo)
	}
}

// A thief with the tag key finds such a pair in about 2^64 hashes.
func TestTwoPaymentsWithOneTagAreNotBothConfirmed(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	first := a.payment(coins{in}, coins{s.coinAt(left)})
	a.ends(first, protocol.Confirmed)
	a.ends(protocol.Swap{Ref: first.Ref, Inputs: coins{in}, Outputs: coins{s.coinAt(right)}}, protocol.InputAbsent)
}

// A shard ignores every move with a lower number than its latest, and the coordinator never skips one.
func TestAForgedMoveNumberStopsNoLaterMove(t *testing.T) {
	s := newStage(t)
	coin := s.coinAt(third)
	a := s.open(coin)
	s.orderMove(third, moveOf(1000, coin, third, left), protocol.CalledOff)
	a.aim(1, left, right)
	for until := s.now + time.Minute; s.now < until; {
		a.commit()
		a.talk(left, right, third)
		s.carry()
	}
	if owned := describe(s.shards[third]).Shard.Ranges; owned > 0 {
		t.Errorf("the drained shard still has %d ranges", owned)
	}
}
