package shard

import (
	"errors"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/witness"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// step returns what one of a pair wants done, a little later.
func (p *pair) step(s *Shard) statemachine.Effects {
	p.now += lookupInterval
	return s.Step(statemachine.Clock{Now: p.now})
}

// The leader is deposed after it has committed the first look-up's name. The follower applies the second's ahead,
// and would back the leader's word on that, though a successor may have spent the coin.
func TestAFlippedNameGetsNoWordFromADeposedLeader(t *testing.T) {
	validator := protocol.Node{Role: protocol.Validator}
	first, second := lookupName{validator, 4}, lookupName{validator, 4 ^ 1}
	for _, flipped := range []string{"while it waits for a witness", "while it is kept"} {
		t.Run(flipped, func(t *testing.T) {
			p := newPair(t)
			p.leader.SetLevel(release.Columns)
			ask := func(name lookupName) (entry []byte) {
				p.take(name.from, &protocol.Lookup{ID: name.id, Hashes: []protocol.Hash{unspentCoin}, Way: protocol.Named})
				return p.step(p.leader).Propose[0]
			}
			committed, e := ask(first), entry{}
			if err := errors.Join(witness.Decode(committed, e.code), p.leader.record.Begin(e.request)); err != nil {
				t.Fatal(err)
			}
			p.leader.carryOutEntry(&e)
			p.leader.record.Applied(e.request)
			p.leader.leader.leave()
			p.follower.Apply(committed)
			testimony := p.step(p.follower).Local[0].Message

			err := p.follower.Receive(p.now, validator, &protocol.Lookup{ID: second.id, Hashes: []protocol.Hash{unspentCoin}, Way: protocol.Backing})
			if err != nil || !p.follower.ApplyAhead(ask(second), 1) {
				t.Fatalf("the follower did not go ahead (%v)", err)
			}
			if said := p.step(p.follower).Local; said[len(said)-1].Message.Kind() != protocol.KindCoins {
				t.Fatal("the follower gave no word")
			}

			defer func() {
				if err, _ := recover().(error); !errors.Is(err, guard.ErrChanged) {
					t.Errorf("the leader did not stop for the flip (%v)", err)
				}
			}()
			if flipped == "while it waits for a witness" {
				e.names.list[0].id ^= 1
			}
			if p.take(p.follower.Self, testimony); flipped == "while it is kept" { // a map finds a flipped key by chance, or once it has grown
				named := p.leader.readings.named
				named[second] = named[first]
				delete(named, first)
			}
			for _, sent := range p.step(p.leader).Send {
				if m := sent.Message.(*protocol.Coins); m.ID == second.id {
					t.Errorf("it said %+v, though no committed entry has named that look-up", m)
				}
			}
		})
	}
}

// A validator that hears nobody asks every replica to back a look-up that no leader ever names.
func TestALookUpThatIsNeverNamedKeepsNoOtherOut(t *testing.T) {
	p := newPair(t)
	p.leader.SetLevel(release.Columns)
	deaf, sound := protocol.Node{Role: protocol.Validator, Site: 2}, protocol.Node{Role: protocol.Validator}
	for id := range uint64(p.leader.Limits.LookupHashes/protocol.MaxHashes + 1) {
		p.take(deaf, &protocol.Lookup{ID: id, Hashes: make([]protocol.Hash, protocol.MaxHashes), Way: protocol.Backing})
	}
	p.take(sound, &protocol.Lookup{ID: 2, Hashes: []protocol.Hash{unspentCoin}, Way: protocol.Named})
	if len(p.step(p.leader).Propose) != 1 {
		t.Error("the leader did not name the second look-up")
	}
}

// Bug 7203.
func TestAsManySmallLookUpsWaitAsTheBoundHasHashesOrPlaces(t *testing.T) {
	for hashes, want := range map[int]int{50: 50, 2 * maxReadings: maxReadings} {
		p := newPair(t)
		p.leader.SetLevel(release.Columns)
		p.leader.Limits.LookupHashes = hashes
		rs := &p.leader.readings
		p.leader.receiveReading(0, protocol.Node{Role: protocol.Validator}, &protocol.Lookup{Hashes: []protocol.Hash{unspentCoin}, Way: protocol.Backing})
		if got := hashes / rs.hashes; got != want {
			t.Errorf("a bound of %d hashes holds %d look-ups of one coin, not %d", hashes, got, want)
		}
	}
}
