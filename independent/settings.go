package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// retention is the period that the plan of that name sets.
const retention = 20 * second

// An editor makes the steps in which the sites' copies of the cluster file differ.
type editor struct{ *stage }

func (s editor) steps() []func() error {
	return []func() error{
		s.rank("first", func(site string) string { return site + except(sites, site) }),
		s.rank("last", func(site string) string { return except(sites, site) + site }),
		s.swapAddresses, s.shrinkShards(1, 3), s.shrinkShards(0, 1),
	}
}

// withSetting replaces one line of a cluster file.
func withSetting(text, key string, value any) string {
	return regexp.MustCompile(`(?m)^`+key+` = .*$`).ReplaceAllString(text, fmt.Sprint(key, " = ", value))
}

// edit restarts some sites with an edited cluster file or, given no edit, with the right one.
func (s editor) edit(edited string, edit func(site, text string) string) {
	s.cluster.mu.Lock()
	s.cluster.edit = func(site byte, text string) string {
		if edit == nil || strings.IndexByte(edited, site) < 0 {
			return text
		}
		return edit(string(site), text)
	}
	s.cluster.mu.Unlock()
	s.cluster.killNow(s.cluster.at(edited))()
}

// rank gives each site a ranking of its own. The leaders must not chase one another.
func (s editor) rank(place string, ranking func(site string) string) func() error {
	return func() error {
		s.spell("each site ranks itself "+place, 4*s.hold, func(ctx context.Context) {
			defer s.edit(sites, nil)
			s.edit(sites, func(site, text string) string {
				return withSetting(text, "ranking", `["`+strings.Join(strings.Split(ranking(site), ""), `", "`)+`"]`)
			})
			s.untilSettling()
			elected := 0
			nodeLogs(s.cluster.out).follow(ctx, s.payingReplicas(sites), leading, func(*member) { elected++ })
			s.cluster.record.claimed(elected <= 2*len(s.cluster.groups()), "while %s, %d more leaders were elected, and the status was %q",
				s.last, elected, s.cluster.latest.Load().Summary)
		})
		return nil
	}
}

// swapAddresses has two sites take one shard's ports for another's, at every other site.
func (s editor) swapAddresses() error {
	wrong := s.ranked()[:2]
	s.spell("sites "+wrong+" have the addresses of two shards swapped", 2*s.hold, func(ctx context.Context) {
		defer inTurn(s.cluster.record.harm(wrong[:1]), s.cluster.record.harm(wrong[1:]))()
		defer s.edit(wrong, nil)
		s.edit(wrong, func(site, text string) string {
			for _, other := range strings.Split(except(sites, site), "") {
				text = strings.NewReplacer("shard-0-"+other, "shard-1-"+other, "shard-1-"+other, "shard-0-"+other).Replace(text)
			}
			return text
		})
		<-ctx.Done()
	})
	return nil
}

// shrinkShards gives some sites, by their places among those that lead most, a memory limit that their coins already pass.
// A full leader may refuse new coins. It must still take merges, and full followers must not come to differ from it.
func (s editor) shrinkShards(from, to int) func() error {
	return func() error {
		small := s.ranked()[from:to]
		s.spell("the shards of sites "+small+" are full", 2*s.hold, func(ctx context.Context) {
			for _, site := range sites {
				if from == 0 || strings.ContainsRune(small, site) {
					defer s.cluster.record.harm(string(site))()
				}
			}
			defer s.edit(small, nil)
			s.edit(small, func(_, text string) string { return withSetting(text, "shard_memory_limit_bytes", 100_000) })
			<-ctx.Done()
			t, merged := turn{s.load, s.fork(), now()}, make(chan string, 1)
			if coins := t.take(t.rng, 3); coins != nil {
				p := t.prepare(untimed, now(), t.transfer(t.rng, coins, 1))
				s.load.running.Go(func() {
					reason := t.settle(p)
					t.conclude(p, reason)
					merged <- reason
				})
			}
			reason := "not answered"
			select {
			case reason = <-merged:
			case <-time.After(time.Duration(soundLimit)):
			}
			s.cluster.record.claimed(reason == settled, "while %s, a merge was %s, and the status was %q", s.last, reason, s.cluster.latest.Load().Summary)
		})
		return nil
	}
}

// retainAndRepent sets a retention period at two sites, then at all, and then at none. A site is wiped on the way, and
// comes to be needed. An outcome may be forgotten meanwhile, but none may change.
func (s editor) retainAndRepent() (err error) {
	retain := func(_, text string) string {
		return withSetting(text, "outcome_retention_seconds", int(retention/second))
	}
	order := s.ranked()
	s.spell("a retention period set at sites "+order[:2]+", then at all, and then at none", 0, func(context.Context) {
		sleep(s.ctx, time.Duration(retention))
		for _, edited := range []string{order[:2], sites} {
			s.edit(edited, retain)
			for range 4 {
				sleep(s.ctx, 5*time.Second)
				s.load.running.Go(s.load.askAgain)
			}
		}
		mended, restart := s.cluster.record.harm(order[:1]), s.cluster.killNow(s.cluster.replicas(order[:1]))
		err = s.cluster.onDisks(order[:1], emptied.script)
		restart()
		err = errors.Join(err, s.cluster.awaitHealth())
		mended()
		s.edit(sites, nil)
		s.untilSettling()
		s.load.askAgain()
		defer s.cluster.killNow(s.cluster.at(order[1:3]))()
		s.load.askAgain()
	})
	return err
}

// mayBeForgotten reports whether a retention period allowed a payment's outcome to be deleted by some moment.
func (p Payment) mayBeForgotten(plans []string, by Moment) bool {
	return slices.Contains(plans, "retention") && by > p.Expiry+retention-clockSlack
}
