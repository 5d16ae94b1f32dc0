//go:build findings

package attack

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/money"
)

func TestWeakIssuerKeys(t *testing.T) {
	zero, identity := money.PublicKey{}, money.PublicKey{1}
	r := start(t, cluster.Plan{Layout: small, IssuerThreshold: 2, IssuerKeys: []money.PublicKey{zero, identity, {2}}}, wan.None) // {2} is on no curve
	p := r.payment([]money.Coin{r.authority}, money.Output{Owner: r.Config.Genesis.Issuer()}, money.Output{Owner: money.GenerateKey().Owner(), Value: 1e15})
	p.Kind, p.Amount = money.Mint, 1e15
	p.AddSignature(money.Signature{Key: zero})
	p.AddSignature(money.Signature{Key: identity})
	if result := r.submit(p, 10*time.Second); result.Confirmed() {
		t.Error("minted with all-zero signatures and no private key")
	}
}
