package coordinator

import (
	"log/slog"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/money"
)

func TestSupplyKeepsItsTotalsThroughManyAudits(t *testing.T) {
	var s supply
	for n := uint64(1); n <= 3*supplyNumbers; n++ {
		s.record(protocol.Supply{Minted: protocol.Sum{Lo: 7}}, n-1)
		s.record(protocol.Supply{Redeemed: protocol.Sum{Lo: 3}}, n-1)
		if total, known := s.cut(n); !known || total.Minted.Lo != 7*n || total.Redeemed.Lo != 3*n {
			t.Fatalf("audit %d finds %+v (known: %t)", n, total, known)
		}
	}
}

// A thief who poses as the leader writes the log. It has a payment await a retry, which its
// Admit does not judge again, and then names a mint that is already confirmed as that retry.
func TestForgedLogCannotCountAMintTwice(t *testing.T) {
	key := money.KeyFromSeed(money.Seed{1})
	c, err := Open(world.NewDisk(0).FS(), storage.Checkpoint{}, Config{
		Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}, Log: slog.New(slog.DiscardHandler),
		Issuer: Issuer{Owner: key.Public().Owner(), Tag: func(id money.ID) protocol.Tag { return protocol.Tag(id[:]) }},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	mint := &money.Payment{Expiry: 1100, Kind: money.Mint, Amount: 500}
	mint.Sign(key)
	var batch protocol.BatchID
	attempt := func(expiry int64, v verdict) {
		batch.Sequence++
		ref := protocol.Ref{Tag: c.Issuer.Tag(mint.ID()), Expiry: expiry}
		c.Apply((&entry{time: 1000, elapsed: 1000, admit: admit{batch: batch, refs: []protocol.Ref{ref}, orders: []order{{0, mint.Encode()}}}}).encode())
		c.Apply((&entry{decides: []decide{{batch, []decision{{[]uint32{0}, fate{verdict: v}}}}}}).encode())
	}
	attempt(mint.Expiry, confirmed)
	attempt(mint.Expiry+100, retried)
	attempt(mint.Expiry, confirmed)
	if total, _ := c.ledger.supply.cut(1); total.Minted.Lo != mint.Amount {
		t.Errorf("%d has been minted", total.Minted.Lo)
	}
}
