package story

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/witness"
	"kestrel.example/kestrel/money"
)

// The issuer of every story is any two of three keys.
var (
	issuerKeys = []money.PrivateKey{money.KeyFromSeed(money.Seed{1}), money.KeyFromSeed(money.Seed{2}), money.KeyFromSeed(money.Seed{3})}
	issuer     = func() coordinator.Issuer {
		owner, _ := money.NewOwner(2, issuerKeys[0].Public(), issuerKeys[1].Public(), issuerKeys[2].Public())
		keys, _ := coinkey.Generate(rand.NewChaCha8([32]byte{}))
		return coordinator.Issuer{Network: money.Network{7}, Owner: owner, Tag: keys.TagKey().Tag, Tail: keys.TagKey().Tail}
	}()
)

// order invents a mint or redeem that the issuer has signed, whose home is l's group.
func (l *leader) order(kind money.Kind, amount uint64, inputs, outputs coins) protocol.Swap {
	return l.alteredOrder(inputs, outputs, func(p *money.Payment) {
		p.Kind, p.Amount = kind, amount
		p.Sign(issuerKeys[:2]...)
	})
}

// alteredOrder is a mint of 500, as changed and signed by sign, under its proper tag and expiry.
func (l *leader) alteredOrder(inputs, outputs coins, sign func(*money.Payment)) protocol.Swap {
	for swap := l.payment(inputs, outputs); ; l.drawn++ {
		p := &money.Payment{Network: issuer.Network, Expiry: swap.Expiry, Nonce: uint64(l.drawn), Kind: money.Mint, Amount: 500}
		sign(p)
		if swap.Tag, swap.Order = issuer.Tag(p.ID()), p.Encode(); layout.HomeOf(&swap.Tag) == l.Self.Group {
			return swap
		}
	}
}

// expectSupply checks what l's group has minted and redeemed so far.
func (l *leader) expectSupply(minted, redeemed uint64) {
	l.Helper()
	l.heard = nil
	l.take(validator, &protocol.SupplyAsk{Number: 1})
	l.commit()
	if got := l.supplies(); len(got) != 1 || got[0].Minted.Lo != minted || got[0].Redeemed.Lo != redeemed {
		l.Fatalf("supplies %v, want %d minted and %d redeemed", got, minted, redeemed)
	}
}

// expectRefused checks that l turns a swap away, and that it changes nothing.
func (l *leader) expectRefused(swap protocol.Swap) {
	l.Helper()
	if l.Receive(l.now, validator, overTheWire(&protocol.Submit{Swaps: []protocol.Swap{swap}})) == nil {
		l.Error("the order was taken")
	}
	l.settle(l)
	l.expect(swap)
}

func TestOrderThatTheIssuerDidNotSignIsRefused(t *testing.T) {
	for name, sign := range map[string]func(*money.Payment){
		"unsigned":        func(*money.Payment) {},
		"one key":         func(p *money.Payment) { p.Sign(issuerKeys[0]) },
		"one key twice":   func(p *money.Payment) { p.Sign(issuerKeys[0]); p.Signatures = append(p.Signatures, p.Signatures[0]) },
		"a stranger":      func(p *money.Payment) { p.Sign(issuerKeys[0], money.KeyFromSeed(money.Seed{4})) },
		"another amount":  func(p *money.Payment) { p.Sign(issuerKeys...); p.Amount++ },
		"another kind":    func(p *money.Payment) { p.Sign(issuerKeys...); p.Kind = money.Redeem },
		"another expiry":  func(p *money.Payment) { p.Expiry--; p.Sign(issuerKeys...); p.Expiry++ },
		"another network": func(p *money.Payment) { p.Network[0]++; p.Sign(issuerKeys...) },
		"a transfer":      func(p *money.Payment) { p.Kind = money.Transfer; p.Sign(issuerKeys...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			in := s.coinAt(left)
			a := s.open(in)
			s.settle(a)
			a.expectRefused(a.alteredOrder(coins{in}, coins{s.coinAt(right)}, sign))
			a.expectSupply(0, 0)
		})
	}
}

func TestReplayedOrderIsCountedOnce(t *testing.T) {
	s := newStage(t)
	in, spare := s.coinAt(left), s.coinAt(left)
	a := s.open(in, spare)
	other := s.elect(1)
	s.settle(a, other)
	mint := a.order(money.Mint, 500, coins{in}, coins{s.coinAt(right)})
	a.submit(mint)
	s.settle(a)
	s.expect(mint, protocol.Confirmed)

	// The thief has a coin to spend in place of the authority coin.
	replay := mint
	replay.Inputs, replay.Outputs = coins{spare}, coins{s.coinAt(right)}
	a.expectOutcome(replay, protocol.Confirmed) // the first one's outcome
	replay.Expiry++
	a.expectRefused(replay)
	replay.Ref = a.payment(nil, nil).Ref
	replay.Expiry = mint.Expiry
	a.expectRefused(replay)
	replay.Tag = other.payment(nil, nil).Tag
	other.expectRefused(replay)

	a.expectSupply(500, 0)
	other.expectSupply(0, 0)
	s.expectCoins(spare, mint.Outputs[0])
}

func TestFollowersCountOnlyTheOrdersThatTheyCanCheck(t *testing.T) {
	s := newStage(t)
	first, second := s.coinAt(left), s.coinAt(left)
	a := s.open(first, second)
	other := s.elect(1)
	s.settle(a, other)
	mint, redeem := a.order(money.Mint, 500, coins{first}, nil), a.order(money.Redeem, 30, coins{second}, nil)
	a.submit(mint, redeem)
	s.settle(a)
	a.expectSupply(500, 30)

	// A leader that lies puts a copy of this log in another group's.
	s.logs[1] = s.logs[0]
	other.successor().expectSupply(0, 0)

	// Or it logs a mint whose signature it has not checked.
	for i, entry := range s.logs[0] {
		if at := bytes.Index(entry, mint.Order); at >= 0 {
			entry[at+len(mint.Order)-10]++
			s.logs[0][i] = witness.Encode(0, func(c *wire.Codec) { c.Rest(new(entry[:len(entry)-8])) }) // with a new checksum
		}
	}
	a.successor().expectSupply(0, 30)
}
