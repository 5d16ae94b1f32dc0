package story

import "kestrel.example/kestrel/internal/protocol"

// swapAt returns a payment for a coordinator group, of a coin that does not exist.
func (r *cluster) swapAt(home protocol.Node) protocol.Swap {
	for {
		if swap := r.swap(coins{r.coin(100)}, coins{r.coin(100)}); layout.HomeOf(&swap.Tag) == home.Group {
			return swap
		}
	}
}

func (r *cluster) expect(swap protocol.Swap, want protocol.Answer) {
	r.Helper()
	if got := r.submit(swap); got != want {
		r.Fatalf("the answer was %d, not %d", got, want)
	}
}
