//go:build long

package attack

import (
	"context"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// Site b's nodes are cut off from the other sites, and meanwhile a provider is given a credential. Four sites accept it.
func TestOneSiteWithAnOldMapDoesNotShutAProviderOutOfTheOthers(t *testing.T) {
	r := start(t, cluster.Plan{Layout: small}, wan.Reference)
	coin := r.mint(money.GenerateKey().Owner(), 1, 1)[0]
	lost, rest := wan.Nodes(r.At(1)...), wan.Nodes(r.At(0, 2, 3, 4)...)
	r.WAN.Cut(lost, rest)
	r.WAN.Cut(rest, lost)
	time.Sleep(3 * time.Second)
	path := r.provider("first-bank", 1000)
	for _, home := range []protocol.Site{2, 1} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		c, err := r.Config.Connect(ctx, protocol.Provider, path, home)
		if err != nil {
			t.Errorf("a client whose home is site %s: %v", home, err)
			continue
		}
		defer c.Close()
		if _, err := c.Coins(ctx, coin); err != nil {
			t.Errorf("a look-up from site %s: %v", home, err)
		}
	}
}
