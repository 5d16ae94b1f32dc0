//go:build long || tooling

package restore_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/turn"
)

// Bug 902. A first restore gives the ledger its stores' turns.
func TestAPlanNamesAWalletThatIsLeftOutOrClaimedFromAnOldCopy(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	at := func(store byte, number uint64, tag byte) turn.Signed {
		return turn.Advance{To: turn.Turn{Epoch: 1, Number: number, Tag: [16]byte{tag}}}.Sign(ed25519.NewKeyFromSeed(append(make([]byte, 31), store)))
	}
	claim := func(turns ...turn.Signed) restore.Options {
		o, file := allDestroyed, must(os.Create(filepath.Join(d.dir, "claims")))
		defer file.Close()
		must(client.WriteClaimsSince(file, d.Cluster.ClientConfig(must(d.Cluster.Credential(protocol.Provider, "")), 0), time.Unix(0, 0), func(yield func(client.Claim, error) bool) {
			for _, advance := range turns {
				yield(client.Claim{Turn: advance.Encode()}, nil)
			}
		}))
		o.Claims = file.Name()
		return o
	}
	const same, later, old, twin, leftOut = 1, 2, 3, 4, 5
	first := must(d.afresh().Build(ctx, claim(at(same, 5, 0), at(later, 5, 0), at(old, 5, 0), at(twin, 5, 0), at(leftOut, 5, 0)), d.books(0)))
	d.fetch("bundle")

	o := claim(at(same, 5, 0), at(later, 4, 0), at(later, 6, 0), at(old, 4, 0), at(twin, 5, 1))
	o.FromBuild = first.Build
	got := must(d.afresh().Plan(ctx, o)).UnclaimedStores
	for store, outdated := range map[byte]bool{old: true, twin: true, leftOut: false} {
		if want := (restore.StoreReport{Store: at(store, 5, 0).Key.String(), Outdated: outdated}); !slices.Contains(got, want) || len(got) != 3 {
			t.Errorf("want %v among three, got %v", want, got)
		}
	}
}

// Bug 902. The file was written after the backup's end, and the cluster then ran on until every node was destroyed.
func TestAFileOfClaimsThatMayBeFromBeforeTheEndDoesNotSpeakForItsProvider(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	written := time.Now()
	o := d.claimAt("default", written)
	time.Sleep(time.Second)
	for stoppedBy, isNamed := range map[time.Time]bool{{}: true, time.Now(): true, written: false} {
		if o.StoppedBy = stoppedBy; slices.Contains(must(d.Plan(ctx, o)).Silent, "default") != isNamed {
			t.Errorf("stopped by %s, the provider is named: %t", stoppedBy, !isNamed)
		}
	}
	o.StoppedBy = time.Now().Add(time.Hour)
	wantError[restore.Plan](t, "correct one or the other")(d.Plan(ctx, o))
}
