package coordinator

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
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
