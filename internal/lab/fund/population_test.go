package fund

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/sha256"
	"math/big"
	"testing"

	"kestrel.example/kestrel/money"
)

func populate(t testing.TB, coins int64) *Population {
	t.Helper()
	p, err := NewPopulation(Plan{Seed: 7, Coins: coins})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestTheBriefsPopulation(t *testing.T) {
	if p := populate(t, 800_000_000); p.Wallets != 40_000_000 || p.Merchants != 300_000 {
		t.Errorf("%d wallets and %d merchants", p.Wallets, p.Merchants)
	}
}

func TestCoinsAreDistinctAndAddUpToThePlan(t *testing.T) {
	for _, coins := range []int64{MinCoins, 12_347, 54_321} {
		p := populate(t, coins)
		seen, value := map[money.Coin]bool{}, uint64(0)
		for holder := range p.Holders(0, p.Wallets+p.Merchants) {
			for index := range p.CoinsOf(&holder) {
				coin := p.Coin(&holder, index)
				seen[coin] = true
				value += coin.Value
			}
		}
		if int64(len(seen)) != coins || value != p.Value() {
			t.Errorf("%d coins worth %d, want %d worth %d", len(seen), value, coins, p.Value())
		}
	}
}

func TestSignaturesAreOrdinaryEd25519(t *testing.T) {
	p := populate(t, MaxCoins)
	signer, commitments := p.NewSigner(1), map[[32]byte]bool{}
	for holder := range p.Holders(p.Wallets-300, p.Wallets+300) {
		id := money.ID{byte(holder.Number)}
		signature := signer.Sign(&holder, id)
		if !ed25519.Verify(holder.Key[:], id[:], signature.Bytes[:]) || !signature.Verify(id) {
			t.Fatalf("the signature of holder %d does not verify", holder.Number)
		}
		commitments[[32]byte(signature.Bytes[:])] = true
	}
	if len(commitments) != 600 {
		t.Errorf("600 signatures have %d nonces", len(commitments))
	}
}

func BenchmarkKey(b *testing.B) {
	b.Run("progression", func(b *testing.B) {
		for range populate(b, MaxCoins).Holders(0, b.N) {
		}
	})
	b.Run("rfc8032", func(b *testing.B) {
		for b.Loop() {
			money.KeyFromSeed(money.Seed{})
		}
	})
}

func BenchmarkSign(b *testing.B) {
	b.Run("progression", func(b *testing.B) {
		signer := populate(b, MaxCoins).NewSigner(1)
		for b.Loop() {
			signer.Sign(&Holder{}, money.ID{})
		}
	})
	b.Run("rfc8032", func(b *testing.B) {
		key := money.GenerateKey()
		for b.Loop() {
			key.Sign(money.ID{})
		}
	})
}

func TestPhonesSignWithOrdinaryECDSA(t *testing.T) {
	p, err := NewPopulation(Plan{Seed: 7, Coins: MaxCoins, Phones: true})
	if err != nil {
		t.Fatal(err)
	}
	signer, keys, nonces := p.NewSigner(1), map[money.P256Key]bool{}, map[[32]byte]bool{}
	for _, from := range []int{0, p.Wallets - 150} {
		for holder := range p.Holders(from, from+300) {
			var m money.Payment
			id := money.ID{byte(holder.Number)}
			signer.AddTo(&m, &holder, id)
			consent := m.Consents[0]
			public, err := consent.Condition.P256Key().ECDSA()
			digest, r, s := sha256.Sum256(id[:]), new(big.Int).SetBytes(consent.Signature[:32]), new(big.Int).SetBytes(consent.Signature[32:])
			if err != nil || consent.Condition.Key() != holder.Key || !ecdsa.Verify(public, digest[:], r, s) {
				t.Fatalf("the consent of holder %d does not verify: %v", holder.Number, err)
			}
			keys[holder.Phone], nonces[[32]byte(consent.Signature[:])] = true, true
		}
	}
	if len(keys) != 600 || len(nonces) != 600 {
		t.Errorf("600 signatures have %d keys and %d nonces", len(keys), len(nonces))
	}
}

func BenchmarkPhone(b *testing.B) {
	p, _ := NewPopulation(Plan{Coins: MaxCoins, Phones: true})
	var last Holder
	b.Run("key", func(b *testing.B) {
		for last = range p.Holders(0, b.N) {
		}
	})
	b.Run("sign", func(b *testing.B) {
		var m money.Payment
		for signer := p.NewSigner(1); b.Loop(); {
			signer.AddTo(&m, &last, money.ID{})
		}
	})
}
