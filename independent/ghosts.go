package main

import (
	"context"
	"errors"
	"fmt"
)

// haunt holds back what two sites have sent, restarts them, and delivers it once their successors have spoken.
// That reorders messages, which one connection never does. The sites may also come back with other disks.
func (s diskSpoiler) haunt(disks ...restoring) func() error {
	return func() (err error) {
		order := s.ranked()
		s.spell(fmt.Sprintf("sites %s are heard from before their restarts, with %d kinds of bad disk", order[:2], len(disks)), 7*s.hold, func(ctx context.Context) {
			defer inTurn(s.cluster.record.harm(order[:1]), s.cluster.record.harm(order[1:2]))()
			err = copiedAfresh.backUp(s.cluster, order[:2])
			for sleep(ctx, between(s.rng, 1000, 5000)) {
				haunted := []string{order[:1], order[:2]}[s.rng.IntN(2)]
				hold := func(before Moment) {
					for _, site := range haunted {
						s.cluster.heldBefore[site-'a'].Store(int64(before))
					}
				}
				hold(now())
				sleep(ctx, between(s.rng, 20, 300))
				restart := s.cluster.killNow(s.cluster.at(haunted))
				if len(disks) > 0 {
					err = errors.Join(err, disks[s.rng.IntN(len(disks))].putBack(s.cluster, haunted))
				}
				restart()
				sleep(ctx, between(s.rng, 100, 2500))
				hold(0)
			}
			err = errors.Join(err, s.cluster.awaitHealth())
		})
		s.withoutSites(order[2:4])
		return err
	}
}
