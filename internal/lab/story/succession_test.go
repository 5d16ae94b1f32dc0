package story

import (
	"crypto/sha512"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/money"
)

var (
	heir           = money.KeyFromSeed(money.Seed{9})
	firstAuthority = money.Authority{Coin: money.GenesisAuthority(issuer.Network, issuer.Owner)}
)

// awaiting gives l a map of the newest level, in which the operator expects an issuer.
func (l *leader) awaiting(expected money.Owner) *leader {
	t := layout.Topology()
	t.Issuer, t.Level = expected, release.Stamps
	l.SetLevel(t.Level)
	l.SetTopology(&t)
	l.agreed++
	l.settle(l)
	return l
}

// passing invents an order in format 3 that gives an authority coin to an owner. It is a mint of 500, unless that is another owner.
func (l *leader) passing(a money.Authority, in protocol.Hash, to money.Owner, signers ...money.PrivateKey) (swap protocol.Swap, left money.Authority) {
	swap = l.alteredOrder(coins{in}, coins{l.coinAt(right)}, func(p *money.Payment) {
		p.Format, p.Inputs, p.Lineage, p.Outputs = money.Format3, []money.Coin{a.Coin}, a.Lineage, []money.Output{{Owner: to}, {Owner: to, Value: p.Amount}}
		if to != a.Coin.Owner {
			p.Kind, p.Amount, p.Outputs = money.Succession, 0, p.Outputs[:1]
		}
		left, _ = p.Leaves(p.Sign(signers...))
	})
	return swap, left
}

// ends submits a payment, lets it settle, and checks its answer.
func (l *leader) ends(swap protocol.Swap, want protocol.Answer) {
	l.Helper()
	l.submit(swap)
	l.settle(l)
	l.expect(swap, want)
}

func (l *leader) toHeir(in protocol.Hash) (protocol.Swap, money.Authority) {
	return l.passing(firstAuthority, in, heir.Owner(), heir, issuerKeys[0], issuerKeys[1])
}

// poll has a replica with a group's log answer for itself. Its signature is a hash of the statement.
func (s *stage) poll(group uint16, question protocol.Polled) protocol.Message {
	c, err := coordinator.Open(s.dir(), storage.Checkpoint{}, coordinator.Config{
		Self: protocol.Node{Role: protocol.Coordinator, Group: group, Site: farSite}, Layout: layout, Log: s.alarms.log(), Issuer: issuer, Limits: s.coordinatorLimits,
		Sign: func(statement []byte) (money.P256Signature, error) { return sha512.Sum512(statement), nil },
	})
	s.must(err)
	defer c.Close()
	for _, entry := range s.logs[group] {
		c.Apply(entry)
	}
	s.must(c.Receive(s.now, validator, overTheWire(question)))
	effects := c.Step(s.tick())
	if _, signs := question.(*protocol.ProofAsk); signs {
		effects.Work[0].Run() // beside the loop
		effects.Work[0].Done()
		effects = c.Step(s.tick())
	}
	return overTheWire(effects.Local[len(effects.Local)-1].Message)
}

func TestTrapC5AFormerIssuerMintsNothingAtAnyHome(t *testing.T) {
	s := newStage(t)
	first, spare := s.coinAt(left), s.coinAt(left)
	a, other := s.open(first, spare).awaiting(money.Owner{}), s.elect(1).awaiting(money.Owner{})
	mint := a.order(money.Mint, 70, coins{first}, coins{s.coinAt(left)})
	a.ends(mint, protocol.Confirmed)
	succession, next := a.toHeir(mint.Outputs[0])
	a.submit(succession)
	s.expect(succession, protocol.TooEarly)
	a.awaiting(heir.Owner()).ends(succession, protocol.Confirmed)

	a.ends(mint, protocol.Confirmed)
	for _, kind := range []money.Kind{money.Mint, money.Redeem} {
		late := a.order(kind, 5, coins{spare}, nil)
		a.submit(late)
		s.expect(late, protocol.TooEarly)
	}
	other.ends(other.order(money.Mint, 5, mint.Outputs, nil), protocol.InputAbsent) // though its map is old

	heirs, _ := other.passing(next, succession.Outputs[0], heir.Owner(), heir)
	other.awaiting(heir.Owner()).ends(heirs, protocol.Confirmed)
	a.expectSupply(70, 0)
	other.expectSupply(500, 0)
}

