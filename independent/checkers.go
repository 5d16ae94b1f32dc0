package main

import (
	"context"
	"slices"
	"sync"
)

// A stamper makes the steps that strike checkers. It follows "Stamps" in docs/security.md.
type stamper struct{ *stage }

func (s stamper) steps() []func() error {
	return []func() error{s.loseTwoSites, s.leaveOne, s.loseAll, s.churnBesideCoordinators}
}

// loseTwoSites pauses the checkers of the site that leads, and kills another site's. Their validators must ask elsewhere.
func (s stamper) loseTwoSites() error {
	order := s.ranked()
	defer s.cluster.pauseNow(s.cluster.of("checker-", order[:1]))()
	return s.crash(s.cluster.of("checker-", order[1:2]), majorityKept, "the checkers of site %s paused, and of site %s killed", order[:1], order[1:2])
}

// leaveOne also kills the coordinators' leaders, so that their successors have only that checker's key to go by.
func (s stamper) leaveOne() error {
	checkers := s.cluster.of("checker-", sites)
	left := checkers[s.rng.IntN(len(checkers))]
	leaders := slices.DeleteFunc(s.cluster.leaders(), func(m *member) bool { return !m.is("coordinator") })
	others := slices.DeleteFunc(checkers, func(m *member) bool { return m == left })
	return s.crash(slices.Concat(others, leaders), majorityKept, "the coordinators' leaders killed, and every checker but %s", left.name)
}

func (s stamper) loseAll() error {
	defer s.cluster.killNow(s.cluster.of("checker-", sites))()
	s.last = "every checker killed"
	s.cluster.during(checkersLost, s.last, s.holdUntilNoticed)
	return nil
}

// churnBesideCoordinators has stamps outlive both the process that made them and the one that knew their key.
func (s stamper) churnBesideCoordinators() error {
	restarting := s.ranked()[:2]
	s.spell("every checker, and the coordinators of sites "+restarting+", killed, stopped or paused on their own", 2*s.hold, func(ctx context.Context) {
		var all sync.WaitGroup
		s.churn(ctx, s.cluster.of("checker-", sites), 3000, &all)
		s.churn(ctx, s.cluster.of("coordinator-", restarting), 5000, &all)
		all.Wait()
	})
	return nil
}

// replaceCheckers adds a checker at each site, and removes the first, with no fault to excuse a slow payment.
// The other first ones are then killed, so that every stamp is from a key that was made meanwhile.
func (s changer) replaceCheckers() error {
	if err := s.runJob(change{args: []string{"add-checker", "--count", "1"}, faults: func() {}}); err != nil {
		return err
	}
	if err := s.runJob(change{args: []string{"remove-checker", "0"}, leaving: s.cluster.of("checker-0-", sites), faults: func() {}}); err != nil {
		return err
	}
	return s.crash(s.cluster.of("checker-1-", sites), majorityKept, "every checker killed but those that were added")
}
