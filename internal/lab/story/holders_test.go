package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/money"
)

// hearsFrom gives l the answers of some of another group's replicas to its question about successions.
func (l *leader) hearsFrom(other *leader, sites ...protocol.Site) *leader {
	l.settle(other)
	l.must(other.Receive(l.now, l.Self, new(protocol.AuthorityAsk)))
	for _, sent := range other.Step(l.tick()).Local {
		for _, site := range sites {
			if sent.Message.Kind() == protocol.KindAuthorities {
				l.take(other.Self.At(site), sent.Message)
			}
		}
	}
	l.settle(l)
	return l
}

// mintedAfterATheft returns what a follower of l's group has counted, once a stolen leader has logged that some orders are confirmed.
func (l *leader) mintedAfterATheft(orders ...protocol.Swap) uint64 {
	cfg := l.Config
	cfg.Self.Site, l.alarms.harmed = farSite, true
	follower, err := coordinator.OpenReplay(l.dir(), storage.Checkpoint{}, cfg)
	l.must(err)
	defer follower.Close()
	for _, entry := range l.logs[l.Self.Group] {
		follower.Apply(entry)
	}
	var script coordinator.Script
	id := protocol.BatchID{Term: l.term + 1}
	attempt := func(ref protocol.Ref, orders map[uint32]coordinator.Order, fate coordinator.Fate) {
		id.Sequence++
		b := &coordinator.Batch{ID: id, Refs: []protocol.Ref{ref}, Fates: []coordinator.Fate{fate}, Orders: orders}
		follower.Apply(script.Entry(l.agreed, nil, b))
		follower.Apply(script.Entry(l.agreed, b, nil))
	}
	for _, order := range orders {
		carried := map[uint32]coordinator.Order{0: {Bytes: order.Order}}
		attempt(order.Ref, carried, coordinator.Fate{Confirmed: true})
		attempt(order.Ref, nil, coordinator.Fate{}) // if that was refused, it slips the order into a retry
		attempt(order.Ref, carried, coordinator.Fate{Confirmed: true})
	}
	supply, _ := follower.Supply(1)
	return supply.Minted.Lo
}

func TestAStolenLeaderCountsNoMintOfAFormerIssuer(t *testing.T) {
	s := newStage(t)
	first := s.coinAt(left)
	a := s.open(first)
	succession, _ := a.toHeir(first)
	if minted := a.mintedAfterATheft(succession, a.order(money.Mint, 70, coins{first}, nil)); minted != 0 {
		t.Errorf("it counts %d as minted", minted)
	}
}

func TestAGroupLearnsOfASuccessionFromTwoSitesOfAnother(t *testing.T) {
	s := newStage(t)
	first, date := s.coinAt(left), protocol.IssuerDate{Version: 7}
	a, other := s.open(first).expecting(heir.Owner(), date), s.elect(1).expecting(heir.Owner(), date)
	s.settle(a)
	succession, _ := a.toHeir(first)
	a.ends(succession, protocol.Confirmed)
	mint := other.order(money.Mint, 70, coins{first}, nil)
	if other.hearsFrom(a, 1, 1).mintedAfterATheft(mint) == 0 {
		t.Error("one site's word has ended an issuer's turn")
	}
	if minted := other.hearsFrom(a, 1, 2).mintedAfterATheft(mint); minted != 0 {
		t.Errorf("it counts %d as minted", minted)
	}
}

// This map does not say that the issuer has changed, since it was not made by this release's `kestrel issuer expect`.
func TestTheFirstIssuerRedeemsNothingAtAnyHome(t *testing.T) {
	s := newStage(t)
	first, spare, date := s.coinAt(left), s.coinAt(left), protocol.IssuerDate{Version: 7}
	a := s.open(first, spare).expecting(heir.Owner(), date)
	succession, _ := a.toHeir(first)
	a.ends(succession, protocol.Confirmed)
	other := s.elect(1).expecting(heir.Owner(), date).hearsFrom(a, 1, 2).expecting(issuer.Owner, protocol.IssuerDate{Version: 8})
	other.ends(other.order(money.Redeem, 5, coins{spare}, nil), protocol.TooEarly)
}

// A mint in format 1 has no lineage to show that.
func TestAGroupLearnsThatTheFirstIssuerHasReturned(t *testing.T) {
	s := newStage(t)
	first, away, back := s.coinAt(left), protocol.IssuerDate{Version: 7}, protocol.IssuerDate{Version: 8, Changed: true}
	a := s.open(first).expecting(heir.Owner(), away)
	succession, next := a.toHeir(first)
	a.ends(succession, protocol.Confirmed)
	other := s.elect(1).expecting(heir.Owner(), away).hearsFrom(a, 1, 2)
	succession, _ = a.expecting(issuer.Owner, back).passing(next, succession.Outputs[0], issuer.Owner, heir, issuerKeys[0], issuerKeys[1])
	a.ends(succession, protocol.Confirmed)
	mint := other.expecting(issuer.Owner, back).order(money.Mint, 70, succession.Outputs, nil)
	other.ends(mint, protocol.TooEarly)
	other.hearsFrom(a, 1, 2).ends(mint, protocol.Confirmed)
}

func TestEveryGroupSoonKnowsOfASuccession(t *testing.T) {
	r := &stamping{cluster: newClusterWith(t, roles.Config{Issuer: issuer}), topology: layout.Topology()}
	r.topology.Issuer, r.topology.IssuerDate, r.topology.Level = heir.Owner(), protocol.IssuerDate{Version: 7}, release.Guards
	r.show(&r.topology, layout.AllNodes()...)
	r.World.Run(10 * time.Second)
	swap := r.swap(r.coins[:1], coins{r.coin(0)})
	p := money.Payment{
		Format: money.Format3, Kind: money.Succession, Network: issuer.Network, Expiry: swap.Expiry,
		Inputs: []money.Coin{firstAuthority.Coin}, Outputs: []money.Output{{Owner: heir.Owner()}},
	}
	swap.Tag, swap.Order = issuer.Tag(p.Sign(heir, issuerKeys[0], issuerKeys[1])), p.Encode()
	r.expect(swap, protocol.Confirmed)
	r.World.Run(5 * time.Second)
	for _, node := range layout.Nodes(protocol.Coordinator) {
		if !r.member(node).Report().Coordinator.IssuerChanged {
			t.Errorf("%s does not know", node)
		}
	}
}
