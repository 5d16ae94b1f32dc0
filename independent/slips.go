package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// refusalLimit is how long a node may take to refuse to start. The documents give no figure.
const refusalLimit = 10 * time.Second

// A slipper makes the mistakes that an operator might.
type slipper struct{ *stage }

// wantRefusal starts a member's node by hand, and wants it to end with an error that is no crash.
func (s slipper) wantRefusal(m *member, how string) {
	ctx, cancel := context.WithTimeout(s.ctx, refusalLimit)
	defer cancel()
	_, err := command(ctx, s.cluster.program, "node", "--cluster", filepath.Join(m.home, m.name+".toml"), "--name", m.name)
	lines := strings.Split(strings.TrimSpace(fmt.Sprint(err)), "\n")
	s.cluster.record.claimed(err != nil && ctx.Err() == nil && !crash.MatchString(err.Error()), "%s, %s, ended with: %s", m.name, how, lines[len(lines)-1])
}

// startTwice starts each node of the leading site a second time. That harms no site, so it excuses no wait.
func (s slipper) startTwice() error {
	s.last = "nodes started twice"
	s.cluster.during(planned, s.last, func() {
		for _, m := range s.cluster.at(s.ranked()[:1]) {
			s.wantRefusal(m, "started a second time")
		}
	})
	return nil
}

// swapDirectories gives a replica the very directory of another group's replica, and then that of its peer at another site.
func (s slipper) swapDirectories() (err error) {
	two := s.ranked()[:2]
	m := s.cluster.of("shard-0-", two[:1])[0]
	others := []*member{s.cluster.of("shard-1-", two[:1])[0], s.cluster.of("coordinator-0-", two[:1])[0], s.cluster.of("shard-0-", two[1:])[0]}
	s.spell("directories swapped at sites "+two+", and swapped back", 0, func(context.Context) {
		defer s.cluster.killNow(append(others, m))()
		for _, other := range others {
			swap := func() {
				aside := m.disk() + ".aside"
				err = errors.Join(err, os.Rename(m.disk(), aside), os.Rename(other.disk(), m.disk()), os.Rename(aside, other.disk()))
			}
			swap()
			s.wantRefusal(m, "on the directory of "+other.name)
			swap()
		}
	})
	return err
}

// underRunningNodes spoils the directories of two sites and does not stop their nodes, which may stop by themselves.
// Once the status has two sites to spare again, it is taken at its word: two others are lost, and the rest restart.
func (s slipper) underRunningNodes(how restoring) func() error {
	return func() (err error) {
		order := s.ranked()
		spoiled, members := order[:2], s.cluster.replicas(order[:2])
		s.spell(fmt.Sprintf("sites %s %s while they run", spoiled, how.name), 0, func(context.Context) {
			mended := inTurn(s.cluster.record.harm(spoiled[:1]), s.cluster.record.harm(spoiled[1:]))
			defer mended()
			err = how.backUp(s.cluster, spoiled)
			sleep(s.ctx, 3*time.Second)
			for _, m := range members {
				m.process.Load().killed.Store(true)
			}
			resume := s.cluster.pauseNow(members)
			err = errors.Join(err, how.putBack(s.cluster, spoiled))
			resume()
			sleep(s.ctx, 2*s.hold)
			stopped := 0
			for _, m := range members {
				if m.running() == nil {
					stopped++
					s.cluster.killNow([]*member{m})()
				}
			}
			if err = errors.Join(err, s.cluster.awaitHealth()); err != nil {
				return
			}
			mended()
			defer s.cluster.killNow(s.cluster.at(order[2:4]))()
			s.cluster.killNow(members)()
			settling := s.untilSettling()
			s.cluster.record.claimed(settling, "%s: %d of %d nodes stopped; two sites were then to spare, and without %s payments went on after a restart: %v",
				s.last, stopped, len(members), order[2:4], settling)
		})
		return err
	}
}
