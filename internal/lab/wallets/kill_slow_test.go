//go:build long || tooling

package wallets

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/wallet"
)

// Three owners in one store pay each other, in a process that is killed again and
// again. So the store must end with exactly the money that it began with.
//
// Every other store has a mirror. Between kills, such a store's file is now and
// then lost, or replaced with an old copy.
func TestKilledWalletLosesNoCoinAndCountsNoneTwice(t *testing.T) {
	r := start(t, wan.None)
	// On a busy machine a process does little before it is killed. Then another round follows, with longer lives. Every round is judged.
	for _, extraLife := range []time.Duration{0, 2 * longestLife, 8 * longestLife} {
		if enough := killStores(t, r, extraLife); enough || t.Failed() {
			return
		}
	}
	t.Error("the wallets did too little for the kills to show anything")
}

// killStores runs one round with new stores, and reports whether their wallets did enough for the kills to show anything.
func killStores(t *testing.T, r *rig, extraLife time.Duration) (enough bool) {
	var seen tally
	var stores errgroup.Group
	stores.SetLimit(4)
	for i := range max(*kills/killsPerStore, 1) {
		stores.Go(func() error {
			dir := must(os.MkdirTemp("", "victim"))
			defer os.RemoveAll(dir)
			v := victim{rig: r, seen: &seen, path: filepath.Join(dir, "wallet"), phrase: wallet.NewPhrase(), said: map[string]bool{}, extraLife: extraLife}
			if i%2 == 0 {
				v.mirror = filepath.Join(dir, "mirror")
			}
			if err := v.run(t.Context()); err != nil {
				t.Errorf("store %d: %v", i, err)
			}
			return nil
		})
	}
	stores.Wait()
	t.Logf("%d kills, of which %d left a payment pending; %d files lost or put back; %d payments confirmed, %d of them merges",
		seen.kills.Load(), seen.leftPending.Load(), seen.filesHarmed.Load(), seen.confirmed.Load(), seen.merges.Load())
	return seen.leftPending.Load() >= seen.kills.Load()/4 && seen.confirmed.Load() >= seen.kills.Load() && seen.merges.Load() > 0
}
