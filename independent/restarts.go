package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var leading = regexp.MustCompile(`"msg":"leading"`)

// A restarter makes the steps that kill, stop, pause and starve nodes.
type restarter struct{ *stage }

// spell records a drawn fault around a function, which gets a context that ends after the given time.
func (s *stage) spell(name string, lasting time.Duration, do func(context.Context)) {
	s.last = name
	s.cluster.during(drawn, name, func() {
		ctx, cancel := context.WithTimeout(s.ctx, lasting)
		defer cancel()
		do(ctx)
	})
}

// groups returns the names of the coordinators and shards.
func (l *local) groups() (names []string) {
	for _, m := range l.replicas("a") {
		if m.group != "map-0" && !slices.Contains(names, m.group) {
			names = append(names, m.group)
		}
	}
	return names
}

// withoutSites keeps two sites down until the other three settle payments.
func (s *stage) withoutSites(lost string) {
	defer s.cluster.killNow(s.cluster.at(lost))()
	s.cluster.during(drawn, "sites "+lost+" killed until payments settle", func() { s.untilSettling() })
}

// strikeEachNewLeader kills or pauses every leader just after its election, with at most two of a group out at once.
func (s restarter) strikeEachNewLeader(how string, strike func(*local, []*member) func()) func() error {
	return func() error {
		var struck atomic.Int32
		s.spell("each new leader "+how, 4*s.hold, func(ctx context.Context) {
			var all sync.WaitGroup
			for _, group := range s.cluster.groups() {
				rng, out := s.fork(), make(chan struct{}, 2)
				hit := func(m *member) {
					after, lasting := between(rng, 0, 1+rng.IntN(600)), between(rng, 300, 2500)
					all.Go(func() {
						out <- struct{}{}
						if sleep(ctx, after) {
							struck.Add(1)
							repair := strike(s.cluster, []*member{m})
							sleep(ctx, lasting)
							repair()
						}
						<-out
					})
				}
				members := s.cluster.of(group+"-", sites)
				if i := slices.IndexFunc(s.cluster.leaders(), func(m *member) bool { return m.group == group }); i >= 0 {
					hit(s.cluster.leaders()[i])
				}
				all.Go(func() { nodeLogs(s.cluster.out).follow(ctx, members, leading, hit) })
			}
			all.Wait()
		})
		s.cluster.record.claimed(int(struck.Load()) > 2*len(s.cluster.groups()), "%d new leaders were %s", struck.Load(), how)
		s.withoutSites(s.ranked()[:2])
		return nil
	}
}

// passTheMajority kills everything again and again. Each time three sites come back, of which only one was up before.
func (s restarter) passTheMajority() error {
	s.spell("each majority shares one site with the last", 8*s.hold, func(ctx context.Context) {
		up := s.ranked()[:3]
		s.cluster.kill(s.cluster.at(except(sites, up)))
		for sleep(ctx, between(s.rng, 300, 5000)) {
			s.cluster.kill(s.cluster.at(up))
			up = except(sites, up) + shuffled(s.rng, up)[:1]
			s.cluster.start(s.cluster.at(up))
		}
		s.untilSettling()
		s.cluster.start(s.cluster.at(except(sites, up)))
	})
	return nil
}

// churn has each member killed, stopped or paused again and again, on its own, until ctx ends.
func (s *stage) churn(ctx context.Context, members []*member, longestUp int, all *sync.WaitGroup) {
	for _, m := range members {
		rng, one := s.fork(), []*member{m}
		all.Go(func() {
			for sleep(ctx, between(rng, 100, longestUp)) {
				repair := func() { s.cluster.start(one) }
				switch rng.IntN(4) {
				case 0:
					repair = s.cluster.pauseNow(one)
				case 1:
					s.cluster.terminate(one)
				default:
					s.cluster.kill(one)
				}
				sleep(ctx, between(rng, 0, 1500))
				repair()
			}
		})
	}
}

func (s restarter) churnEveryNode() error {
	s.spell("every node killed, stopped or paused on its own", 6*s.hold, func(ctx context.Context) {
		var all sync.WaitGroup
		s.churn(ctx, s.cluster.replicas(sites), 10_000, &all)
		s.churn(ctx, s.cluster.of("validator-", sites), 20_000, &all)
		s.churn(ctx, s.cluster.of("checker-", sites), 20_000, &all)
		all.Wait()
		s.withoutSites(shuffled(s.rng, sites)[:2])
	})
	return nil
}