func TestTrapC4AMintInDoubtEndsAlthoughASuccessorIsExpected(t *testing.T) {
	s := newStage(t)
	first := s.coinAt(left)
	a := s.open(first).awaiting(money.Owner{})
	mint := a.order(money.Mint, 70, coins{first}, coins{s.coinAt(right)})
	a.submit(mint)
	a.commit() // but no shard hears of it
	b := a.successor()
	topology := layout.Topology()
	topology.Issuer = heir.Owner()
	b.SetTopology(&topology)
	b.ends(mint, protocol.Confirmed)
	b.expectSupply(70, 0)
}

func TestTrapC13AnOrderBeforeItsLevelWaitsAndSparesItsFrame(t *testing.T) {
	s := newStage(t)
	first, spare := s.coinAt(left), s.coinAt(left)
	a := s.open(first, spare)
	s.settle(a)
	mint, _ := a.passing(firstAuthority, first, issuer.Owner, issuerKeys...)
	beside := a.payment(coins{spare}, nil)
	a.submit(mint, beside)
	s.settle(a)
	s.expect(mint, protocol.TooEarly)
	s.expect(beside, protocol.Confirmed)
	a.awaiting(money.Owner{}).ends(mint, protocol.Confirmed)
}

func TestACoordinatorFollowsALineageItself(t *testing.T) {
	s := newStage(t)
	first := s.coinAt(left)
	a := s.open(first).awaiting(heir.Owner())
	_, good := a.toHeir(first)
	raw := good.Append(nil)
	raw[len(raw)-10]++ // in a signature
	forged, err := money.DecodeAuthority(raw)
	s.must(err)
	for _, c := range []struct {
		from    money.Authority
		signers []money.PrivateKey
	}{
		{firstAuthority, issuerKeys}, {firstAuthority, []money.PrivateKey{heir}}, {good, issuerKeys},
		{money.Authority{Coin: good.Coin}, []money.PrivateKey{heir}}, {forged, []money.PrivateKey{heir}},
	} {
		order, _ := a.passing(c.from, first, heir.Owner(), c.signers...)
		a.expectRefused(order)
	}
}

func TestTrapC6EveryReplicaKnowsTheLastAuthorityCoins(t *testing.T) {
	s := newStage(t)
	first := s.coinAt(left)
	a := s.open(first).awaiting(heir.Owner())
	order, last := a.toHeir(first)
	for range 2 * protocol.KeptAuthorities {
		a.ends(order, protocol.Confirmed)
		order, last = a.passing(last, order.Outputs[0], heir.Owner(), heir)
	}
	a.ends(order, protocol.Confirmed)
	rejected, _ := a.passing(last, first, heir.Owner(), heir)
	a.ends(rejected, protocol.InputAbsent)
	b := a.successor() // which has been through a checkpoint
	s.must(b.Receive(s.now, validator, new(protocol.AuthorityAsk)))
	for _, answer := range []protocol.Message{b.Step(s.tick()).Local[0].Message, s.poll(0, new(protocol.AuthorityAsk))} {
		if all := answer.(*protocol.Authorities).Left; len(all) != protocol.KeptAuthorities || !slices.Equal(all[len(all)-1], last.Append(nil)) {
			t.Errorf("it knows %d, or another as the last", len(all))
		}
	}
}

func TestTrapE4AReplicaAttestsOnlyWhatItHasAsConfirmed(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	s.settle(a)
	var refs []money.Ref
	var swaps []protocol.Swap
	for n := byte(0); len(refs) < 3; n++ { // one to be confirmed, one rejected, and one never sent
		swap := a.payment(coins{in}, nil)
		ref := money.Ref{Expiry: swap.Expiry, Digest: money.Digest{n}}
		if swap.Tag = issuer.Tag(ref.ID(issuer.Network)); layout.HomeOf(&swap.Tag) == 0 {
			refs, swaps = append(refs, ref), append(swaps, swap)
		}
	}
	want := make([]money.P256Signature, len(refs))
	check := func(when string) {
		if got := s.poll(0, &protocol.ProofAsk{Refs: refs}).(*protocol.Proofs); !slices.Equal(got.Signatures, want) {
			t.Errorf("%s, it signs %.2x", when, got.Signatures)
		}
	}
	a.submit(swaps[0])
	a.commit()
	check("with the first admitted")
	a.ends(swaps[0], protocol.Confirmed)
	a.ends(swaps[1], protocol.InputAbsent)
	want[0] = sha512.Sum512(money.Statement(issuer.Network, 0, refs[0].ID(issuer.Network)))
	check("once they are decided")
	s.agreed += 3 * windowSeconds
	s.settle(a)
	check("once they are sealed")
}
