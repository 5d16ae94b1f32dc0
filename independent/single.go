package main

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// singleFaults gives a calm cluster one fault at a time, so that each wait of over two seconds has one cause.
// Every kind strikes the site that leads, and some strike its nearest follower or one group's leader alone.
func (s *injector) singleFaults() (steps []func() error) {
	for _, role := range []string{"shard", "coordinator"} {
		steps = append(steps, s.strikeOneLeader(role, "killed", (*local).killNow), s.strikeOneLeader(role, "paused", (*local).pauseNow))
	}
	for _, kind := range kinds {
		steps = append(steps, s.strikeOneSite("the leading site", func() string { return s.ranked()[:1] }, kind.name, kind.inject))
	}
	for _, kind := range kinds {
		if slices.Contains([]string{"killed", "paused", "unable to send", "losing large packets", "thin"}, kind.name) {
			steps = append(steps, s.strikeOneSite("the nearest follower", func() string { return nearestTo(s.ranked()[0]) }, kind.name, kind.inject))
		}
	}
	return steps
}

func nearestTo(site byte) string {
	trips := roundTrips[site-'a']
	return string(slices.MinFunc([]byte(except(sites, string(site))), func(a, b byte) int { return int(trips[a-'a'] - trips[b-'a']) }))
}

func (s *injector) strikeOneSite(which string, pick func() string, how string, inject func(drawing)) func() error {
	return func() error {
		ctx, cancel := context.WithTimeout(s.ctx, s.hold+time.Second)
		defer cancel()
		d := drawing{cluster: s.cluster, badDisks: s.badDisks, ctx: ctx, rng: s.fork(), site: pick()}
		d.others = shuffled(s.rng, except(sites, d.site))
		s.last = fmt.Sprintf("%s, %s, %s", which, d.site, how)
		s.cluster.during(majorityKept, s.last, func() { inject(d) })
		return nil
	}
}

func (s *injector) strikeOneLeader(role, how string, strike func(*local, []*member) func()) func() error {
	return func() error {
		leaders := slices.DeleteFunc(s.cluster.leaders(), func(m *member) bool { return !m.is(role) })
		if len(leaders) == 0 {
			return fmt.Errorf("no %s has a leader in a calm cluster", role)
		}
		defer strike(s.cluster, leaders[:1])()
		s.endure(majorityKept, "the leader %s %s", leaders[0].name, how)
		return nil
	}
}
