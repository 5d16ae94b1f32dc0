//go:build long && findings

package attack

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// Bug 83. The coordinator's leader reaches its peers, and no admin port, so it never learns of the revocation.
func TestALeaderWithAnOldMapTakesNothingFromARevokedValidator(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	coin, stale := r.mint(money.GenerateKey().Owner(), 1, 1000)[0], r.Config.Ranking(coordinatorB)[0]
	leader := coordinatorB.At(stale)
	r.blockMapAt(leader)
	must(r.Kestrel(t.Context(), "credential", "revoke", "validator-0-e"))
	time.Sleep(3 * time.Second)
	f := r.stealValidator()
	for range 1200 { // it is ranked first, so it soon has the lead again
		f.Send(leader, protocol.Encode(&protocol.Submit{Swaps: []protocol.Swap{f.swap([]protocol.Hash{must(f.hasher.Hash(&coin))}, coin.Value)}}))
		time.Sleep(100 * time.Millisecond)
		if states, err := r.c.Coins(t.Context(), coin); err == nil && states[0] == api.CoinState_COIN_STATE_ABSENT {
			t.Fatal("the revoked credential took a coin")
		}
	}
}
