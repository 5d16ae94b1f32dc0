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
		s.swapAddresses,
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

// shrinkShards gives some sites a memory limit that their coins already pass. Full followers must not come to differ
// from their leader. If every site is full, a split must be refused. A merge must settle in either case.
func (s editor) shrinkShards(count int) func() error {
	return func() error {
		small := s.ranked()[len(sites)-count:]
		s.spell("the shards of sites "+small+" are full", s.hold, func(ctx context.Context) {
			for _, site := range small {
				defer s.cluster.record.harm(string(site))()
			}
			defer s.edit(small, nil)
			s.edit(small, func(_, text string) string { return withSetting(text, "shard_memory_limit_bytes", 100_000) })
			<-ctx.Done()
			merge, split := s.firstAnswer(3, 1), s.firstAnswer(1, 3)
			s.cluster.record.claimed(merge == settled && (count < len(sites) || split == "SHARD_FULL"),
				"while %s, a merge was %s, a split was %s, and the status was %q", s.last, merge, split, s.cluster.latest.Load().Summary)
		})
		return nil
	}
}

// firstAnswer sends a payment of so many coins, and returns what it was first told. It then settles like any other.
func (s editor) firstAnswer(inputs, outputs int) string {
	t := turn{s.load, s.fork(), now()}
	coins := t.take(t.rng, inputs)
	if coins == nil {
		return "not sent"
	}
	p := t.prepare(untimed, now(), t.transfer(t.rng, coins, outputs))
	defer s.load.running.Go(func() { t.conclude(p, t.settle(p)) })
	return t.sendOnce(p)
}

// retainAndRepent sets a retention period in two sites' files, which must do nothing, then in the map, and then nowhere.
// A site is wiped on the way, and comes to be needed. An outcome may be forgotten meanwhile, but none may change.
func (s editor) retainAndRepent() (err error) {
	retain := func(_, text string) string {
		return strings.Replace(text, "[tunables]", "[tunables]\noutcome_retention_seconds = 1", 1)
	}
	keep := func(period string) {
		_, refusal := (&operator{cluster: s.cluster}).operate("change", "retention", period)
		err = errors.Join(err, refusal)
	}
	order := s.ranked()
	s.spell("a retention period set at sites "+order[:2]+", then at all, and then at none", 0, func(context.Context) {
		sleep(s.ctx, time.Duration(retention))
		for _, edited := range []string{order[:2], sites} {
			if edited == sites {
				keep(fmt.Sprint(int(retention/second), "s"))
			}
			s.edit(edited, retain)
			for range 4 {
				sleep(s.ctx, 5*time.Second)
				s.load.running.Go(s.load.askAgain)
			}
		}
		mended, restart := s.cluster.record.harm(order[:1]), s.cluster.killNow(s.cluster.replicas(order[:1]))
		err = errors.Join(err, s.cluster.onDisks(order[:1], emptied.script))
		restart()
		err = errors.Join(err, s.cluster.awaitHealth())
		mended()
		keep("forever")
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
