package main

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"time"
)

const (
	robbedFor      = 20 * time.Millisecond // in every twice that
	redrawEvery    = 10 * time.Second
	overloadFactor = 3
	overloadLasts  = 12 * time.Second
)

// rob stops every node of a site for half of the time. That counts as no harm, so it excuses no wait.
func (s *stage) rob(site string, lasting time.Duration) {
	ctx, cancel := context.WithTimeout(s.ctx, lasting)
	defer cancel()
	members, stops := s.cluster.at(site), 0
	signal := func(sig syscall.Signal) {
		for _, m := range members {
			_ = m.process.Load().Signal(sig) // if it has ended, that is on record
		}
	}
	for ; sleep(ctx, robbedFor); stops++ {
		signal(syscall.SIGSTOP)
		time.Sleep(robbedFor)
		signal(syscall.SIGCONT)
	}
	s.cluster.record.claimed(time.Duration(stops)*4*robbedFor > lasting, "site %s was stopped %d times in %v", site, stops, lasting)
}

func (s *stage) robTheLeader() error {
	site := s.ranked()[:1]
	s.last = "robbed: site " + site
	s.cluster.during(majorityKept, s.last, func() { s.rob(site, 2*s.hold) })
	return nil
}

var rankingLine = regexp.MustCompile(`(?m)^ranking *= *\[(.*)\]`)

// robBesideTwoLostSites robs the site that the cluster file prefers among those that are left, from before the others vanish.
func (s *stage) robBesideTwoLostSites() error {
	line := rankingLine.FindStringSubmatch(s.cluster.text)
	if line == nil {
		return fmt.Errorf("%s has no ranking", s.cluster.file)
	}
	order := s.cluster.byLeaders(strings.NewReplacer(`"`, "", ",", "", " ", "").Replace(line[1]))
	lost, robbed, over := order[:2], order[2:3], make(chan struct{})
	s.last = fmt.Sprintf("robbed-two-sites: sites %s silently gone, and %s robbed", lost, robbed)
	s.cluster.during(drawn, "site "+robbed+" robbed", func() {
		go func() {
			defer close(over)
			s.rob(robbed, 2*s.hold)
		}()
		sleep(s.ctx, s.hold/2)
	})
	defer s.cluster.partition(lost, except(sites, lost))()
	defer s.cluster.killNow(s.cluster.at(lost))()
	s.cluster.during(majorityKept, s.last, func() { <-over })
	return nil
}

// robSome takes a site for a machine, so it robs one in five.
func (s *stage) robSome() error {
	for _, site := range shuffled(s.rng, sites)[:3] {
		s.last = "robbed-some: site " + string(site)
		s.cluster.during(majorityKept, s.last, func() { s.rob(string(site), redrawEvery) })
	}
	return nil
}

// scarcitySteps has two overloads. At a low rate the second leaves little more than the nodes need when idle.
func (s *stage) scarcitySteps() []func() error {
	return []func() error{s.robTheLeader, s.robBesideTwoLostSites, s.robSome, func() error { return s.overload(55) }, func() error { return s.overload(33) }}
}

// overload has three times the rate come due, and then lets the links carry only a share of what that takes.
// The guarantees let payments wait meanwhile, so it counts as an outage. None may expire, and the backlog must clear.
func (s *stage) overload(percent int64) error {
	l := s.cluster
	s.last = fmt.Sprintf("overload, with %d%% of the links that it needs", percent)
	l.during(drawn, s.last, func() {
		for _, site := range sites {
			defer l.record.harm(string(site))()
		}
		s.load.overload.Store(true)
		defer s.load.overload.Store(false)
		limit := l.busiestLink(s.hold/2) * percent / 100
		l.bytesPerSecond.Store(limit)
		defer l.bytesPerSecond.Store(0)
		before := s.load.confirmed.Load()
		carried := l.busiestLink(overloadLasts)
		confirmed, due := (s.load.confirmed.Load()-before)/int64(overloadLasts/time.Second), int64(overloadFactor*l.rate)
		l.record.claimed(confirmed > 0 && confirmed < due*9/10, "in the overload, %d of %d payments a second were confirmed, and the busiest link carried %d of its %d bytes a second",
			confirmed, due, carried, limit)
	})
	return nil
}
