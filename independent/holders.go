package main

import (
	"context"
	"fmt"
	"log"
	"time"
)

// cutPowerOnATail has the leading site log some payrolls that reach no other site, and then kills every node.
func (s linkNarrower) cutPowerOnATail(holder string, payrolls int) {
	defer s.cluster.impair(cut, sites, except(sites, holder))() // so that the others elect nobody
	for range payrolls {
		s.payroll(s.rng)
	}
	sleep(s.ctx, 600*time.Millisecond)
	s.cluster.kill(s.cluster.at(sites))
	log.Printf("  the logs hold %v bytes", s.logBytes(sites))
}

func thinSite(d drawing) { d.until(d.cluster.impair(thin, d.site, d.others)) }

func flappingSite(d drawing) {
	defer d.cluster.impair(thin, d.site, d.others)()
	d.flap(1000, 1000, func() func() { return d.cluster.partition(d.site) })
}

// faultyHolder restarts three sound sites beside the faulty one that holds the newest log. The fifth stays down.
func (s linkNarrower) faultyHolder(name string, fault func(drawing)) func() error {
	return func() error {
		order := s.ranked()
		holder := order[:1]
		s.spell(fmt.Sprintf("a power cut, after which site %s has the newest log and is %s, and site %s is down", holder, name, order[4:]), 0, func(context.Context) {
			s.cutPowerOnATail(holder, 30)
			defer s.cluster.start(s.cluster.at(order[4:]))
			ctx, repair := context.WithCancel(s.ctx)
			repaired := make(chan struct{})
			go func() {
				fault(drawing{cluster: s.cluster, ctx: ctx, site: holder, others: order[1:]})
				close(repaired)
			}()
			s.cluster.start(s.cluster.at(order[:4]))
			from, settling := now(), s.untilSettling()
			s.cluster.record.claimed(settling, "after %s, two payments in a row settled in %v s: %v", s.last, now()-from, settling)
			repair()
			<-repaired
		})
		return nil
	}
}

// neededHolder restarts just three sites, of which one has a tail that its links need seconds to carry.
func (s linkNarrower) neededHolder() error {
	order := s.ranked()
	s.spell(fmt.Sprintf("a power cut, after which site %s has the newest log, sites %s are down, and links carry 1 MB a second", order[:1], order[3:]), 0, func(context.Context) {
		s.cutPowerOnATail(order[:1], 100)
		defer s.cluster.start(s.cluster.at(order[3:]))
		defer s.cluster.record.harm(order[:1])() // the time to carry the tail is not held to ten seconds, but it is to thirty
		s.cluster.bytesPerSecond.Store(1_000_000)
		defer s.cluster.bytesPerSecond.Store(0)
		s.cluster.start(s.cluster.at(order[:3]))
		from, settling := now(), s.untilSettling()
		s.cluster.record.claimed(settling && now()-from < doubtLimit, "after %s, two payments in a row settled in %v s: %v", s.last, now()-from, settling)
	})
	return nil
}

// loseSizes has the leading site, and the one that is likely to follow it, each lose writes of certain sizes.
func (s linkNarrower) loseSizes(first, second sizes) func() error {
	return func() error {
		order := s.ranked()
		next := order[1]
		for _, site := range []byte(order[1:]) {
			if roundTrips[order[0]-'a'][site-'a'] < roundTrips[order[0]-'a'][next-'a'] {
				next = site
			}
		}
		s.spell(fmt.Sprintf("site %c loses writes of %v bytes, and site %c of %v", order[0], first, next, second), 2*time.Duration(soundLimit), func(ctx context.Context) {
			for site, lost := range map[byte]*sizes{order[0]: &first, next: &second} {
				defer s.cluster.record.harm(string(site))()
				s.cluster.lostSizes[site-'a'].Store(lost)
				defer s.cluster.lostSizes[site-'a'].Store(nil)
			}
			for sleep(ctx, time.Second) {
				s.payroll(s.rng)
			}
		})
		return nil
	}
}
