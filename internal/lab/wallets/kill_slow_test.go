//go:build long || tooling

package wallets

import (
	"os"
	"path/filepath"
	"testing"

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
	var seen tally
	var stores errgroup.Group
	stores.SetLimit(4)
	for i := range max(*kills/killsPerStore, 1) {
		stores.Go(func() error {
			dir := must(os.MkdirTemp("", "victim"))
			defer os.RemoveAll(dir)
			v := victim{rig: r, seen: &seen, path: filepath.Join(dir, "wallet"), phrase: wallet.NewPhrase(), said: map[string]bool{}}
			v.byTheClock = !raceDetector // which leaves a life too little time for a merge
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
	if seen.leftPending.Load() < seen.kills.Load()/4 || seen.confirmed.Load() < seen.kills.Load() || seen.merges.Load() == 0 {
		t.Error("the wallets did too little for the kills to show anything")
	}
}
