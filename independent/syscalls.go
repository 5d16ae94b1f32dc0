package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	syncCalls   = "fsync,fdatasync"
	renameCalls = "rename,renameat,renameat2"
)

// A tamperer makes the steps in which running replicas' system calls fail, hang or kill them. It uses strace.
type tamperer struct{ *stage }

func (s tamperer) steps() []func() error {
	return []func() error{
		s.failWrites(syncCalls, 2), s.failWrites(syncCalls, 5), s.failWrites(renameCalls, 5),
		s.bear("every fsync hangs", 2, syncCalls, "delay_enter=60s"),
		s.bear("every fsync takes 100 ms", 3, syncCalls, "delay_enter=100ms"),
		s.bear("every read of a file fails", 3, "pread64", "error=EIO"),
		s.crashInCalls,
	}
}

// tamper gives some calls of a member's process an effect, in the words of strace's --inject, until ctx or the process ends.
func (s tamperer) tamper(ctx context.Context, m *member, calls, effect string, options ...string) {
	s.tamperInTries(ctx, 1, m, calls, effect, options...)
}

// tamperInTries fails the run once strace has failed so many times. The calls are left alone between two tries.
func (s tamperer) tamperInTries(ctx context.Context, tries int, m *member, calls, effect string, options ...string) {
	p := m.running()
	if p == nil {
		return
	}
	args := []string{"-f", "-qq", "-o", "/dev/null", "-p", fmt.Sprint(p.Pid), "--trace=" + calls, "--inject=" + calls + ":" + effect}
	if err := p.trace(ctx, tries, "strace", append(args, options...)...); err != nil {
		s.cluster.record.addMishap(fmt.Sprintf("strace failed at %s: %v", m.name, err))
	}
}

// traceTries is how often strace may fail at a process that it is to kill, which may be just starting or dying.
const traceTries = 5

// trace runs a tracer until ctx or the process ends, and starts it up to so many times.
func (p *process) trace(ctx context.Context, tries int, tracer string, args ...string) (failures error) {
	for range tries {
		cmd := exec.CommandContext(ctx, tracer, args...)
		cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, time.Second
		text, err := cmd.CombinedOutput()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-p.ended:
			return nil
		case <-time.After(200 * time.Millisecond):
		}
		log.Printf("  %s failed: %v: %s", tracer, err, text)
		failures = errors.Join(failures, fmt.Errorf("%w: %s", err, text))
	}
	return failures
}

// payingReplicas leaves out the map, which writes nothing while payments go on.
func (s *stage) payingReplicas(sites string) []*member {
	return slices.DeleteFunc(s.cluster.replicas(sites), func(m *member) bool { return m.group == "map-0" })
}

func (s tamperer) tamperAll(ctx context.Context, members []*member, calls, effect string) {
	var all sync.WaitGroup
	for _, m := range members {
		defer s.cluster.record.harm(string(m.site))()
		all.Go(func() { s.tamper(ctx, m, calls, effect) })
	}
	all.Wait()
}

// failWrites is like fillDisks, but the call that fails is the one that makes a write durable.
func (s tamperer) failWrites(calls string, count int) func() error {
	return func() error {
		failing := s.ranked()[:count]
		members := s.payingReplicas(failing)
		s.spell(fmt.Sprintf("%s fail at sites %s", calls, failing), s.hold, func(ctx context.Context) {
			for _, m := range members {
				defer s.cluster.record.harm(string(m.site))()
				m.process.Load().killed.Store(true)
			}
			s.tamperAll(ctx, members, calls, "error=EIO")
			<-ctx.Done()
			running := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.running() == nil })
			s.cluster.record.claimed(len(running) <= max(count-3, 0)*len(s.cluster.groups()),
				"%d of %d replicas stopped when %s", len(members)-len(running), len(members), s.last)
			s.cluster.killNow(members)()
		})
		s.withoutSites(s.ranked()[3:])
		return nil
	}
}

// bear holds a fault under which no node may stop, and payments must go on.
func (s tamperer) bear(what string, count int, calls, effect string) func() error {
	return func() error {
		faulty := s.ranked()[:count]
		ctx, cancel := context.WithTimeout(s.ctx, time.Duration(soundLimit+4*second))
		defer cancel()
		s.last = what + " at sites " + faulty
		s.cluster.during(majorityKept, s.last, func() { s.tamperAll(ctx, s.payingReplicas(faulty), calls, effect) })
		// A node that has ended is on record, and fails the run. It is started again so that the run can go on.
		s.cluster.killNow(slices.DeleteFunc(s.payingReplicas(faulty), func(m *member) bool { return m.running() != nil }))()
		return nil
	}
}

// crashInCalls kills every replica again and again, just as it is about to sync, rename, cut or remove a file.
// A kill at a random time seldom falls between two such steps.
func (s tamperer) crashInCalls() error {
	var crashes atomic.Int32
	s.spell("every replica killed in its calls to the disk", 5*s.hold, func(ctx context.Context) {
		var all sync.WaitGroup
		for _, m := range s.payingReplicas(sites) {
			rng := s.fork()
			all.Go(func() {
				for ; ctx.Err() == nil; sleep(ctx, between(rng, 0, 1+rng.IntN(4000))) {
					calls := []string{syncCalls, syncCalls, renameCalls, "unlink,unlinkat,ftruncate"}[rng.IntN(4)]
					nth := 1 + rng.IntN(1+rng.IntN(30))
					if strings.HasPrefix(calls, "unlink") {
						nth = 1
					}
					mended := s.cluster.record.harmGroup(string(m.site), m.group)
					m.process.Load().killed.Store(true)
					s.tamperInTries(ctx, traceTries, m, calls, fmt.Sprint("signal=KILL:when=", nth))
					if ctx.Err() == nil {
						crashes.Add(1)
					}
					s.cluster.killNow([]*member{m})()
					mended()
				}
			})
		}
		all.Wait()
		s.withoutSites(shuffled(s.rng, sites)[:2])
	})
	s.cluster.record.claimed(crashes.Load() > 0, "%d replicas were killed in a call to the disk", crashes.Load())
	return nil
}
