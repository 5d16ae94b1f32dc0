//go:build long || tooling

package backup

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 2180.
func TestADrainedShardLeavesAGapOnlyIfTheStoreLacksSomeOfItsWork(t *testing.T) {
	away, behind := parting{silent: true}, parting{applied: -1, saved: -1, stays: true}
	restarted, neverHadCoins := parting{applied: -1, saved: 1, stays: true}, parting{applied: -50, saved: -50}
	for name, test := range map[string]struct {
		sites [protocol.Sites]parting
		gap   bool
	}{
		"three saved an entry that none applied":  {[...]parting{{}, {saved: 1}, {saved: 2}, {}, {saved: 1}}, false},
		"all saved an entry that one applied":     {[...]parting{{saved: 1}, {saved: 1}, {applied: 1, saved: 2}, {saved: 1}, {saved: 1}}, false},
		"two sites are down":                      {[...]parting{{saved: 1}, {saved: 1}, {saved: 1}, away, away}, false},
		"two sites lag":                           {[...]parting{{saved: 1}, {saved: 1}, {saved: 1}, behind, behind}, false},
		"only one that is empty answers":          {[...]parting{{}, behind, behind, away, away}, true},
		"two are empty since they never had any":  {[...]parting{{}, neverHadCoins, neverHadCoins, away, away}, true},
		"a clone did the work of the third":       {[...]parting{{}, neverHadCoins, neverHadCoins, {applied: -50, saved: -50, cloned: true}, away}, true},
		"all have restarted, and applied no more": {[...]parting{restarted, restarted, restarted, restarted, restarted}, true},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				w := parted{newWorld(r), test.sites}
				added := w.addShard()
				r.shipFrom(w, time.Hour)
				time.Sleep(10 * second)
				base := r.newest().Base
				w.removeShard(added)
				if claim := w.watch(6 * second); !test.gap && time.Since(claim) > 5*second {
					t.Errorf("it claims only the payments up to %s ago", time.Since(claim))
				}
				time.Sleep(2 * admin.LingerTime)
				w.checkClaims()
				source := must(r.reader().OpenSource(t.Context(), base.Number, nil))
				if strings.Contains(source.Lacks, "shard-1 was removed before") != test.gap {
					t.Errorf("the store lacks %q", source.Lacks)
				}
			})
		})
	}
}
