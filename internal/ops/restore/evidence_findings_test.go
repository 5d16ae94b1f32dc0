//go:build findings

package restore_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/claims"
)

// Bug 902. Nothing lists a provider's wallets.
func TestAPlanNamesAProviderThatHasLeftAWalletOut(t *testing.T) {
	d := newDesk(t).base()
	d.pass(10)
	d.ship()
	claimed, leftOut := d.transfer(1, d.coinAt(0)), d.transfer(1, d.coinAt(0)) // by two wallets, after the backup's end
	o := restore.Options{Claims: t.TempDir()}
	file, credential := must(os.Create(filepath.Join(o.Claims, "first-wallet"))), must(d.Cluster.Credential(protocol.Provider, ""))
	defer file.Close()
	whole := claims.Period{Since: d.time - 3600, Written: time.Now().Unix() + 60} // surely after the end
	must(claims.Write(file, d.Cluster.Genesis.Network, whole, credential.ClientConfig().Certificates[0], func(yield func(claims.Claim, error) bool) { yield(claims.Claim{Payment: claimed.raw}, nil) }))
	if plan := must(d.Plan(t.Context(), o)); plan.Redone < 2 && !slices.Contains(plan.Silent, "default") {
		t.Errorf("payment %s is lost, and the plan does not name its provider", leftOut.id)
	}
}
