package restore_test

import (
	"bytes"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/money"
)

func TestASuccessionIsRestoredWithItsAuthority(t *testing.T) {
	s, heir := newStory(t).audit(), money.KeyFromSeed(money.Seed{2})
	authority := money.Authority{Coin: s.authority()}
	order := func(p money.Payment, keys ...money.PrivateKey) *pay {
		p.Format, p.Secret, p.Lineage, p.Inputs = money.Format3, money.NewSecret(), authority.Lineage, []money.Coin{authority.Coin}
		p.Outputs = slices.Insert(p.Outputs, 0, money.Output{KeyVersion: money.FirstKeyVersion, Owner: heir.Owner()})
		made, signed := s.sign(p, 1, keys...), new(money.Payment)
		must(signed.Decode(made.raw))
		authority, _ = signed.Leaves(made.id)
		return made
	}
	succession := order(money.Payment{Kind: money.Succession}, s.issuerKeys[0], heir).settled()
	mint := order(money.Payment{Kind: money.Mint, Amount: coinValue, Outputs: []money.Output{s.unused[0].Output}}, heir).claimed()
	spend := s.sign(money.Payment{Format: money.Format3, Secret: money.NewSecret(), Kind: money.Transfer, Inputs: []money.Coin{mint.output}, Outputs: []money.Output{mint.output.Output}}, 0, holder).claimed()
	s.restore().wantRefused(mint, restore.UnchosenOrder)

	s.Chosen = []money.ID{mint.id}
	r := s.restore()
	if r.wantStanding(succession, mint, spend); len(r.Orders) != 2 {
		t.Errorf("the orders are %+v", r.Orders)
	}
	if !r.coins[s.hash(authority.Coin)] || !bytes.Contains(r.firsts[home].Head, authority.Append(nil)) {
		t.Error("the new cluster lacks the heir's authority coin, or could not tell the heir of it")
	}
}
