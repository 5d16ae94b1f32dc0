package coordinator

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestSupplyKeepsItsTotalsThroughManyAudits(t *testing.T) {
	var s supply
	for n := uint64(1); n <= 3*supplyNumbers; n++ {
		s.record(&protocol.Swap{Minted: 7}, n-1)
		s.record(&protocol.Swap{Redeemed: 3}, n-1)
		if total, known := s.cut(n); !known || total.Minted.Lo != 7*n || total.Redeemed.Lo != 3*n {
			t.Fatalf("audit %d finds %+v (known: %t)", n, total, known)
		}
	}
}
