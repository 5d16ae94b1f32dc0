package intake

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestPaymentsOfAboutOneAgeGoTogetherAndKeepTheirTickets(t *testing.T) {
	ages := []int64{10, 900, 45, 300, 0, 860, -5}
	swaps := make([]protocol.Swap, len(ages))
	for i, age := range ages {
		swaps[i].Expiry = age
	}
	got := ""
	ByAge(swaps, ages, func(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }, func(swaps []protocol.Swap, tickets []int64, age time.Duration) {
		got += fmt.Sprintf("%d of %v; ", len(swaps), age)
		for i := range swaps {
			if swaps[i].Expiry != tickets[i] {
				t.Errorf("swap %d has ticket %d", swaps[i].Expiry, tickets[i])
			}
		}
	})
	if want := "2 of 900ms; 1 of 300ms; 4 of 45ms; "; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
