package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	burstFactor  = 7
	backlogGone  = second / 2 // a second's p99 is under this once the backlog is gone
	backlogLimit = doubtLimit
)

// burst harms no site, so it excuses no payment from the ten seconds of promise 11.
func (s *injector) burst() error {
	s.last = "a burst"
	s.cluster.during(drawn, s.last, func() {
		s.load.burst.Store(true)
		defer s.load.burst.Store(false)
		sleep(s.ctx, time.Second)
	})
	return nil
}

// noise stops every node for 50 to 250 ms, about once in 1.5 s. It too counts as no harm.
func (s *injector) noise() error {
	ctx, cancel := context.WithTimeout(s.ctx, 2*s.hold)
	defer cancel()
	s.last = "every node stopped now and then"
	s.cluster.during(drawn, s.last, func() {
		var all sync.WaitGroup
		for _, m := range s.cluster.at(sites) {
			rng, p := s.fork(), m.process.Load()
			all.Go(func() {
				for sleep(ctx, between(rng, 0, 3000)) {
					_ = p.Signal(syscall.SIGSTOP) // if it has ended, that is on record
					time.Sleep(between(rng, 50, 250))
					_ = p.Signal(syscall.SIGCONT)
				}
			})
		}
		all.Wait()
	})
	return nil
}

func between(rng *rand.Rand, from, to int) time.Duration {
	return time.Duration(from+rng.IntN(to-from)) * time.Millisecond
}

// blockPort keeps the coordinators at the site that leads most from every replica of one shard.
func (s *injector) blockPort() (site, shard string, unblock func()) {
	shards := s.cluster.of("shard-", "a")
	site, shard = s.ranked()[:1], shards[s.rng.IntN(len(shards))].group
	repairs := []func(){s.cluster.record.harm(site)}
	var held int32
	for _, m := range s.cluster.of(shard+"-", sites) {
		blocked := &m.blocked[site[0]-'a']
		blocked.Store(true)
		repairs = append(repairs, func() {
			blocked.Store(false)
			held += blocked.held.Swap(0)
		})
	}
	return site, shard, inTurn(append(repairs, func() {
		if held == 0 {
			s.cluster.record.addMishap("the blocked ports of " + shard + " were not in use, so the fault tested nothing")
		}
	})...)
}

// onePort lasts for longer than three sound sites may take to settle a payment.
func (s *injector) onePort() error {
	site, shard, unblock := s.blockPort()
	defer unblock()
	s.last = "the coordinators of site " + site + " cannot reach " + shard
	s.cluster.during(majorityKept, s.last, func() { sleep(s.ctx, 2*time.Duration(soundLimit)) })
	return nil
}

// onePortInAStorm leaves a port blocked while overlapping faults befall whichever other site then leads.
func (s *injector) onePortInAStorm() error {
	site, shard, unblock := s.blockPort()
	defer unblock()
	s.last = "the coordinators of site " + site + " cannot reach " + shard
	s.cluster.during(drawn, s.last, func() {
		sleep(s.ctx, s.hold/2)
		ctx, cancel := context.WithTimeout(s.ctx, 3*s.hold)
		defer cancel()
		s.storm(ctx, s.fork(), except(s.ranked(), site)[:1], 3*time.Second)
	})
	return nil
}

func (s *injector) freezeThreeSites() error {
	frozen := s.ranked()[:3]
	defer s.cluster.pauseNow(s.cluster.at(frozen))()
	s.last = "sites " + frozen + " frozen"
	s.cluster.during(majorityLost, s.last, func() { sleep(s.ctx, 15*time.Second) })
	return nil
}

// lateReturn makes a majority of one site that is up to date, at most, and two that have been away for long.
func (s *injector) lateReturn() error {
	early := s.ranked()[:2]
	restartEarly := s.cluster.killNow(s.cluster.at(early))
	s.cluster.during(majorityKept, "sites "+early+" killed", func() { sleep(s.ctx, 3*s.hold) })
	third := except(s.ranked(), early)[:1]
	defer s.cluster.killNow(s.cluster.at(third))()
	s.cluster.during(majorityLost, "site "+third+" killed as well", func() { sleep(s.ctx, 5*time.Second) })
	restartEarly()
	s.endure(majorityKept, "sites %s restarted, and %s still down", early, third)
	return nil
}

// backlogsClear wants no patient client's payment to expire, and a good second soon after each fault.
// A later wait of over two seconds is left to promise 12.
func (l *ledger) backlogsClear(v *verdict) {
	waits := map[Moment][]Moment{} // by the second in which they were due
	for n, p := range l.Payments {
		if p.Class != ordinary {
			continue
		}
		waits[p.Due/second] = append(waits[p.Due/second], l.fates[n].at-p.Due)
		if l.fates[n].reason == expired && p.Expiry-p.Sent > 2*shortLifetime*second {
			v.violate("payment %d, sent at %v, expired during %s", n, p.Sent, l.faultsNear(span{p.Sent, l.fates[n].at}))
		}
	}
	for _, w := range waits {
		slices.Sort(w)
	}
	cleared := 0
	for _, f := range l.Faults {
		if f.Effect == drawn && slices.ContainsFunc(l.Faults, func(g Fault) bool { return g.From < f.From && f.To < g.To }) {
			continue // one of a storm
		}
		at := f.To/second + 1
		for w := waits[at]; len(w) > 0 && w[len(w)*99/100] >= backlogGone; w = waits[at] {
			at++
		}
		if took := at*second - f.To; took > backlogLimit {
			v.violate("the backlog lasted %v s after %q; %s", took, f.Name, l.stalls(span{f.To, at * second}))
		} else if len(waits[at]) > 0 {
			cleared++
			v.note("%s: the first good second began %v s after it", f.Name, took)
		}
	}
	v.need(cleared, "backlogs cleared")
}
