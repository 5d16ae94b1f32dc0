package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

func (s tamperer) hardwareSteps() []func() error {
	return []func() error{
		s.hangLogs, s.bear("every rename hangs", 2, renameCalls, "delay_enter=60s"),
		s.deceive("every rename is lost in silence", renameCalls, "retval=0"),
		s.deceive("one write in ten is spoiled in silence", "pwrite64", "poke_enter=@arg2=a5a5a5a5a5a5a5a5:when=5+10"),
		s.misread,
	}
}

// hangLogs blocks what the nodes of two sites write to standard error, as a stuck collector does. A short pause of the
// other three then gives them something to say.
func (s tamperer) hangLogs() error {
	order := s.ranked()
	s.spell("standard error hangs at sites "+order[:2], time.Duration(soundLimit+6*second), func(ctx context.Context) {
		var all sync.WaitGroup
		for _, m := range s.cluster.at(order[:2]) {
			defer s.cluster.record.harm(string(m.site))()
			all.Go(func() {
				s.tamper(ctx, m, "write", "delay_enter=60s", "-P", filepath.Join(s.cluster.out, m.name+".log"))
			})
		}
		sleep(ctx, time.Second)
		resume := s.cluster.pauseNow(s.cluster.at(order[2:]))
		sleep(ctx, 2*time.Second)
		resume()
		all.Wait()
	})
	return nil
}

// deceive has the disks of two sites report success for what they did not do. Their replicas may stop.
// They are then restarted on those disks, and once they are ready, every majority needs them.
func (s tamperer) deceive(what, calls, effect string) func() error {
	return func() (err error) {
		order := s.ranked()
		members := s.payingReplicas(order[:2])
		s.spell(what+" at sites "+order[:2], s.hold, func(ctx context.Context) {
			defer inTurn(s.cluster.record.harm(order[:1]), s.cluster.record.harm(order[1:2]))()
			for _, m := range members {
				m.process.Load().killed.Store(true)
			}
			s.tamperAll(ctx, members, calls, effect)
			stopped := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.running() != nil })
			s.cluster.killNow(members)()
			err = s.cluster.awaitHealth()
			s.cluster.record.claimed(err == nil, "when %s, %d of %d replicas stopped; after a restart all were ready: %v", s.last, len(stopped), len(members), err == nil)
		})
		s.withoutSites(order[2:4])
		return err
	}
}

// misread has two sites read wrong bytes from their files, while a third is rebuilt and may fetch from them.
func (s tamperer) misread() (err error) {
	order := s.ranked()
	s.spell(fmt.Sprintf("sites %s read wrong bytes, while site %c is rebuilt", order[:2], order[2]), 2*s.hold, func(ctx context.Context) {
		for _, site := range order[:3] {
			defer s.cluster.record.harm(string(site))()
		}
		restart := s.cluster.killNow(s.cluster.replicas(order[2:3]))
		err = s.cluster.onDisks(order[2:3], emptied.script)
		time.AfterFunc(time.Second, restart) // strace has attached by then
		s.tamperAll(ctx, s.payingReplicas(order[:2]), "pread64", "poke_exit=@arg2=a5")
		err = errors.Join(err, s.cluster.awaitHealth())
	})
	s.withoutSites(order[3:])
	return err
}