// stopEverything sends SIGTERM to all five sites, and then to two that have no majority to hand over to.
func (s restarter) stopEverything() error {
	order := s.ranked()
	s.spell("every node stopped, and then three sites and the other two", 0, func(context.Context) {
		s.cluster.terminate(s.cluster.at(sites))
		s.cluster.start(s.cluster.at(sites))
		s.untilSettling()
		resume := s.cluster.pauseNow(s.cluster.at(order[2:]))
		s.cluster.terminate(s.cluster.at(order[:2]))
		resume()
		s.untilSettling()
		s.cluster.start(s.cluster.at(order[:2]))
	})
	return nil
}

// wakeOldLeaders pauses the leading site and its nearest follower while the rest go on. They wake cut off, so that each old
// leader has a witness and nobody to tell it better. Then they are needed for a majority.
func (s restarter) wakeOldLeaders(asleep time.Duration, validatorsToo bool) func() error {
	return func() error {
		order := s.ranked()
		nearest := slices.MinFunc([]byte(order[1:]), func(a, b byte) int {
			return int(roundTrips[order[0]-'a'][a-'a'] - roundTrips[order[0]-'a'][b-'a'])
		})
		old := order[:1] + string(nearest)
		rest, members := except(sites, old), s.cluster.replicas(old)
		if validatorsToo {
			members = s.cluster.at(old)
		}
		s.last = fmt.Sprintf("%d nodes of sites %s paused for %v, and woken cut off", len(members), old, asleep)
		s.cluster.during(drawn, s.last, func() {
			resume := s.cluster.pauseNow(members)
			heal := s.cluster.partition(old, rest)
			sleep(s.ctx, asleep)
			resume()
			sleep(s.ctx, 3*time.Second)
			restart := s.cluster.killNow(s.cluster.at(shuffled(s.rng, rest)[:2]))
			heal()
			s.untilSettling()
			restart()
		})
		return nil
	}
}

// wakeOneRole pauses the leaders of one role alone, so that what they send when they wake reaches groups that have moved on.
func (s restarter) wakeOneRole(role string) func() error {
	return func() error {
		s.spell("the "+role+"s' leaders paused and woken, again and again", 4*s.hold, func(ctx context.Context) {
			for ctx.Err() == nil {
				resume := s.cluster.pauseNow(slices.DeleteFunc(s.cluster.leaders(), func(m *member) bool { return !strings.HasPrefix(m.name, role) }))
				sleep(ctx, between(s.rng, 300, 6000))
				resume()
				sleep(ctx, 1500*time.Millisecond)
			}
		})
		return nil
	}
}

// loseRole takes the majority from every group of one role, while the other role is sound. No payment can then be decided.
func (s restarter) loseRole(role string, effect int) func() error {
	return func() error {
		lost := s.ranked()[2:]
		return s.crash(s.cluster.of(role, lost), effect, "every %s killed at sites %s, which do not lead", role, lost)
	}
}

func (s restarter) limit(m *member, setting string) {
	if p := m.running(); p != nil {
		if _, err := command(s.ctx, "prlimit", "--pid", fmt.Sprint(p.Pid), setting); err != nil && m.running() != nil {
			s.cluster.record.addMishap(err.Error())
		}
	}
}

// fillDisks makes writes fail part of the way through at the sites that lead most. Those replicas must stop, and start again.
func (s restarter) fillDisks(count int) func() error {
	return func() error {
		full := s.ranked()[:count]
		members := slices.DeleteFunc(s.cluster.replicas(full), func(m *member) bool { return m.group == "map-0" })
		s.spell("writes fail at sites "+full, s.hold, func(ctx context.Context) {
			for _, m := range members {
				defer s.cluster.record.harm(string(m.site))()
				m.process.Load().killed.Store(true)
				s.limit(m, fmt.Sprintf("--fsize=%d:", 1+rand.IntN(5000)))
			}
			<-ctx.Done()
			running := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.running() == nil })
			// Once three of a group have stopped, the other two have nothing to write.
			s.cluster.record.claimed(len(running) <= max(count-3, 0)*len(s.cluster.groups()),
				"%d of %d replicas stopped when their writes failed", len(members)-len(running), len(members))
			s.cluster.killNow(members)()
		})
		s.withoutSites(s.ranked()[3:])
		return nil
	}
}

// useUpDescriptors leaves the replicas of three sites no file descriptor. They must go on afterwards or, if told to, stop.
func (s restarter) useUpDescriptors(stop bool) func() error {
	return func() error {
		short := s.ranked()[:3]
		members := s.cluster.replicas(short)
		s.spell("no file descriptors at sites "+short, 3*s.hold, func(ctx context.Context) {
			for _, m := range members {
				defer s.cluster.record.harm(string(m.site))()
				s.limit(m, "--nofile=3:")
			}
			if <-ctx.Done(); stop {
				s.cluster.terminate(members)
				s.cluster.start(members)
			}
			for _, m := range members {
				s.limit(m, "--nofile=4096:")
			}
		})
		s.withoutSites(except(sites, short))
		return nil
	}
}
