package chaos

import (
	"context"
	"sync"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/cluster"
)

// onCall plays the operator whom anchors in memory need after reboots: until stop is called, it gives
// each word that the status asks for. With durable anchors the cluster must do without.
// The word is true, since no episode that reverts a disk leaves fewer than three sites untouched.
func (s *script) onCall() (stop func()) {
	if s.Anchors != cluster.AnchorsInMemory {
		return func() {}
	}
	ctx, cancel := context.WithCancel(s.ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for sleep.For(ctx, pollEvery) {
			if waits := s.Config.Map().Diagnose(s.Reports(ctx)).Waits; len(waits) > 0 {
				s.vouchFor(ctx, waits[0].VouchFor)
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

func (s *script) vouchFor(ctx context.Context, sites []string) {
	var commands sync.WaitGroup
	for _, site := range sites {
		s.say("the operator vouches for site %s", site)
		commands.Go(func() {
			if _, err := s.Kestrel(ctx, "vouch", "--site", site, "--current-and-only-copy"); err != nil && ctx.Err() == nil {
				s.say("%v", err) // the status will ask again
			}
		})
	}
	commands.Wait()
}
