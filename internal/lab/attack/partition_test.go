//go:build long || race

package attack

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/money"
)

// Sites a and e go down, b loses its links to c and d, and then a and e come back. Each
// of those two hears three others, which cannot elect a leader among themselves.
func TestSitesThatRestartInAPartialPartitionSettlePayments(t *testing.T) {
	r := start(t, cluster.Plan{Layout: small}, wan.Reference)
	key := money.GenerateKey()
	coin := r.mint(key.Owner(), 1, 100)[0]
	r.Kill(r.At(0, 4)...)
	time.Sleep(3 * time.Second)
	r.WAN.Cut(wan.Sites(1), wan.Sites(2, 3))
	r.WAN.Cut(wan.Sites(2, 3), wan.Sites(1))
	time.Sleep(3 * time.Second)

	ok(r.Restart(r.At(0, 4)...))
	p, began := r.payment([]money.Coin{coin}, coin.Output), time.Now()
	p.Sign(key)
	if result := r.submit(p, 10*time.Second); !result.Confirmed() {
		t.Fatal("ten seconds after the restart, a payment got ", result)
	}
	t.Log("confirmed after", time.Since(began))
}
