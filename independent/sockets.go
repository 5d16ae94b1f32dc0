package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

func (s tamperer) socketSteps() []func() error {
	return []func() error{
		s.failSockets("accept4", "ENOBUFS"), s.failSockets("accept4", "EPROTO"), s.failSockets("socket,connect", "ENOMEM"),
		s.failSockets("setsockopt,getsockopt,getsockname", "ENOBUFS"),
	}
}

// failSockets has some calls fail at three sites, as when the kernel is short of memory, while the other two restart and
// so need new connections. No node may stop. Afterwards the three must serve the two, since every majority needs them.
func (s tamperer) failSockets(calls, errno string) func() error {
	return func() (err error) {
		order := s.ranked()
		s.spell(fmt.Sprintf("%s fail with %s at sites %s", calls, errno, order[:3]), s.hold, func(ctx context.Context) {
			time.AfterFunc(time.Second, s.cluster.killNow(s.cluster.at(order[3:]))) // strace has attached by then
			s.tamperAll(ctx, s.cluster.at(order[:3]), calls, "error="+errno)
			<-ctx.Done()
			s.reviveEnded()
			err = s.cluster.awaitHealth()
		})
		s.withoutSites(order[1:3])
		return err
	}
}

// failLogs fails what the nodes write to standard error, as a full disk or a collector that has ended does.
// A short pause of the leading site then gives them something to say. No node may stop.
func (s tamperer) failLogs(errno string, count int) func() error {
	return func() error {
		order := s.ranked()
		s.spell(fmt.Sprintf("standard error fails with %s at sites %s", errno, order[:count]), 2*s.hold, func(ctx context.Context) {
			var all sync.WaitGroup
			for _, m := range s.cluster.at(order[:count]) {
				defer s.cluster.record.harm(string(m.site))()
				all.Go(func() { s.tamper(ctx, m, "write", "error="+errno, "-P", filepath.Join(s.cluster.out, m.name+".log")) })
			}
			sleep(ctx, time.Second)
			resume := s.cluster.pauseNow(s.cluster.at(order[:1]))
			sleep(ctx, 2*time.Second)
			resume()
			all.Wait()
			s.reviveEnded()
		})
		return nil
	}
}

// reviveEnded starts the nodes that have ended by themselves, so that the run can go on. They are on record, and fail it.
func (s *stage) reviveEnded() {
	s.cluster.killNow(slices.DeleteFunc(s.cluster.at(sites), func(m *member) bool { return m.running() != nil }))()
}
